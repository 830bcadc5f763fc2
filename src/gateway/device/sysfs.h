#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

// What the kernel shows of a device. Nothing here waits for its requests.

namespace kobalt::device {

std::string get_device_path(std::uint32_t index);
std::filesystem::path get_sysfs_path(std::uint32_t index);
/// Returns an empty string if the attribute is missing.
std::string read_attribute(const std::filesystem::path& path);
std::vector<std::filesystem::path> list_directory(const std::filesystem::path& directory);

std::uint64_t read_device_size_bytes(std::uint32_t index);
/// Returns how many writes the kernel has sent on any socket, without having received the reply.
std::size_t count_in_flight_writes(std::uint32_t index);
/// Like count_in_flight_writes, with the reads.
std::size_t count_in_flight_requests(std::uint32_t index);
/// Returns whether the device has had a request since its creation.
bool has_had_request(std::uint32_t index);

}  // namespace kobalt::device
