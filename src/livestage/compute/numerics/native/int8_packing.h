// Quantization of float32 matrices into the packed operands of int8 products.
//
// Values that share a scale become round(value * (127 / maximum)), with ties to even, and their scale is
// maximum / 127, where maximum is their largest absolute value. If one of them is not finite, the scale is
// NaN, and so is every output that depends on them. If the maximum is below 2^-100, the scale is 0.
#pragma once

#include <algorithm>
#include <vector>

#include "blocking.h"
#include "int8_kernels.h"
#include "task_phases.h"

namespace livestage {

// The depth of one integer sum. 1024 * 127^2 < 2^24, so the sum is exact in int32 and in float32.
constexpr int64_t BLOCK_DEPTH = 1024;

// A view of the blocks of a matrix, each a sequence of panels. Rows and depth are padded with zeros.
struct PackedMatrix {
  PackedMatrix(int64_t row_count, int64_t depth) : row_count(row_count), depth(depth) {}

  int64_t count_bytes() const { return padded_row_count * (padded_depth + block_count * 2 * sizeof(float)); }
  int64_t get_padded_depth(int64_t block) const {
    return std::min(BLOCK_DEPTH, padded_depth - block * BLOCK_DEPTH);
  }
  int64_t get_depth(int64_t block) const { return std::min(BLOCK_DEPTH, depth - block * BLOCK_DEPTH); }
  uint8_t* get_panel(int64_t block, int64_t panel) const {
    return data + block * BLOCK_DEPTH * padded_row_count + panel * PANEL_ROWS * get_padded_depth(block);
  }
  float* get_scales(int64_t block) const {
    return reinterpret_cast<float*>(data + padded_row_count * padded_depth) + block * padded_row_count;
  }
  uint32_t* get_sums(int64_t block) const {
    return reinterpret_cast<uint32_t*>(get_scales(block_count + block));
  }

  const int64_t row_count, depth;
  const int64_t panel_count = divide_up(row_count, PANEL_ROWS), block_count = divide_up(depth, BLOCK_DEPTH);
  const int64_t padded_row_count = panel_count * PANEL_ROWS, padded_depth = round_up(depth, PANEL_ROWS);
  uint8_t* data = nullptr;  // `count_bytes()` bytes, aligned to a cache line.
};

// A weight with one scale per row, as operand B in both orientations. Both hold the same integers. The scales
// of `transposed` are 1, because the rows' scales vary along its depth, and so must multiply operand A.
struct PackedWeight {
  PackedWeight(int64_t row_count, int64_t column_count)
      : matrix(row_count, column_count), transposed(column_count, row_count) {}

  int64_t count_bytes() const { return matrix.count_bytes() + transposed.count_bytes() + CACHE_LINE_BYTES; }
  void set_memory(void* memory) {
    matrix.data = reinterpret_cast<uint8_t*>(round_up(reinterpret_cast<intptr_t>(memory), CACHE_LINE_BYTES));
    transposed.data = matrix.data + matrix.count_bytes();
  }

  PackedMatrix matrix, transposed;
};

// Quantizes one panel of a weight. `values` has the rows of that panel.
void pack_weight_panel(const float* values, int64_t panel, const PackedWeight& target);

// Quantizes a whole weight on the thread pool. `values` is its transpose.
void pack_transposed_weight(const float* values, const PackedWeight& target);

// The two halves of `pack_weight_panel`. `integers` has contiguous rows, with UNSIGNED_OFFSET added.
void quantize_weight_rows(const float* values, int64_t row_count, int64_t depth, uint8_t* integers,
                          float* scales);
void pack_quantized_panel(const uint8_t* integers, const float* scales, int64_t panel,
                          const PackedWeight& target);

// Stores `count` values of a matrix, from the element at `offset` on.
using ValueWriter = std::function<void(int64_t offset, int64_t count)>;

// Returns repeatable tasks that quantize contiguous rows as operand A, with a scale for each row and block.
// Each row is first multiplied elementwise by `factors`, unless that is null. `write_values`, unless it is
// empty, produces each part of `values` just before it is read.
TaskList plan_row_packing(const float* values, const float* factors, const PackedMatrix& target,
                          ValueWriter write_values = {});

// Returns the rows of operand A in which a block has outliers: its integers' mean magnitude is so low that
// rounding has lost a large part of the small values.
std::vector<int64_t> find_outlier_rows(const PackedMatrix& operand);

// Like `plan_row_packing`, but quantizes the rounding errors that it leaves in `rows`, which `target` counts.
TaskList plan_residual_packing(const float* values, const float* factors, const int64_t* rows,
                               const PackedMatrix& target);

// Quantizes the transpose of `rows`, with a scale for each column and block, and adds `offset` to the
// integers. Unless `column_sums` is null, it gets each column's float32 sum: in row order, and then in block
// order.
// With `column_sums`, the rows are output gradients, and are dithered: a column can have a few large values
// and many small ones of one sign, which rounding to the nearest integer would drop.
void pack_columns(const std::vector<const float*>& rows, int offset, const PackedMatrix& target,
                  float* column_sums);

}  // namespace livestage
