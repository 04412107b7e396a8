// The three products of a linear layer on int8 operands. `int8_packing.h` defines the quantization.
//
// An output is one float32 chain over the blocks of the depth: s = fma(sum * b_scale, a_scale, s), where sum
// is the block's exact integer dot product. Forms, tiles and threads change only where a chain runs.
// All matrices are contiguous, and no dimension is 0.
#pragma once

#include "codec.h"
#include "int8_packing.h"
#include "reused_pages.h"

namespace livestage {

// The product A B^T.
struct Int8Term {
  PackedMatrix a, b;
};

// Returns tasks that store in `c` the sum of `addend` and of `terms`, in that order. `addend` is null, one
// row with a stride of 0, or a matrix. The tasks are repeatable unless it is `c`.
TaskList plan_product(std::vector<Int8Term> terms, const float* addend, int64_t addend_row_stride, float* c);

// outputs = inputs weight^T + bias or, with `is_transposed`, inputs weight + bias, for `row_count` rows.
// `bias` may be null. With `refines_outliers`, the chain of each row of `find_outlier_rows` continues with
// the product of that row's rounding errors.
void compute_int8_product(const float* inputs, int64_t row_count, const PackedWeight& weight,
                          bool is_transposed, bool refines_outliers, const float* bias, float* outputs);

// The rows of a matrix, which need not be adjacent.
struct RowList {
  std::vector<const float*> rows;
  int64_t column_count;
};

// output_gradients^T inputs or, with `is_transposed`, its transpose, kept as its two quantized operands.
class WeightGradient {
 public:
  // `bias_gradient` gets the sum of the unquantized rows of `output_gradients`.
  WeightGradient(const RowList& output_gradients, const RowList& inputs, bool is_transposed,
                 float* bias_gradient);

  // Stores the product in `target` or, with `accumulate`, adds it.
  void write_values(bool accumulate, float* target) const;

  // Like `encode_gradient` on the product's elements from `start` on, which never leave the cache. Rows and
  // `range` must consist of whole codec blocks. Detached tasks may use this object and `output`.
  void encode_values(const GradientRange& range, int64_t start, int shard, uint8_t* output) const;

  const int64_t row_count, column_count;

 private:
  PackedMatrix a_, b_;
  const ReusedPages memory_{a_.count_bytes() + b_.count_bytes()};
};

}  // namespace livestage
