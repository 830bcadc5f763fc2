#!/usr/bin/env bash
# Runs Debian's unpatched Nova, Cinder and Tempest on a development cluster. docs/integrate/openstack.md lists
# the steps and the stand-ins. It needs root. The logs are in build/openstack/logs.
#
# Usage: tests/openstack/run.sh [server | tempest]
set -euo pipefail
source "$(dirname "$0")/../../scripts/common.sh"

readonly PACKAGES=(
  python3-{cinder,glance,keystone,libvirt,nova,os-brick,placement,pymysql} tempest
  libvirt-{clients,daemon,daemon-driver-qemu} qemu-{system-x86,utils} mariadb-server rabbitmq-server
  uwsgi-{core,plugin-python3} curl fuse3 iproute2 kmod libnbd-bin mount procps sudo udev
)
# Their installation would configure and start the services, so they are only unpacked.
readonly SERVICE_PACKAGES=(
  cinder-{api,backup,common,scheduler,volume} glance-{api,common}
  nova-{api,common,compute,conductor,scheduler}
)

build_root_directory() (
  rm -rf --one-file-system build/openstack/incomplete
  mkdir -p build/openstack/incomplete
  cd build/openstack/incomplete
  mmdebstrap --mode=root --variant=apt --dpkgopt=force-unsafe-io --include="${PACKAGES[*]}" bookworm root
  apt-get download -qq -o APT::Sandbox::User=root "${SERVICE_PACKAGES[@]}"
  for package_path in *.deb; do
    dpkg-deb --fsys-tarfile "$package_path" | tar --extract --keep-directory-symlink --directory root
  done
  mv root ..
  rm -r "$PWD"
)

install_packages openstack
fetch_guest_kernel
[[ -d build/openstack/root ]] || build_root_directory
# The services see only a loopback interface, and every process and mount ends with the first process.
PYTHONPATH=bench:tests/cluster exec unshare --net --mount --uts --ipc --pid --fork --kill-child \
  --mount-proc /usr/bin/python3 -B tests/openstack/run_checks.py "$@"
