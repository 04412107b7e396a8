// The three products of a linear layer on int8 operands. `int8_packing.h` defines the quantization.
//
// An output is one float32 chain over the blocks of the depth: s = fma(sum * b_scale, a_scale, s), where sum
// is the block's exact integer dot product. Forms, tiles and threads change only where a chain runs.
// All matrices are contiguous, and no dimension is 0.
#pragma once

#include "codec.h"
#include "int8_packing.h"

namespace livestage {

// outputs = inputs weight^T + addend, for `row_count` rows. `addend` may be null, a bias, or `outputs`.
void compute_int8_output(const float* inputs, int64_t row_count, const PackedWeight& weight,
                         const float* addend, float* outputs, int64_t addend_row_stride = 0);

// input_gradients = output_gradients weight, for `row_count` rows. `accumulate` adds the product instead.
void compute_int8_input_gradient(const float* output_gradients, int64_t row_count, const PackedWeight& weight,
                                 float* input_gradients, bool accumulate = false);

// The rows of a matrix, which need not be adjacent.
struct RowList {
  std::vector<const float*> rows;
  int64_t column_count;
};

// output_gradients^T inputs, kept as its two quantized operands.
class WeightGradient {
 public:
  // `bias_gradient` gets the sum of the unquantized rows of `output_gradients`.
  WeightGradient(const RowList& output_gradients, const RowList& inputs, float* bias_gradient);

  // Stores the product in `target` or, with `accumulate`, adds it.
  void write_values(bool accumulate, float* target) const;

  // Like `encode_gradient` on the product's elements from `start` on, which never leave the cache. Rows and
  // `range` must consist of whole codec blocks.
  void encode_values(const GradientRange& range, int64_t start, int shard, uint8_t* output) const;

  const int64_t row_count, column_count;

 private:
  PackedMatrix a_, b_;
  ScratchBuffer memory_;
};

}  // namespace livestage
