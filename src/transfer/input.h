#pragma once

#include <cstdint>
#include <string>
#include <variant>

#include "base/buffer.h"
#include "base/byte_range.h"
#include "io/file_descriptor.h"
#include "transfer/transfer.h"

namespace kobalt {

/// The bytes of a disk, which are read with blocking calls.
class ImageSource {
 public:
  virtual ~ImageSource() = default;

  [[nodiscard]] virtual std::uint64_t get_size_bytes() const = 0;
  /// Bytes beyond the end read as zeros.
  [[nodiscard]] virtual Result<Buffer> read_bytes(ByteRange range) const = 0;
  /// Skips holes. Returns the size if only a hole remains.
  [[nodiscard]] virtual Result<std::uint64_t> find_data(std::uint64_t offset_bytes) const = 0;
};

/// A file or block device that is read with blocking calls. Once its size or a file's modification
/// time has changed, every call fails, so all data that is returned is from one version.
class InputFile final : public ImageSource {
 public:
  /// `name` is for messages.
  InputFile(std::string name, FileDescriptor descriptor);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] std::uint64_t get_size_bytes() const override { return version_.size_bytes; }
  [[nodiscard]] bool is_block_device() const { return version_.is_block_device; }

  /// Returns a path at which a child process can open this very file, even if it has no name.
  [[nodiscard]] std::string get_proc_path() const {
    return fmt::format("/proc/{}/fd/{}", ::getpid(), descriptor_.get_number());
  }

  [[nodiscard]] Result<Buffer> read_bytes(ByteRange range) const override;
  [[nodiscard]] Result<std::uint64_t> find_data(std::uint64_t offset_bytes) const override;
  [[nodiscard]] Result<void> check_unchanged() const;

 private:
  struct Version {
    bool is_block_device = false;
    std::uint64_t size_bytes = 0;
    std::int64_t modification_seconds = 0;
    std::int64_t modification_nanoseconds = 0;

    friend bool operator==(const Version&, const Version&) = default;
  };

  [[nodiscard]] Version read_version() const;

  std::string name_;
  FileDescriptor descriptor_;
  Version version_;
};

/// A pipe or socket, which is read once from start to end.
class InputStream {
 public:
  InputStream(std::string name, FileDescriptor descriptor);

  [[nodiscard]] const std::string& get_name() const { return name_; }

  /// Returns the next kTransferBytes, or fewer at the end of the stream.
  Result<Buffer> read_piece(const Transfer& transfer);
  /// Like read_piece, but the next call returns the same piece.
  Result<Buffer> peek_piece(const Transfer& transfer);

  /// Copies the rest of the stream to a file without a name in $TMPDIR, or else in /var/tmp.
  Result<InputFile> copy_to_temporary_file(const Transfer& transfer);

 private:
  std::string name_;
  FileDescriptor descriptor_;
  Buffer peeked_piece_;
  bool has_ended_ = false;
};

using Input = std::variant<InputFile, InputStream>;

/// `path` may be kStandardStreamPath. For a named pipe, blocks until it has a writer.
Result<Input> open_input(const std::string& path);

}  // namespace kobalt
