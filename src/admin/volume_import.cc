#include "admin/volume_import.h"

#include <variant>

#include "admin/delta_import.h"
#include "admin/import_marker.h"
#include "admin/import_transaction.h"
#include "protocol/access_policy.h"
#include "protocol/messages/monitor_methods.h"
#include "transfer/backup_gpt.h"
#include "transfer/converted_image.h"
#include "transfer/delta_file.h"
#include "transfer/delta_file_v2.h"
#include "transfer/image_format.h"
#include "transfer/raw_image.h"

namespace kobalt {
namespace {

class Importer {
 public:
  Importer(Session& session, const ImportOptions& options)
      : session_(session),
        options_(options),
        access_(session),
        transfer_(access_.make_transfer()) {}

  [[nodiscard]] std::uint64_t get_copied_bytes() const { return transfer_.copied_bytes; }

  Result<void> import_input(InputFile& file) {
    if (!options_.converted_format.empty()) {
      return import_converted_image(file);
    }
    const std::uint64_t size_bytes = file.get_size_bytes();
    const std::uint64_t area_bytes = std::min<std::uint64_t>(size_bytes, kSignatureAreaBytes);
    const Result<Buffer> head = file.read_bytes({0, area_bytes});
    const Result<Buffer> tail = file.read_bytes({size_bytes - area_bytes, area_bytes});
    if (!head || !tail) {
      return forward_error(head ? tail : head);
    }
    if (is_delta(*head)) {
      return apply_delta(file.get_name(), *head,
                         [&] { return Result<InputFile>(std::move(file)); });
    }
    return check_format(file.get_name(), head->get_span(), tail->get_span()).and_then([&] {
      return copy_image(file.get_name(), file);
    });
  }

  Result<void> import_input(InputStream& stream) {
    if (!options_.converted_format.empty()) {
      return stream.copy_to_temporary_file(transfer_).and_then(
          [this](const InputFile& file) { return import_converted_image(file); });
    }
    const std::string& name = stream.get_name();
    const Result<Buffer> head = stream.peek_piece(transfer_);
    if (!head) {
      return forward_error(head);
    }
    if (is_delta(*head)) {
      return apply_delta(name, *head, [&] { return stream.copy_to_temporary_file(transfer_); });
    }
    const auto copy_stream = [&](Volume& volume, const proto::VolumeInfo& info) {
      const auto grow_volume = [&](std::uint64_t size_bytes) {
        return access_.grow_volume(VolumeReference::from_volume(info), volume, size_bytes);
      };
      return import_raw_stream(transfer_, stream, volume, grow_volume)
          .and_then([&](const StreamSummary& summary) {
            return check_size(name, summary.size_bytes)
                .and_then([&] {
                  return check_format(name, head->get_span(), to_byte_span(summary.tail));
                })
                .and_then([&] { return adjust_for_padding(name, summary.size_bytes, volume); });
          });
    };
    return check_format(name, head->get_span(), {}).and_then([&] {
      return fill_new_volume(std::max<std::uint64_t>(options_.expected_bytes, head->size()),
                             copy_stream);
    });
  }

 private:
  Result<void> import_converted_image(const InputFile& file) {
    if (options_.follows_backing_files && options_.path == kStandardStreamPath) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--follow-backing-files needs the image's path, not standard input");
    }
    return ConvertedImage::open_image(transfer_, file, options_.converted_format,
                                      options_.follows_backing_files ? options_.path : "")
        .and_then([&](const ConvertedImage& image) { return copy_image(file.get_name(), image); });
  }

  Result<void> copy_image(const std::string& input_name, const ImageSource& image) {
    const std::uint64_t size_bytes = image.get_size_bytes();
    const auto copy_file = [&](Volume& volume, const proto::VolumeInfo& /*info*/) {
      return import_raw_file(transfer_, image, volume).and_then([&] {
        return adjust_for_padding(input_name, size_bytes, volume);
      });
    };
    return check_size(input_name, size_bytes).and_then([&] {
      return fill_new_volume(size_bytes, copy_file);
    });
  }

  [[nodiscard]] bool is_delta(const Buffer& head) const {
    return !options_.is_raw && find_delta_version(head.get_span());
  }

  Result<void> apply_delta(const std::string& input_name, const Buffer& head,
                           absl::FunctionRef<Result<InputFile>()> obtain_file) {
    if (DeltaFileV2::is_full_copy(head.get_span())) {
      return obtain_file().and_then([&](const InputFile& file) { return import_full_copy(file); });
    }
    const DeltaInput input{input_name, *find_delta_version(head.get_span()), obtain_file};
    return import_delta(access_, transfer_, input, options_.name, options_.allows_unverified_base);
  }

  Result<void> import_full_copy(const InputFile& file) {
    DeltaFileV2 delta(file);
    const auto copy_data = [&](Volume& volume, const proto::VolumeInfo& /*info*/) {
      return delta.apply_changes(transfer_, volume);
    };
    return delta.verify_file(transfer_).and_then(
        [&](const DeltaHeader& header) { return fill_new_volume(header.volume_bytes, copy_data); });
  }

  [[nodiscard]] Result<void> check_format(const std::string& input_name, ByteSpan head,
                                          ByteSpan tail) const {
    if (head.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "{} is empty", input_name);
    }
    return options_.is_raw ? Result<void>() : check_raw_image(input_name, head, tail);
  }

  [[nodiscard]] Result<void> check_size(const std::string& input_name,
                                        std::uint64_t size_bytes) const {
    if (options_.expected_bytes != 0 && size_bytes != options_.expected_bytes) {
      return make_error(ErrorCode::kCorrupted, "{} has {} bytes, but --size is {} bytes",
                        input_name, size_bytes, options_.expected_bytes);
    }
    return {};
  }

  Result<void> adjust_for_padding(const std::string& input_name, std::uint64_t size_bytes,
                                  Volume& volume) const {
    const std::uint64_t excess_bytes = size_bytes % kBlockBytes;
    if (excess_bytes == 0) {
      return {};
    }
    return move_backup_gpt(transfer_, volume, size_bytes).map([&](bool has_moved) {
      session_.get_front_end().show_warning(fmt::format(
          "{} has {} bytes, so the volume is padded with {} zero bytes to a multiple of {}.{}",
          input_name, size_bytes, kBlockBytes - excess_bytes, kBlockBytes,
          has_moved ? " Its backup GPT was moved to the new end." : ""));
    });
  }

  Result<VolumeReference> create_target_volume(std::uint64_t size_bytes) {
    auto request = session_.make_request<proto::CreateVolumeRequest>(options_.name);
    request.set_size_bytes(ByteRange{0, size_bytes}.align_to_blocks().size_bytes);
    return check_method_access(kCreateVolume.id, session_.get_runtime().get_credential().role)
        .and_then([&] { return has_import_transactions(session_); })
        .and_then([&](bool has_transactions) {
          has_transactions_ = has_transactions;
          request.set_importer(has_transactions ? access_.get_holder_name() : "");
          return session_.call_monitor(kCreateVolume, request);
        })
        .map(VolumeReference::from_volume);
  }

  Result<void> fill_new_volume(std::uint64_t size_bytes, VolumeAccess::DescribedWork fill) {
    const Result<VolumeReference> reference = create_target_volume(size_bytes);
    if (!reference) {
      return forward_error(reference);
    }
    bool is_committed = false;
    ImportMarker marker(access_, *reference);
    Result<void> result = access_.use_attachment(
        session_.make_request<proto::AttachVolumeRequest>(*reference),
        [&](Volume& volume, const proto::VolumeInfo& info) {
          const auto write_content = [&] { return fill(volume, info); };
          const auto commit = [&] {
            return commit_import(session_, *reference, volume).map(kIgnoreReply);
          };
          return (has_transactions_ ? write_content().and_then(commit)
                                    : marker.run_import(write_content))
              .map([&] { is_committed = true; });
        });
    if (is_committed) {
      return session_.warn_after_commit("The import", result);
    }
    const Result<void> deleted = marker.restore_content().and_then(
        [&] { return retry_on_conflict([&] { return delete_partial_volume(*reference); }); });
    if (!deleted && deleted.error().code != ErrorCode::kNotFound) {
      result.error().message +=
          fmt::format("; volume '{}' is incomplete, delete it", reference->name);
    }
    return result;
  }

  Result<void> delete_partial_volume(const VolumeReference& volume) {
    auto request = session_.make_request<proto::DeleteVolumeRequest>(volume);
    return access_.check_last_writer(volume).and_then([&](std::uint64_t sequence) {
      request.set_known_sequence(sequence);
      return session_.call_monitor(kDeleteVolume, request).map(kIgnoreReply);
    });
  }

  Session& session_;
  const ImportOptions& options_;
  VolumeAccess access_;
  Transfer transfer_;
  bool has_transactions_ = false;
};

}  // namespace

Result<std::uint64_t> import_volume(Session& session, const ImportOptions& options) {
  return open_input(options.path).and_then([&](Input&& input) {
    Importer importer(session, options);
    return std::visit([&](auto& source) { return importer.import_input(source); }, input).map([&] {
      return importer.get_copied_bytes();
    });
  });
}

}  // namespace kobalt
