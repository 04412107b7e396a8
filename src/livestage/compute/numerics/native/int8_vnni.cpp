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
constexpr int UNROLLED_GROUP_COUNT = PANEL_ROWS / GROUP_DEPTH;  // The depth is padded to so many groups.

// Another hardware thread on the core takes half of the dispatch slots, so the loop must have few
// instructions. An embedded broadcast saves one for two more loads, and the load ports allow that in half of
// the rows.
template <int PanelCount>
[[gnu::always_inline]] KERNEL_TARGET inline void multiply_group(const uint8_t* a, const uint8_t* b,
                                                                int64_t panel_bytes,
                                                                __m512i (&sums)[INT8_TILE_ROWS][PanelCount]) {
  using Group [[gnu::may_alias]] = int32_t;
  __m512i values[PanelCount];
  UNROLLED for (int j = 0; j < PanelCount; ++j) values[j] = _mm512_load_si512(b + j * panel_bytes);
  UNROLLED for (int i = 0; i < INT8_TILE_ROWS; ++i) {
    const Group& group = reinterpret_cast<const Group*>(a)[i];
    if (i <= PanelCount)  // Both operands come from the L2 cache.
      __builtin_prefetch((i < PanelCount ? b + i * panel_bytes : a) + L1_PREFETCH_BYTES);
    // With the intrinsic, GCC 12 copies every sum to another register in each iteration.
    UNROLLED for (int j = 0; j < PanelCount; ++j) {
      if (i % 2 == 1) {
        asm volatile("vpdpbusd %2%{1to16%}, %1, %0" : "+v"(sums[i][j]) : "v"(values[j]), "m"(group));
      } else {
        asm volatile("vpdpbusd %2, %1, %0"
                     : "+v"(sums[i][j])
                     : "v"(values[j]), "v"(_mm512_set1_epi32(group)));
      }
    }
  }
}

// One iteration of the loop has PrefetchCount prefetches.
template <int PanelCount, int PrefetchCount, int Locality>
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
  const int64_t prefetch_step_bytes = t.prefetch_step_bytes * 2 * UNROLLED_GROUP_COUNT / PrefetchCount;
  do {
    UNROLLED for (int k = 0; k < UNROLLED_GROUP_COUNT; ++k) {
      UNROLLED for (int i = k; i < PrefetchCount; i += UNROLLED_GROUP_COUNT) {
        __builtin_prefetch(reinterpret_cast<const void*>(prefetch_address), 0, Locality);
        prefetch_address += prefetch_step_bytes;
      }
      multiply_group(a + k * GROUP_BYTES, b + k * GROUP_BYTES, panel_bytes, sums);
    }
    a += UNROLLED_GROUP_COUNT * GROUP_BYTES, b += UNROLLED_GROUP_COUNT * GROUP_BYTES;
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

template <int Locality>
void multiply_whole_tile(const Int8Tile& tile) {
  const int64_t line_count = divide_up(2 * UNROLLED_GROUP_COUNT * tile.prefetch_step_bytes, CACHE_LINE_BYTES);
  if (line_count <= 1) return multiply_panels<MAX_TILE_PANELS, 1, Locality>(tile);
  if (line_count <= 2) return multiply_panels<MAX_TILE_PANELS, 2, Locality>(tile);
  if (line_count <= 4) return multiply_panels<MAX_TILE_PANELS, 4, Locality>(tile);
  multiply_panels<MAX_TILE_PANELS, 8, Locality>(tile);
}

void multiply_tile(const Int8Tile& tile) {
  if (tile.panel_count == 1) return multiply_panels<1, 8, TO_L2_CACHE>(tile);
  if (tile.panel_count == 2) return multiply_panels<2, 8, TO_L2_CACHE>(tile);
  // Non-temporal prefetches leave the caches to the activations. Their effect is vendor-specific, and has
  // been measured only on AMD.
  if (tile.is_b_read_once && __builtin_cpu_is("amd")) return multiply_whole_tile<NON_TEMPORAL>(tile);
  multiply_whole_tile<TO_L2_CACHE>(tile);
}

}  // namespace

Int8Kernels create_vnni_int8_kernels() { return create_int8_kernels(multiply_tile); }

}  // namespace livestage
