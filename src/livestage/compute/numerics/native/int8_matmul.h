// The three products of a linear layer on int8 operands. `int8_packing.h` defines the quantization.
//
// An output is one float32 chain over the blocks of the depth: s = fma(sum * b_scale, a_scale, s), where sum
// is the block's exact integer dot product. Forms, tiles and threads change only where a chain runs.
// All matrices are contiguous, and no dimension is 0.
#pragma once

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

// Stores output_gradients^T inputs in `weight_gradient` or, with `accumulate`, adds it. Unless
// `bias_gradient` is null, it gets the sum of the unquantized rows of `output_gradients`.
void compute_int8_weight_gradient(const RowList& output_gradients, const RowList& inputs, bool accumulate,
                                  float* weight_gradient, float* bias_gradient);

}  // namespace livestage
