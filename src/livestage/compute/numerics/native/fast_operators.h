// GELU and attention in float32, for int8 steps. Their bits are equal in all forms and with any thread
// count, but differ from those of PyTorch's kernels. Every NaN in a result is the canonical one.
#pragma once

#include <cstdint>
#include <numeric>

#include "task_phases.h"

namespace livestage {

constexpr int64_t MAX_ATTENTION_LENGTH = 2048, MAX_HEAD_WIDTH = 128, HEAD_WIDTH_MULTIPLE = 16;

constexpr int64_t SUM_CHAIN_COUNT = 32;

// Term i goes to chain i % SUM_CHAIN_COUNT, and the chains are added in order.
template <typename Function>
__attribute__((target("avx2"))) float compute_mean(int64_t count, Function compute_term) {
  float sums[SUM_CHAIN_COUNT] = {};
  int64_t i = 0;
  for (; i + SUM_CHAIN_COUNT <= count; i += SUM_CHAIN_COUNT) {
    for (int64_t j = 0; j < SUM_CHAIN_COUNT; ++j) sums[j] += compute_term(i + j);
  }
  for (; i < count; ++i) sums[i % SUM_CHAIN_COUNT] += compute_term(i);
  return std::accumulate(sums, sums + SUM_CHAIN_COUNT, 0.0f) / count;
}

// The matrix [token][feature] of one head. Its rows are contiguous.
struct HeadMatrix {
  float* data;
  int64_t row_stride;
};

struct AttentionHead {
  int64_t length, width;
  float scale;
  bool is_causal;
  float* log_sums;  // The log-sum-exp of each query's scores. The forward kernel writes it.
  HeadMatrix query, key, value;
  HeadMatrix output;  // The backward kernel reads the output's gradient here.
  HeadMatrix query_gradient, key_gradient, value_gradient;
};

struct FastKernels {
  // Stores GELU of `inputs` or, unless `gradients` is null, its derivative times `gradients`.
  void (*compute_gelu)(const float* inputs, const float* gradients, int64_t count, float* results);
  void (*compute_attention)(const AttentionHead&);
  void (*compute_attention_gradients)(const AttentionHead&);
};

// An array [row][head][token][feature] with contiguous features. Strides count elements.
struct HeadArray {
  float* data;
  int64_t row_stride, head_stride, token_stride;
  int64_t group_size = 1;  // So many consecutive query heads share each head.
};

constexpr int FORWARD_ARRAY_COUNT = 4, BACKWARD_ARRAY_COUNT = 7;

struct Attention {
  int64_t row_count, head_count, length, width;
  float scale;
  float* log_sums;
  bool is_causal = false;
  // In the order of `AttentionHead`. A forward pass has no gradients.
  HeadArray arrays[BACKWARD_ARRAY_COUNT] = {};
};

// Calls the selected form's kernel on the thread pool.
void run_gelu(const float* inputs, const float* gradients, int64_t count, float* results);

// Stores 1 with `probability`, and otherwise 0. `count` is below 2^32.
void draw_mask(uint64_t seed, double probability, int64_t count, float* results);

// Returns repeatable tasks that call the selected form's forward or backward kernel.
TaskList plan_attention(const Attention& attention);

}  // namespace livestage
