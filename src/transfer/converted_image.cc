#include "transfer/converted_image.h"

#include <absl/strings/str_replace.h>
#include <libnbd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "io/child_process.h"
#include "transfer/image_truncation.h"

namespace kobalt {
namespace {

constexpr std::size_t kHeaderBytes = 512;
constexpr std::uint64_t kMaxStatusBytes = 1U << 30;
/// `qemu-img check` has found only clusters that nothing uses.
constexpr int kLeakExitStatus = 3;

tl::unexpected<Error> make_reference_error(const InputFile& file, std::string_view reference) {
  return make_error(ErrorCode::kInvalidArgument,
                    "{} refers to {}; if you trust its author with this machine's files, use "
                    "--follow-backing-files",
                    file.get_name(), reference);
}

/// QEMU opens these files even to describe the image, so this check must precede it.
Result<void> check_self_contained(const InputFile& file, const std::string& format) {
  return file.read_bytes({0, kHeaderBytes}).and_then([&](const Buffer& bytes) -> Result<void> {
    const std::string_view header = to_string_view(bytes.get_span());
    // In version 3, this is bit 2 of the incompatible features.
    if (format == "qcow2" && header.starts_with("QFI\xfb") && header[7] >= 3 &&
        (header[79] & 4) != 0) {
      return make_reference_error(file, "an external data file");
    }
    // A sparse extent without a capacity holds a descriptor of other extents.
    const bool is_sparse_extent = header.starts_with("KDMV") &&
                                  header.substr(12, 8).find_first_not_of('\0') != std::string::npos;
    if (format == "vmdk" && !is_sparse_extent) {
      return make_reference_error(file, "other files, or is no VMDK image");
    }
    return {};
  });
}

Result<std::string> run_qemu_img(const Transfer& transfer, const InputFile& file,
                                 const std::string& command, const std::string& format,
                                 const std::string& path, std::vector<std::string> options = {}) {
  options.insert(options.begin(), {"qemu-img", command, "--output=json", "-f", format});
  options.push_back(path);
  const Result<ProgramOutcome> outcome = run_program(std::move(options), [&] {
    transfer.loop.run_once(Duration::zero());
    return transfer.report_progress("Checking " + file.get_name());
  });
  if (get_error_code(outcome) == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "--format {} needs qemu-img and qemu-nbd; install the package qemu-utils",
                      format);
  }
  if (!outcome) {
    return forward_error(outcome);
  }
  if (outcome->exit_status != 0 && outcome->exit_status != kLeakExitStatus) {
    const std::string first_line =
        outcome->error_output.substr(0, outcome->error_output.find('\n'));
    return make_error(ErrorCode::kInvalidArgument, "cannot import {} as {}: `qemu-img {}` says: {}",
                      file.get_name(), format, command,
                      absl::StrReplaceAll(first_line, {{path, file.get_name()}}));
  }
  return outcome->output;
}

/// Returns the descriptions of the image and, if `follows_references`, of each backing file.
Result<nlohmann::json> parse_layers(const InputFile& file, const std::string& text,
                                    bool follows_references) {
  nlohmann::json layers = nlohmann::json::parse(text, nullptr, false);
  if (layers.is_object()) {
    layers = nlohmann::json::array({layers});
  }
  if (!layers.is_array() || layers.empty() || !layers[0].is_object()) {
    return make_error(ErrorCode::kIoError, "`qemu-img info` has not described {}", file.get_name());
  }
  if (layers[0].contains("backing-filename") && !follows_references) {
    return make_reference_error(file, "the backing file " + layers[0]["backing-filename"].dump());
  }
  if (layers[0].value("encrypted", false)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is encrypted; decrypt it with `qemu-img convert` first", file.get_name());
  }
  return layers;
}

Result<void> check_layers(const Transfer& transfer, const InputFile& file,
                          const std::string& format, const std::string& path,
                          const nlohmann::json& layers) {
  const auto map_range = [&](ByteRange range) {
    return run_qemu_img(transfer, file, "map", format, path,
                        {fmt::format("--start-offset={}", range.offset_bytes),
                         fmt::format("--max-length={}", range.size_bytes)});
  };
  return run_qemu_img(transfer, file, "check", format, path).and_then([&](const auto& /*report*/) {
    return format == "vhdx" ? Result<void>() : check_not_truncated(file, layers, map_range);
  });
}

struct HoleSearch {
  std::uint64_t end_offset_bytes = 0;
  bool has_found_data = false;
};

// NOLINTNEXTLINE(readability-non-const-parameter): libnbd defines the signature.
int extend_hole(void* context, const char* /*name*/, std::uint64_t /*offset*/,
                std::uint32_t* fields, std::size_t field_count, int* /*error_number*/) {
  auto& search = *static_cast<HoleSearch*>(context);
  for (std::size_t index = 0; index + 1 < field_count && !search.has_found_data; index += 2) {
    search.has_found_data = (fields[index + 1] & LIBNBD_STATE_ZERO) == 0;
    search.end_offset_bytes += search.has_found_data ? 0 : fields[index];
  }
  return 0;
}

}  // namespace

ConvertedImage::ConvertedImage(const InputFile& file)
    : file_(&file), handle_(::nbd_create(), ::nbd_close) {}

Result<ConvertedImage> ConvertedImage::open_image(const Transfer& transfer, const InputFile& file,
                                                  const std::string& format,
                                                  const std::string& followed_path) {
  // QEMU takes no absolute path for a protocol, and resolves a backing file's name against it.
  const bool follows_references = !followed_path.empty();
  std::string path =
      follows_references ? std::filesystem::absolute(followed_path).string() : file.get_proc_path();
  std::vector<std::string> info_options;
  if (follows_references) {
    info_options.emplace_back("--backing-chain");
  }
  const Result<void> checked =
      (follows_references ? Result<void>() : check_self_contained(file, format))
          .and_then(
              [&] { return run_qemu_img(transfer, file, "info", format, path, info_options); })
          .and_then(
              [&](const std::string& text) { return parse_layers(file, text, follows_references); })
          .and_then([&](const nlohmann::json& layers) {
            return file.check_unchanged().and_then(
                [&] { return check_layers(transfer, file, format, path, layers); });
          });
  if (!checked) {
    return forward_error(checked);
  }
  ConvertedImage image(file);
  nbd_handle* handle = image.handle_.get();
  std::string program = "qemu-nbd";
  std::string access_option = "--read-only";
  std::string format_option = "--format=" + format;
  std::array<char*, 5> arguments{program.data(), access_option.data(), format_option.data(),
                                 path.data(), nullptr};
  if (handle == nullptr || ::nbd_add_meta_context(handle, LIBNBD_CONTEXT_BASE_ALLOCATION) != 0 ||
      ::nbd_connect_systemd_socket_activation(handle, arguments.data()) != 0) {
    return image.make_nbd_error();
  }
  image.size_bytes_ = std::max<std::int64_t>(::nbd_get_size(handle), 0);
  if (format != "vhdx") {
    return image;
  }
  return VhdxBlocks::read_table(file, image.size_bytes_).map([&](VhdxBlocks&& blocks) {
    image.vhdx_blocks_ = std::move(blocks);
    return std::move(image);
  });
}

Result<Buffer> ConvertedImage::read_bytes(ByteRange range) const {
  Buffer buffer = Buffer::allocate_zeroed(range.size_bytes);
  const std::uint64_t size_bytes =
      std::min(range.size_bytes, size_bytes_ - std::min(size_bytes_, range.offset_bytes));
  if (size_bytes > 0 &&
      ::nbd_pread(handle_.get(), buffer.data(), size_bytes, range.offset_bytes, 0) != 0) {
    return make_nbd_error();
  }
  return file_->check_unchanged().map([&] { return std::move(buffer); });
}

Result<std::uint64_t> ConvertedImage::find_data(std::uint64_t offset_bytes) const {
  HoleSearch search{vhdx_blocks_ ? vhdx_blocks_->find_data(offset_bytes) : offset_bytes};
  while (!search.has_found_data && search.end_offset_bytes < size_bytes_) {
    if (::nbd_block_status(handle_.get(),
                           std::min(kMaxStatusBytes, size_bytes_ - search.end_offset_bytes),
                           search.end_offset_bytes, {.callback = extend_hole, .user_data = &search},
                           LIBNBD_CMD_FLAG_REQ_ONE) != 0) {
      return make_nbd_error();
    }
  }
  return file_->check_unchanged().map(
      [&] { return std::min(search.end_offset_bytes, size_bytes_); });
}

tl::unexpected<Error> ConvertedImage::make_nbd_error() const {
  const char* message = ::nbd_get_error();
  return make_error(ErrorCode::kIoError, "qemu-nbd cannot read {}: {}", file_->get_name(),
                    message != nullptr ? message : "unknown error");
}

}  // namespace kobalt
