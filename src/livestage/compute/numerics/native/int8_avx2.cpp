// The int8 tile for CPUs without AVX-512 VNNI.
//
// `vpmaddubsw` adds two products with 16-bit saturation. It gets |b| and a * sign(b), which are at most 127
// in magnitude, so the sum is at most 32,258 and never saturates.
#include <immintrin.h>

#include <cmath>

#define KERNEL_TARGET __attribute__((target("avx2,fma")))
#define VECTOR_BYTES 32
#include "int8_rounding.h"

namespace livestage {
namespace {

constexpr int64_t LANE_COUNT = 8;

KERNEL_TARGET void multiply_tile(const Int8Tile& t) {
  const __m256i ones = _mm256_set1_epi16(1), offsets = _mm256_set1_epi8(static_cast<char>(UNSIGNED_OFFSET));
  uintptr_t prefetch_address = t.prefetch_address;
  const int64_t prefetch_step_bytes = (t.prefetch_step_bytes + t.panel_count - 1) / t.panel_count;
  for (int64_t j = 0; j < t.panel_count * PANEL_ROWS; j += LANE_COUNT) {
    const uint8_t* b = t.b + j / PANEL_ROWS * t.group_count * GROUP_BYTES + j % PANEL_ROWS * GROUP_DEPTH;
    const uint8_t *a = t.a, *a_end = a + t.group_count * GROUP_BYTES;
    __m256i sums[INT8_TILE_ROWS] = {};
    do {
      const __m256i values =
          _mm256_xor_si256(_mm256_load_si256(reinterpret_cast<const __m256i*>(b)), offsets);
      const __m256i magnitudes = _mm256_abs_epi8(values);
      _mm_prefetch(reinterpret_cast<const char*>(prefetch_address += prefetch_step_bytes), _MM_HINT_T1);
      _Pragma("GCC unroll 8") for (int i = 0; i < INT8_TILE_ROWS; ++i) {
        int32_t group;
        std::memcpy(&group, a + i * GROUP_DEPTH, sizeof(group));
        const __m256i pairs =
            _mm256_maddubs_epi16(magnitudes, _mm256_sign_epi8(_mm256_set1_epi32(group), values));
        // With the intrinsic, GCC 12 copies every sum to another register in each iteration.
        asm("vpaddd %1, %0, %0" : "+x"(sums[i]) : "x"(_mm256_madd_epi16(pairs, ones)));
      }
      a += GROUP_BYTES, b += GROUP_BYTES;
    } while (a != a_end);
    _Pragma("GCC unroll 8") for (int i = 0; i < INT8_TILE_ROWS; ++i) {
      const __m256 value = _mm256_fmadd_ps(_mm256_cvtepi32_ps(sums[i]) * _mm256_loadu_ps(t.b_scales + j),
                                           _mm256_set1_ps(t.a_scales[i]),
                                           _mm256_loadu_ps(t.addend + i * t.addend_row_stride + j));
      _mm256_storeu_ps(
          t.c + i * t.c_row_stride + j,
          _mm256_blendv_ps(value, _mm256_set1_ps(NAN), _mm256_cmp_ps(value, value, _CMP_UNORD_Q)));
    }
  }
}

}  // namespace

Int8Kernels create_avx2_int8_kernels() { return create_int8_kernels(multiply_tile); }

}  // namespace livestage
