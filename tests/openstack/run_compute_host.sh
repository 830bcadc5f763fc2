#!/usr/bin/env bash
# Runs libvirtd and nova-compute as the host gateway-INDEX, in its own mount, UTS and pid namespaces.
#
# Usage: run_compute_host.sh INDEX
set -euo pipefail

readonly HOST=gateway-$1 ADDRESS=127.0.1.$1
echo "$HOST" >/proc/sys/kernel/hostname
for directory in /run/libvirt /etc/libvirt /var/{lib,log,cache}/libvirt /var/lib/nova/instances; do
  mkdir -p "$directory" "/hosts/$HOST$directory"
  mount --bind "/hosts/$HOST$directory" "$directory"
done
cat >/etc/libvirt/libvirtd.conf <<END
listen_tls = 0
listen_tcp = 1
listen_addr = "$ADDRESS"
auth_tcp = "none"
auth_unix_ro = "none"
auth_unix_rw = "none"
host_uuid = "$(cat /proc/sys/kernel/random/uuid)"
END
cat >/etc/libvirt/qemu.conf <<END
user = "root"
group = "root"
security_driver = "none"
dynamic_ownership = 0
remember_owner = 0
cgroup_controllers = []
namespaces = []
stdio_handler = "file"
migration_address = "$ADDRESS"
END
cat >"/hosts/$HOST/nova.conf" <<END
[DEFAULT]
host = $HOST
compute_driver = libvirt.LibvirtDriver
[vnc]
enabled = false
[libvirt]
virt_type = qemu
cpu_mode = none
live_migration_inbound_addr = $ADDRESS
END
libvirtd --listen --pid-file /run/libvirt/libvirtd.pid &
until virsh version; do sleep 0.5; done
nova-compute --config-file /etc/nova/nova.conf --config-file "/hosts/$HOST/nova.conf"
