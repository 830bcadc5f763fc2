#include "transfer/image_format.h"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <optional>
#include <string_view>

#include "transfer/text_descriptor.h"

namespace kobalt {
namespace {

using namespace std::string_view_literals;

struct Signature {
  std::string_view name;
  /// Negative values count from the end of the file.
  std::int64_t offset_bytes;
  /// A question mark matches any byte.
  std::string_view magic;
};

/// Named as qemu-img names them.
constexpr std::array kImageSignatures{
    Signature{"qcow", 0, "QFI\xfb\0\0\0\x01"sv},
    Signature{"qcow2", 0, "QFI\xfb"sv},
    Signature{"qed", 0, "QED\0"sv},
    Signature{"vmdk", 0, "KDMV"sv},
    Signature{"vmdk", 0, "COWD"sv},
    Signature{"vmdk", 0, "\xbe\xba\xfe\xca\0\0\0\0"sv},
    Signature{"vdi", 64, "\x7f\x10\xda\xbe"sv},
    Signature{"vhdx", 0, "vhdxfile"sv},
    Signature{"vpc", 0, "conectix"sv},
    Signature{"vpc", -512, "conectix"sv},
    Signature{"vpc", -511, "conectix"sv},
    Signature{"dmg", -512, "koly"sv},
    Signature{"parallels", 0, "WithoutFreeSpace"sv},
    Signature{"parallels", 0, "WithouFreSpacExt"sv},
    Signature{"bochs", 0, "Bochs Virtual HD Image"sv},
    Signature{"cloop", 0, "#!/bin/sh\n#V2.0 Format\n"sv},
};

constexpr std::array kArchiveSignatures{
    Signature{"gzip", 0, "\x1f\x8b\x08"sv},
    Signature{"compress", 0, "\x1f\x9d\x90"sv},
    Signature{"xz", 0, "\xfd\x37zXZ\0"sv},
    // The size is unknown, and follows a dictionary size that is a multiple of 64 KiB.
    Signature{"lzma", 0, "\x5d\0\0??\xff\xff\xff\xff\xff\xff\xff\xff"sv},
    Signature{"lzip", 0, "LZIP\x01"sv},
    Signature{"lrzip", 0, "LRZI\0"sv},
    Signature{"lzop", 0, "\x89LZO\0\r\n\x1a\n"sv},
    Signature{"zstd", 0, "\x28\xb5\x2f\xfd"sv},
    Signature{"pzstd", 0, "?\x2a\x4d\x18????????\x28\xb5\x2f\xfd"sv},
    Signature{"zstd or lz4", 0, "\x50\x2a\x4d\x18"sv},
    Signature{"bzip2", 4, "1AY&SY"sv},
    Signature{"bzip3", 0, "BZ3v1"sv},
    Signature{"lz4", 0, "\x04\x22\x4d\x18"sv},
    Signature{"lz4", 0, "\x02\x21\x4c\x18"sv},
    Signature{"snappy", 0, "\xff\x06\0\0sNaPpY"sv},
    Signature{"zip", 0, "PK\x03\x04"sv},
    Signature{"7z", 0, "7z\xbc\xaf\x27\x1c"sv},
    Signature{"rar", 0, "Rar!\x1a\x07"sv},
    Signature{"tar or OVA", 257, "ustar"sv},
    Signature{"cpio", 0, "07070"sv},
    Signature{"zip", 0, "PK\x07\x08"sv},
    Signature{"zip", 0, "PK00PK"sv},
    Signature{"ar", 0, "!<arch>\n"sv},
    Signature{"cab", 0, "MSCF\0\0\0\0"sv},
    Signature{"xar", 0, "xar!\0"sv},
    Signature{"zpaq", 0, "7kSt\xa0\x31\x83\xd3"sv},
    Signature{"zchunk", 0, "\0ZCK1"sv},
    Signature{"rzip", 0, "RZIP\x02"sv},
    Signature{"s2", 0, "\xff\x06\0\0S2sTwO"sv},
    Signature{"PGP", 0, "-----BEGIN PGP MESSAGE"sv},
};

/// Named after the programs that write them.
constexpr std::array kBackupSignatures{
    Signature{"rbd export-diff", 0, "rbd diff v?\n"sv},
    Signature{"rbd export --export-format 2", 0, "rbd image v?\n"sv},
    Signature{"vzdump", 0, "VMA\0"sv},
    Signature{"zfs send", 8, "\xac\xcb\xba\xf5\x02\0\0\0"sv},
    Signature{"btrfs send", 0, "btrfs-stream\0"sv},
    Signature{"partclone", 0, "partclone-image"sv},
    Signature{"ntfsclone", 0, "\0ntfsclone-image"sv},
    Signature{"img2simg", 0, "\x3a\xff\x26\xed"sv},
    Signature{"ewfacquire", 0, "EVF\t\r\n\xff\0"sv},
    Signature{"dism", 0, "MSWIM\0\0\0"sv},
    Signature{"age", 0, "age-encryption.org/"sv},
    Signature{"openssl enc", 0, "Salted__"sv},
    Signature{"ewfacquire", 0, "EVF2\r\n\x81\0"sv},
    Signature{"wimcapture --pipable", 0, "WLPWM\0\0\0"sv},
    Signature{"partimage", 0, "PaRtImAgE-VoLuMe"sv},
    Signature{"fsarchiver", 0, "ArCh"sv},
    Signature{"hdiutil -encryption", 0, "encrcdsa"sv},
    Signature{"qemu migrate", 0, "QEVM\0\0\0"sv},
    Signature{"age", 0, "-----BEGIN AGE ENCRYPTED"sv},
    Signature{"virsh save", 0, "LibvirtQemudSave"sv},
};

bool has_signature(const Signature& signature, std::string_view head, std::string_view tail) {
  const auto distance_bytes = static_cast<std::size_t>(std::abs(signature.offset_bytes));
  const std::string_view area = signature.offset_bytes < 0 ? tail : head;
  if (distance_bytes > area.size()) {
    return false;
  }
  const std::size_t start =
      signature.offset_bytes < 0 ? area.size() - distance_bytes : distance_bytes;
  return std::ranges::equal(
      signature.magic, area.substr(start, signature.magic.size()),
      [](char expected, char actual) { return expected == '?' || expected == actual; });
}

}  // namespace

Result<void> check_raw_image(const std::string& name, ByteSpan head, ByteSpan tail) {
  const auto find_format = [&](std::span<const Signature> signatures) {
    const auto found = std::ranges::find_if(signatures, [&](const Signature& signature) {
      return has_signature(signature, to_string_view(head), to_string_view(tail));
    });
    return found == signatures.end() ? std::nullopt : std::optional(found->name);
  };
  std::string reason;
  if (const auto image = find_format(kImageSignatures)) {
    const bool is_importable = std::ranges::count(kConvertedFormats, *image) > 0;
    reason = fmt::format(
        "a {0} image, not a raw one; {1}convert it with `qemu-img convert -f {0} -O raw`, to a "
        "file "
        "or, with -n, to the URI of an attached volume",
        *image, is_importable ? fmt::format("import it with --format {}, or ", *image) : "");
  } else if (const auto archive = find_format(kArchiveSignatures)) {
    reason = fmt::format("a {} file, not a raw image; unpack it first", *archive);
  } else if (const auto program = find_format(kBackupSignatures)) {
    reason = fmt::format("the output of `{}`, not a raw image; restore a raw image from it first",
                         *program);
  } else if (const auto descriptor = find_descriptor_format(to_string_view(head))) {
    reason =
        fmt::format("{}, not a raw image; import the disk image that it refers to", *descriptor);
  } else {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is {}. If it is a raw image with that content, use --raw", name, reason);
}

}  // namespace kobalt
