// The gradient codec without intrinsics.
#define KERNEL_TARGET
#define LANE_COUNT 4
#include "codec_blocks.h"

namespace livestage {
namespace {

template <int Distance>
INLINE_KERNEL Floats swap_lanes(Floats values) {
  return Floats{values[Distance], values[1 ^ Distance], values[2 ^ Distance], values[3 ^ Distance]};
}

INLINE_KERNEL Floats add_signed(Floats addend, Floats values, Floats signs) {
  return addend + values * signs;
}

INLINE_KERNEL Floats look_up_lanes(const float (&table)[8], Words indexes) {
  return Floats{table[indexes[0]], table[indexes[1]], table[indexes[2]], table[indexes[3]]};
}

template <int WordCount>
INLINE_KERNEL Words load_repeated_words(const uint8_t* source) {
  return load_value<Words>(source);
}

}  // namespace

CodecKernels get_portable_codec(int bits) { return get_codec_kernels(bits); }

}  // namespace livestage
