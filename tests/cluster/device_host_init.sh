#!/bin/busybox sh
# shellcheck shell=dash disable=SC2317
# The init process of a guest that runs a gateway, and each command that arrives on its second
# serial port.
set -eu
/bin/busybox --install -s /bin
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t devtmpfs devtmpfs /dev
for module in /modules/* /gateway-modules/*; do
  insmod "$module"
done

# QEMU passes connections to other loopback addresses on to the host, where the cluster listens.
ip link set lo up
ip address del 127.0.0.1/8 dev lo
ip address add 127.0.0.1/32 dev lo
echo 1 >/proc/sys/net/ipv4/conf/all/route_localnet
ip link set eth0 up
ip address add 10.0.2.15/24 dev eth0
ip route add 127.0.0.0/8 via 10.0.2.2

# A command, with its arguments, that runs the gateway.
launcher=
start_gateway() {
  $launcher kobalt-gateway --config /cluster/kobalt.toml --threads 1 --http-address off \
    >/dev/console 2>&1 3>&- 4>&- &
  gateway_pid=$!
}

stop_gateway() {
  kill "-$1" "$gateway_pid"
  wait "$gateway_pid" || true
}

# Overwrites one of eight files, reads it back, and keeps its checksum in memory.
write_files() {
  local round=0
  while [ ! -e /stop ]; do
    round=$((round + 1))
    file="/mnt/$1-$((round % 8))"
    dd if=/dev/urandom of="/data-$1" bs=64k count=1 status=none
    dd if="/data-$1" of="$file" bs=16k oflag=direct conv=fsync status=none || return
    dd if="$file" bs=64k iflag=direct status=none | cmp - "/data-$1" || return
    echo "$(md5sum <"/data-$1" | cut -c 1-32)  $file" >"/checksums/${file##*/}"
    echo "$round" >>/rounds
  done
}

start_load() {
  : >/rounds
  write_files first >/dev/console 2>&1 &
  first_pid=$!
  write_files second >/dev/console 2>&1 &
  second_pid=$!
}

wait_for_rounds() {
  local target=$(($(wc -l </rounds) + 4))
  while [ "$(wc -l </rounds)" -lt "$target" ]; do
    kill -0 "$first_pid" "$second_pid" || return
    usleep 50000
  done
}

stop_load() {
  touch /stop
  wait "$first_pid" && wait "$second_pid"
}

exec 3<>/dev/ttyS1
stty raw -echo <&3
echo "status=0" >&3
# BusyBox's `read` discards a partial line on SIGCHLD, so it runs in a subshell, which has no jobs.
while command=$(read -r line <&3 && printf %s "$line"); do
  status=0
  eval "$command" >&3 2>&3 || status=$?
  echo "status=$status" >&3
done
