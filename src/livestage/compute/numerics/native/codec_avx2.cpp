// The gradient codec for CPUs with AVX2.
#include <immintrin.h>

#define KERNEL_TARGET __attribute__((target("avx2,fma")))
#define LANE_COUNT 8
#include "codec_blocks.h"

namespace livestage {
namespace {

template <int Distance>
INLINE_KERNEL Floats swap_lanes(Floats values) {
  if constexpr (Distance < 4) return _mm256_permute_ps(values, Distance == 1 ? 0xB1 : 0x4E);
  return _mm256_permute2f128_ps(values, values, 1);
}

INLINE_KERNEL Floats add_signed(Floats addend, Floats values, Floats signs) {
  return _mm256_fmadd_ps(values, signs, addend);
}

INLINE_KERNEL Floats look_up_lanes(const float (&table)[8], Words indexes) {
  return _mm256_permutevar8x32_ps(_mm256_loadu_ps(table), __m256i(indexes));
}

template <int WordCount>
INLINE_KERNEL Words load_repeated_words(const uint8_t* source) {
  if constexpr (WordCount == 4) return Words(_mm256_broadcastsi128_si256(load_value<__m128i>(source)));
  return load_value<Words>(source);
}

}  // namespace

CodecKernels get_avx2_codec(int bits) { return get_codec_kernels(bits); }

}  // namespace livestage
