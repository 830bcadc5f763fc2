#pragma once

#include <memory>
#include <optional>
#include <string>

#include "transfer/input.h"
#include "transfer/vhdx_blocks.h"

struct nbd_handle;

namespace kobalt {

/// The disk that a qcow2, VMDK or VHDX file holds, as qemu-nbd reads it. Calls block.
class ConvertedImage final : public ImageSource {
 public:
  /// `format` is QEMU's name. Fails for a damaged or encrypted image, and for one that refers to
  /// other files, unless `followed_path`, which is the file's path, is set to allow that. `file`
  /// outlives the result.
  static Result<ConvertedImage> open_image(const Transfer& transfer, const InputFile& file,
                                           const std::string& format,
                                           const std::string& followed_path);

  [[nodiscard]] std::uint64_t get_size_bytes() const override { return size_bytes_; }
  [[nodiscard]] Result<Buffer> read_bytes(ByteRange range) const override;
  [[nodiscard]] Result<std::uint64_t> find_data(std::uint64_t offset_bytes) const override;

 private:
  explicit ConvertedImage(const InputFile& file);

  [[nodiscard]] tl::unexpected<Error> make_nbd_error() const;

  const InputFile* file_;
  std::shared_ptr<nbd_handle> handle_;
  std::uint64_t size_bytes_ = 0;
  std::optional<VhdxBlocks> vhdx_blocks_;
};

}  // namespace kobalt
