// The int8 tile for CPUs with AVX-512 VNNI: 32 registers, of which 24 hold sums.
#include <immintrin.h>

#include <cmath>

#define KERNEL_TARGET __attribute__((target("avx512f,avx512bw,avx512vl,avx512vnni,fma")))
#define VECTOR_BYTES 64
#include "int8_rounding.h"

#define UNROLLED _Pragma("GCC unroll 8")

namespace livestage {
namespace {

// Values of the locality argument of `__builtin_prefetch`.
constexpr int NON_TEMPORAL = 0, TO_L2_CACHE = 2;
constexpr int64_t L1_PREFETCH_BYTES = 8 * GROUP_BYTES;

template <int PanelCount, int Locality = TO_L2_CACHE>
KERNEL_TARGET void multiply_panels(const Int8Tile& tile) {
  const Int8Tile t = tile;  // A store to C could otherwise alias the fields.
  __m512i sums[INT8_TILE_ROWS][PanelCount];
  UNROLLED for (int i = 0; i < INT8_TILE_ROWS; ++i) {
    UNROLLED for (int j = 0; j < PanelCount; ++j) {
      sums[i][j] = _mm512_set1_epi32(t.a_sums[i] * -UNSIGNED_OFFSET);
      _mm_prefetch(reinterpret_cast<const char*>(t.c + i * t.c_row_stride + j * PANEL_ROWS), _MM_HINT_T1);
    }
  }
  const int64_t panel_bytes = t.group_count * GROUP_BYTES;
  const uint8_t *a = t.a, *b = t.b;
  uintptr_t prefetch_address = t.prefetch_address;
  do {
    __m512i values[PanelCount];
    UNROLLED for (int j = 0; j < PanelCount; ++j) values[j] = _mm512_load_si512(b + j * panel_bytes);
    UNROLLED for (int i = 0; i < INT8_TILE_ROWS; ++i) {
      if (Locality == NON_TEMPORAL && i <= PanelCount)  // Both operands come from the L2 cache.
        __builtin_prefetch((i < PanelCount ? b + i * panel_bytes : a) + L1_PREFETCH_BYTES);
      if (i % (INT8_TILE_ROWS / 2) == 0) {
        __builtin_prefetch(reinterpret_cast<const void*>(prefetch_address), 0, Locality);
        prefetch_address += t.prefetch_step_bytes;
      }
      int32_t group;
      std::memcpy(&group, a + i * GROUP_DEPTH, sizeof(group));
      const __m512i groups = _mm512_set1_epi32(group);
      UNROLLED for (int j = 0; j < PanelCount; ++j) {
        // With the intrinsic, GCC 12 copies every sum to another register in each iteration.
        asm("vpdpbusd %2, %1, %0" : "+v"(sums[i][j]) : "v"(values[j]), "v"(groups));
      }
    }
    a += GROUP_BYTES, b += GROUP_BYTES;
  } while (a != t.a + panel_bytes);
  UNROLLED for (int i = 0; i < INT8_TILE_ROWS; ++i) {
    UNROLLED for (int j = 0; j < PanelCount; ++j) {
      const __m512 value = _mm512_fmadd_ps(
          __builtin_convertvector(__v16si(sums[i][j]), __m512) * _mm512_loadu_ps(t.b_scales + j * PANEL_ROWS),
          _mm512_set1_ps(t.a_scales[i]),
          _mm512_loadu_ps(t.addend + i * t.addend_row_stride + j * PANEL_ROWS));
      const __mmask16 is_nan = _mm512_cmp_ps_mask(value, value, _CMP_UNORD_Q);
      _mm512_storeu_ps(t.c + i * t.c_row_stride + j * PANEL_ROWS,
                       _mm512_mask_mov_ps(value, is_nan, _mm512_set1_ps(NAN)));
    }
  }
}

void multiply_tile(const Int8Tile& tile) {
  static constexpr void (*FUNCTIONS[MAX_TILE_PANELS])(const Int8Tile&) = {
      multiply_panels<1>, multiply_panels<2>, multiply_panels<3>};
  // Non-temporal prefetches leave the caches to the activations. Their effect is vendor-specific, and has
  // been measured only on AMD.
  if (tile.is_b_read_once && tile.panel_count == MAX_TILE_PANELS && __builtin_cpu_is("amd")) {
    return multiply_panels<MAX_TILE_PANELS, NON_TEMPORAL>(tile);
  }
  FUNCTIONS[tile.panel_count - 1](tile);
}

}  // namespace

Int8Kernels create_vnni_int8_kernels() { return create_int8_kernels(multiply_tile); }

}  // namespace livestage
