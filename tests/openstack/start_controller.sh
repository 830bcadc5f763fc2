#!/usr/bin/env bash
# Starts MariaDB, RabbitMQ, Keystone, Placement, Glance, Cinder and Nova's control services, and returns
# when their APIs answer. It runs in the root directory and the namespaces of run.sh.
set -euo pipefail

readonly CREDENTIALS="auth_type = password
auth_url = http://127.0.0.1:5000/v3
username = admin
password = test
project_name = admin
user_domain_id = default
project_domain_id = default"

# Usage: start_service NAME [COMMAND...]
start_service() {
  local command=("${@:2}")
  "${command[@]:-$1}" >"/logs/$1.log" 2>&1 &
}

# Usage: start_wsgi_service NAME PORT SCRIPT
start_wsgi_service() {
  start_service "$1" uwsgi_python3 --http-socket "127.0.0.1:$2" --wsgi-file "/usr/bin/$3" \
    --processes 3 --lazy-apps --buffer-size 65535 --add-header 'Connection: close'
}

wait_for_port() {
  until curl --silent --output /dev/null "http://127.0.0.1:$1"; do sleep 0.5; done
}

print_connection() { echo "connection = mysql+pymysql://root@127.0.0.1/$1"; }

# Usage: write_config PATH <SECTIONS. The input continues the section DEFAULT.
write_config() {
  mkdir -p "$(dirname "$1")"
  cat >"$1" <<END
[keystone_authtoken]
$CREDENTIALS
interface = public
service_token_roles = admin
service_token_roles_required = true
[service_user]
send_service_user_token = true
$CREDENTIALS
[oslo_concurrency]
lock_path = /run/lock
[DEFAULT]
transport_url = rabbit://guest:guest@127.0.0.1/
rpc_response_timeout = 300
service_down_time = 600
my_ip = 127.0.0.1
$(cat)
END
}

write_configs() {
  write_config /etc/keystone/keystone.conf <<END
[database]
$(print_connection keystone)
[identity]
password_hash_rounds = 4
[token]
expiration = 36000
END
  write_config /etc/placement/placement.conf <<END
[placement_database]
$(print_connection placement)
END
  write_config /etc/glance/glance-api.conf <<END
bind_host = 127.0.0.1
workers = 0
[database]
$(print_connection glance)
[paste_deploy]
flavor = keystone
config_file = /usr/share/glance-common/glance-api-paste.ini
[glance_store]
filesystem_store_datadir = /var/lib/glance/images
END
  write_config /etc/cinder/cinder.conf <<END
api_paste_config = /usr/share/cinder-common/api-paste.ini
osapi_volume_listen = 127.0.0.1
osapi_volume_workers = 2
enabled_backends = kobalt,second
backup_driver = cinder.backup.drivers.posix.PosixBackupDriver
backup_posix_path = /var/lib/cinder/backups
backup_compression_algorithm = zstd
backup_file_size = $((64 << 20))
[database]
$(print_connection cinder)
[nova]
$CREDENTIALS
[key_manager]
backend = cinder.keymgr.conf_key_mgr.ConfKeyManager
fixed_key = $(printf '%064d' 1)
[kobalt]
volume_driver = loop_device_driver.LoopDeviceDriver
volume_backend_name = kobalt
[second]
volume_driver = loop_device_driver.LoopDeviceDriver
volume_backend_name = second
END
  write_config /etc/nova/nova.conf <<END
enabled_apis = osapi_compute
osapi_compute_listen = 127.0.0.1
osapi_compute_workers = 1
state_path = /var/lib/nova
[wsgi]
api_paste_config = /usr/share/nova-common/api-paste.ini
[database]
$(print_connection nova)
[api_database]
$(print_connection nova_api)
[conductor]
workers = 1
[scheduler]
workers = 1
[placement]
$CREDENTIALS
[neutron]
$CREDENTIALS
[cinder]
$CREDENTIALS
END
}

create_keystone_database() {
  keystone-manage db_sync
  keystone-manage fernet_setup --keystone-user root --keystone-group root
  keystone-manage credential_setup --keystone-user root --keystone-group root
  keystone-manage bootstrap --bootstrap-password test --bootstrap-region-id RegionOne \
    --bootstrap-{public,admin,internal}-url=http://127.0.0.1:5000/v3
  local entry type name address
  for entry in image,glance,9292 placement,placement,8778 'volumev3,cinderv3,8776/v3/%(project_id)s' \
    compute,nova,8774/v2.1 network,neutron,9696; do
    IFS=, read -r type name address <<<"$entry"
    mariadb keystone --execute "insert into service values ('$type', '$type', 1, '{\"name\": \"$name\"}');
      insert into endpoint (id, interface, service_id, url, extra, enabled, region_id)
      values ('$type', 'public', '$type', 'http://127.0.0.1:$address', '{}', 1, 'RegionOne')"
  done
}

create_nova_databases() {
  nova-manage api_db sync
  nova-manage cell_v2 map_cell0
  nova-manage cell_v2 create_cell --name cell1
  nova-manage db sync
}

create_databases() {
  local name command pid pids=()
  until mariadb --execute 'select 1'; do sleep 0.5; done
  for name in keystone placement glance cinder nova nova_api nova_cell0; do
    mariadb --execute "create database $name character set utf8"
  done
  for command in create_keystone_database create_nova_databases "placement-manage db sync" \
    "glance-manage db_sync" "cinder-manage db sync"; do
    $command &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do
    wait "$pid"
  done
}

echo "127.0.0.1 localhost gateway-1 gateway-2 gateway-3" >/etc/hosts
mkdir -p /run/{lock,mysqld} /var/lib/{cinder/backups,glance/images,nova}
chown mysql /run/mysqld
useradd --system --user-group libvirt-qemu
write_configs
start_service mariadb mariadbd --user=mysql --skip-grant-tables --bind-address=127.0.0.1 \
  --innodb-use-native-aio=0 --innodb-flush-method=nosync --debug-no-sync
ERL_EPMD_ADDRESS=127.0.0.1 RABBITMQ_NODE_IP_ADDRESS=127.0.0.1 \
  RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS='+S 1 +sbwt none' \
  start_service rabbitmq /usr/lib/rabbitmq/bin/rabbitmq-server
start_service neutron python3 /tests/neutron_stub.py
create_databases
start_wsgi_service keystone 5000 keystone-wsgi-public
start_wsgi_service placement 8778 placement-api
wait_for_port 5000
wait_for_port 8778
for name in glance-api cinder-{api,backup,scheduler,volume} nova-{api,conductor,scheduler}; do
  PYTHONPATH=/tests start_service "$name"
done
for port in 9292 8776 8774; do
  wait_for_port "$port"
done
