// The gradient codec for CPUs with AVX-512F.
// GCC 12 warns about the undefined vectors in its own intrinsics.
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#include <immintrin.h>

#define KERNEL_TARGET __attribute__((target("avx512f")))
#define LANE_COUNT 16
#include "codec_blocks.h"

namespace livestage {
namespace {

template <int Distance>
INLINE_KERNEL Floats swap_lanes(Floats values) {
  if constexpr (Distance < 4) return _mm512_permute_ps(values, Distance == 1 ? 0xB1 : 0x4E);
  return _mm512_shuffle_f32x4(values, values, Distance == 4 ? 0xB1 : 0x4E);
}

INLINE_KERNEL Floats add_signed(Floats addend, Floats values, Floats signs) {
  return _mm512_fmadd_ps(values, signs, addend);
}

INLINE_KERNEL Floats look_up_lanes(const float (&table)[8], Words indexes) {
  return _mm512_permutexvar_ps(__m512i(indexes), _mm512_castps256_ps512(_mm256_loadu_ps(table)));
}

template <int WordCount>
INLINE_KERNEL Words load_repeated_words(const uint8_t* source) {
  if constexpr (WordCount == 4) return Words(_mm512_broadcast_i32x4(load_value<__m128i>(source)));
  if constexpr (WordCount == 8) return Words(_mm512_broadcast_i64x4(load_value<__m256i>(source)));
  return load_value<Words>(source);
}

}  // namespace

CodecKernels get_avx512_codec(int bits) { return get_codec_kernels(bits); }

}  // namespace livestage
