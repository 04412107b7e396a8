// Kernels for CPUs with AVX-512F: 32 registers, of which 24 hold sums.
#include <immintrin.h>

#define KERNEL_TARGET __attribute__((target("avx512f,fma")))
#include "adam.h"
#include "tile.h"

namespace livestage {
namespace {

#define DEFINE_VECTOR(Name, T, VectorType, MaskType, suffix)                                                 \
  struct Name {                                                                                              \
    using Element = T;                                                                                       \
    using Vector = VectorType;                                                                               \
    static constexpr int LANE_COUNT = sizeof(Vector) / sizeof(T);                                            \
    static MaskType create_mask(int lane_count) { return (1u << lane_count) - 1; }                           \
    KERNEL_TARGET static Vector broadcast(T value) { return _mm512_set1_##suffix(value); }                   \
    KERNEL_TARGET static Vector load(const T* address) { return _mm512_loadu_##suffix(address); }            \
    KERNEL_TARGET static Vector load(const T* address, MaskType mask) {                                      \
      return _mm512_maskz_loadu_##suffix(mask, address);                                                     \
    }                                                                                                        \
    KERNEL_TARGET static void store(T* address, Vector value) { _mm512_storeu_##suffix(address, value); }    \
    KERNEL_TARGET static void store(T* address, Vector value, MaskType mask) {                               \
      _mm512_mask_storeu_##suffix(address, mask, value);                                                     \
    }                                                                                                        \
    KERNEL_TARGET static Vector fma(Vector a, Vector b, Vector c) { return _mm512_fmadd_##suffix(a, b, c); } \
    KERNEL_TARGET static Vector replace_nan(Vector value, Vector nan) {                                      \
      return _mm512_mask_mov_##suffix(value, _mm512_cmp_##suffix##_mask(value, value, _CMP_UNORD_Q), nan);   \
    }                                                                                                        \
  };

DEFINE_VECTOR(Float32, float, __m512, __mmask16, ps)
DEFINE_VECTOR(Float64, double, __m512d, __mmask8, pd)

}  // namespace

KernelForm create_avx512_form() {
  const Int8Kernels int8 =
      __builtin_cpu_supports("avx512vnni") ? create_vnni_int8_kernels() : create_avx2_int8_kernels();
  KernelForm form{"avx512", {}, {}, run_fma_loop<Float32>, update_adam, int8};
  add_tiles<Float32, 1, 12>(form.float32);
  add_tiles<Float32, 2, 12>(form.float32);
  add_tiles<Float32, 3, 8>(form.float32);
  add_tiles<Float32, 4, 6>(form.float32);
  form.float32.transpose = transpose_avx2;
  add_tiles<Float64, 1, 6>(form.float64);
  add_tiles<Float64, 2, 6>(form.float64);
  form.float64.transpose = transpose_elements<double>;
  return form;
}

}  // namespace livestage
