// Kernels for CPUs with AVX2 and FMA: 16 registers, of which 12 hold sums.
#include <immintrin.h>

#define KERNEL_TARGET __attribute__((target("avx2,fma")))
#include "adam.h"
#include "tile.h"

namespace livestage {
namespace {

// A masked load whose unused lanes are on an unmapped page faults under qemu 7.2, so none may cross a page.
inline bool is_at_page_end(const void* address) {
  constexpr uintptr_t PAGE_BYTES = 4096;
  return reinterpret_cast<uintptr_t>(address) % PAGE_BYTES > PAGE_BYTES - sizeof(__m256);
}

template <typename Vector, typename T>
KERNEL_TARGET inline Vector load_elements(const T* address, int count) {
  Vector values = {};
  UNROLL for (int i = 0; i < int{sizeof(Vector) / sizeof(T)}; ++i) values[i] = address[i < count ? i : 0];
  return values;
}

#define DEFINE_VECTOR(Name, T, VectorType, suffix)                                                           \
  struct Name {                                                                                              \
    using Element = T;                                                                                       \
    using Vector = VectorType;                                                                               \
    static constexpr int LANE_COUNT = sizeof(Vector) / sizeof(T);                                            \
    KERNEL_TARGET static __m256i create_mask(int lane_count) {                                               \
      const __m256i word_indexes = _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7);                                \
      return _mm256_cmpgt_epi32(_mm256_set1_epi32(lane_count * sizeof(T) / 4), word_indexes);                \
    }                                                                                                        \
    KERNEL_TARGET static Vector broadcast(T value) { return _mm256_set1_##suffix(value); }                   \
    KERNEL_TARGET static Vector load(const T* address) { return _mm256_loadu_##suffix(address); }            \
    KERNEL_TARGET static Vector load(const T* address, __m256i mask) {                                       \
      if (__builtin_expect(is_at_page_end(address), false)) {                                                \
        return load_elements<Vector>(address, __builtin_popcount(_mm256_movemask_##suffix(Vector(mask))));   \
      }                                                                                                      \
      return _mm256_maskload_##suffix(address, mask);                                                        \
    }                                                                                                        \
    KERNEL_TARGET static void store(T* address, Vector value) { _mm256_storeu_##suffix(address, value); }    \
    KERNEL_TARGET static void store(T* address, Vector value, __m256i mask) {                                \
      _mm256_maskstore_##suffix(address, mask, value);                                                       \
    }                                                                                                        \
    KERNEL_TARGET static Vector fma(Vector a, Vector b, Vector c) { return _mm256_fmadd_##suffix(a, b, c); } \
    KERNEL_TARGET static Vector replace_nan(Vector value, Vector nan) {                                      \
      return _mm256_blendv_##suffix(value, nan, _mm256_cmp_##suffix(value, value, _CMP_UNORD_Q));            \
    }                                                                                                        \
  };

DEFINE_VECTOR(Float32, float, __m256, ps)
DEFINE_VECTOR(Float64, double, __m256d, pd)

// Transposes 8 rows of 4 columns. The loads place rows i and i + 4 in one register's halves.
KERNEL_TARGET inline void transpose_8x4(const float* source, int64_t source_stride, float* target,
                                        int64_t target_stride) {
  __m256 rows[4];
  UNROLL for (int i = 0; i < 4; ++i) {
    rows[i] = _mm256_loadu2_m128(source + (i + 4) * source_stride, source + i * source_stride);
  }
  const __m256 low01 = _mm256_unpacklo_ps(rows[0], rows[1]), high01 = _mm256_unpackhi_ps(rows[0], rows[1]);
  const __m256 low23 = _mm256_unpacklo_ps(rows[2], rows[3]), high23 = _mm256_unpackhi_ps(rows[2], rows[3]);
  _mm256_storeu_ps(target, _mm256_shuffle_ps(low01, low23, 0x44));
  _mm256_storeu_ps(target + target_stride, _mm256_shuffle_ps(low01, low23, 0xEE));
  _mm256_storeu_ps(target + 2 * target_stride, _mm256_shuffle_ps(high01, high23, 0x44));
  _mm256_storeu_ps(target + 3 * target_stride, _mm256_shuffle_ps(high01, high23, 0xEE));
}

}  // namespace

KERNEL_TARGET void transpose_avx2(const float* source, int64_t source_stride, float* target,
                                  int64_t target_stride, int64_t row_count, int64_t column_count) {
  const int64_t full_row_count = row_count / 8 * 8, full_column_count = column_count / 4 * 4;
  for (int64_t first_row = 0; first_row < full_row_count; first_row += 16) {  // 16 fill a target cache line.
    for (int64_t j = 0; j < full_column_count; j += 4) {
      for (int64_t i = first_row; i < first_row + 16 && i < full_row_count; i += 8) {
        transpose_8x4(source + i * source_stride + j, source_stride, target + j * target_stride + i,
                      target_stride);
      }
    }
  }
  transpose_elements(source + full_column_count, source_stride, target + full_column_count * target_stride,
                     target_stride, full_row_count, column_count - full_column_count);
  transpose_elements(source + full_row_count * source_stride, source_stride, target + full_row_count,
                     target_stride, row_count - full_row_count, column_count);
}

KernelForm create_avx2_form() {
  KernelForm form{"avx2", {}, {}, run_fma_loop<Float32>, update_adam, create_avx2_int8_kernels()};
  add_tiles<Float32, 1, 12>(form.float32);
  add_tiles<Float32, 2, 6>(form.float32);
  form.float32.transpose = transpose_avx2;
  add_tiles<Float64, 1, 6>(form.float64);
  add_tiles<Float64, 2, 6>(form.float64);
  form.float64.transpose = transpose_elements<double>;
  return form;
}

}  // namespace livestage
