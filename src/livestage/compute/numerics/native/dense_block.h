// Both passes of the forecaster's `DenseBlock`, with int8 products. All matrices are contiguous, and have one
// row for each token. The bits depend on neither the form nor the thread count.
#pragma once

#include "int8_packing.h"

namespace livestage {

struct DenseBlock {
  int64_t row_count, length, head_count;
  float epsilon;
  PackedWeight attention_input, attention_output, feed_forward_input, feed_forward_output;
  const float *norm_weight, *norm_bias, *input;
  // The forward pass writes these, and the backward pass reads them.
  float* statistics;  // Each token's mean and reciprocal standard deviation.
  float *projected, *log_sums, *hidden;

  const int64_t token_count = row_count * length, width = attention_input.matrix.depth;
  const int64_t attention_width = attention_output.matrix.depth,
                hidden_width = feed_forward_output.matrix.depth;
};

// The first three are the inputs of the linear layers, which their weight gradients need.
struct DenseBlockOutputs {
  float *normalized, *attended, *activated, *output;
};

struct NormGradients {
  float *weight, *bias;
};

struct DenseBlockGradients {
  const float* output;
  float *projected, *hidden, *input;
  NormGradients norm;  // The pass adds to these.
};

// Both leave detached tasks, which use all arrays but the normalization's parameters and their gradients.
void compute_block_outputs(const DenseBlock& block, const DenseBlockOutputs& outputs);
void compute_block_gradients(const DenseBlock& block, const DenseBlockGradients& gradients);

}  // namespace livestage
