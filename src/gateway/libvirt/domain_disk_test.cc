#include "gateway/libvirt/domain_disk.h"

#include <gtest/gtest.h>

namespace kobalt::libvirt {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kDomain = R"(<domain type='kvm' id='1'>
<metadata><vm xmlns="urn:panel"><devices><nic/></devices></vm></metadata><devices>
  <disk type='network' device='disk'>
    <driver name='qemu' type='raw' error_policy='stop' rerror_policy='stop'/>
    <source protocol='nbd' name='vm-1'><host transport='unix' socket='/run/kobalt/a1.sock'/></source>
    <target dev='vda' bus='virtio'/><alias name='virtio-disk0'/>
  </disk>
  <disk type='network' device='disk'>
    <driver name='qemu' type='qcow2' rerror_policy='stop'/>
    <source protocol='nbd' name='vm-2'><host transport='unix' socket='/run/kobalt/b2.sock'/></source>
    <mirror type='network' job='copy'>
      <source protocol='nbd'><host transport='unix' socket='/run/kobalt/c3.sock'/></source>
    </mirror>
    <target dev='sda' bus='scsi'/><alias name='scsi0-0-0-0'/>
  </disk>
</devices></domain>)";

TEST(DomainDiskTest, FindsTheDiskOfASocket) {
  const DomainDisk first = find_domain_disk(kDomain, "a1.sock").value_or(DomainDisk());
  EXPECT_EQ(first.target, "vda");
  EXPECT_EQ(first.device_id, "/machine/peripheral/virtio-disk0/virtio-backend");
  EXPECT_TRUE(first.pauses_on_error && first.is_raw && !first.has_block_job);

  const DomainDisk second = find_domain_disk(kDomain, "b2.sock").value_or(DomainDisk());
  EXPECT_EQ(second.device_id, "scsi0-0-0-0");
  EXPECT_TRUE(!second.pauses_on_error && !second.is_raw && second.has_block_job);

  EXPECT_FALSE(find_domain_disk(kDomain, "c3.sock"));
  EXPECT_FALSE(find_domain_disk(kDomain, "1.sock"));
}

TEST(DomainDiskTest, RecognizesOnlyAQemuOfLibvirt) {
  const std::string uuid = "0f0e0d0c-0b0a-4908-8706-050403020100";
  const std::string monitor("qemu\0-chardev\0socket,id=charmonitor,fd=3\0"sv);
  const std::string option("-uuid\0"sv);
  EXPECT_EQ(find_domain_uuid(monitor + option + uuid + '\0'), uuid);
  EXPECT_FALSE(find_domain_uuid(option + uuid));
  EXPECT_FALSE(find_domain_uuid(monitor + "-uuid"));
  EXPECT_FALSE(find_domain_uuid(monitor + option + uuid.substr(0, 30) + "; quit"));
}

}  // namespace
}  // namespace kobalt::libvirt
