#pragma once

namespace kobalt {

/// Call it after ISA-L's CRC or xxHash's dispatcher, which return with the upper halves of the
/// vector registers in use. On Intel processors that stalls the next SSE instruction for longer
/// than a block's checksum takes. See journal/polling-and-run-queues.md.
inline void clear_upper_vector_registers() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx")) {
    asm volatile("vzeroupper" ::
                     : "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8",
                       "xmm9", "xmm10", "xmm11", "xmm12", "xmm13", "xmm14", "xmm15");
  }
#endif
}

}  // namespace kobalt
