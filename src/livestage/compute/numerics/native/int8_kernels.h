// The interface between the loops of the int8 products and the kernels of one instruction set.
#pragma once

#include <cstdint>

#include "fast_operators.h"

namespace livestage {

// A packed operand consists of panels of PANEL_ROWS rows. One cache line of a panel holds GROUP_DEPTH
// consecutive values of each row, which is the operand format of `vpdpbusd`.
constexpr int64_t PANEL_ROWS = 16;
constexpr int64_t GROUP_DEPTH = 4;
constexpr int64_t GROUP_BYTES = PANEL_ROWS * GROUP_DEPTH;
constexpr int64_t INT8_TILE_ROWS = 8;
constexpr int64_t MAX_TILE_PANELS = 3;
// `vpdpbusd` needs one unsigned operand, so the values of B are stored with this offset.
constexpr int UNSIGNED_OFFSET = 128;

// Sets c[i][j] = fma(float(sum over k of a[i][k] * b[j][k]) * b_scales[j], a_scales[i], addend[i][j]) for
// INT8_TILE_ROWS rows of A and `panel_count` consecutive panels of B. Every NaN in C is the canonical one.
struct Int8Tile {
  int64_t group_count;
  int64_t panel_count;
  const uint8_t *a, *b;
  const float *a_scales, *b_scales;
  const uint32_t* a_sums;  // The sum of each row's values, which cancels UNSIGNED_OFFSET.
  const float* addend;
  int64_t addend_row_stride;
  float* c;
  int64_t c_row_stride;
  uintptr_t prefetch_address;  // Advances by `prefetch_step_bytes` twice per group. It need not be mapped.
  int64_t prefetch_step_bytes;
  bool is_b_read_once;  // B is not worth keeping in the caches after this strip of A.
  void* a_cache;        // `a_cache_bytes` bytes, in which the kernel may keep another form of `a`.
  bool is_a_cached;     // An earlier tile had the same `a` and `a_cache`.
};

// A magnitude is the bit pattern of an absolute value. As integers, infinity and NaN exceed all others.
struct Int8Kernels {
  FastKernels fast;
  void (*multiply_tile)(const Int8Tile&);
  int64_t a_cache_bytes;
  uint32_t (*find_max_magnitude)(const float* values, int64_t count);
  // Stores round(values[i] * factor) + offset, and returns the sum of the rounded values.
  uint32_t (*round_row)(const float* values, int64_t count, float factor, int offset, uint8_t* target);
  // Includes one row in each column's maximum magnitude and sum.
  void (*scan_columns)(const float* values, int64_t count, uint32_t* magnitudes, float* sums);
  // Like `round_row`, with a factor and a running sum for each column.
  void (*round_columns)(const float* values, int64_t count, const float* factors, int offset,
                        bool is_dithered, uint8_t* target, uint32_t* sums);
};

Int8Kernels create_vnni_int8_kernels();
Int8Kernels create_avx2_int8_kernels();
Int8Kernels create_portable_int8_kernels();

}  // namespace livestage
