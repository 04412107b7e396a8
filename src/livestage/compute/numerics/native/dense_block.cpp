#include "dense_block.h"

#include <cmath>
#include <numeric>

#include "fast_operators.h"
#include "int8_matmul.h"
#include "thread_pool.h"

// The numerics profile requires AVX2. Vectorization does not change the order of any sum.
#define AVX2_TARGET __attribute__((target("avx2")))

namespace livestage {
namespace {

constexpr int64_t MIN_ELEMENTS_PER_TASK = 1 << 13;
constexpr int64_t SUM_CHAIN_COUNT = 32;

// Term i goes to chain i % SUM_CHAIN_COUNT, and the chains are added in order.
template <typename Function>
AVX2_TARGET float compute_mean(int64_t count, Function compute_term) {
  float sums[SUM_CHAIN_COUNT] = {};
  int64_t i = 0;
  for (; i + SUM_CHAIN_COUNT <= count; i += SUM_CHAIN_COUNT) {
    for (int64_t j = 0; j < SUM_CHAIN_COUNT; ++j) sums[j] += compute_term(i + j);
  }
  for (; i < count; ++i) sums[i % SUM_CHAIN_COUNT] += compute_term(i);
  return std::accumulate(sums, sums + SUM_CHAIN_COUNT, 0.0f) / count;
}

AVX2_TARGET void normalize_token(const DenseBlock& b, int64_t token, float* __restrict result) {
  const float *x = b.input + token * b.width, *weight = b.norm_weight, *bias = b.norm_bias;
  const float mean = compute_mean(b.width, [=](int64_t i) { return x[i]; });
  const float variance = compute_mean(b.width, [=](int64_t i) { return (x[i] - mean) * (x[i] - mean); });
  const float factor = 1 / std::sqrt(variance + b.epsilon);
  for (int64_t i = 0; i < b.width; ++i) result[i] = (x[i] - mean) * factor * weight[i] + bias[i];
  b.statistics[2 * token] = mean, b.statistics[2 * token + 1] = factor;
}

// Reads the gradient of the normalized values from `g.input`. Tokens are added in order.
AVX2_TARGET void sum_norm_gradients(const DenseBlock& b, const DenseBlockGradients& g, int64_t start,
                                    int64_t stop) {
  float *weight_sums = g.norm_weight, *bias_sums = g.norm_bias;
  for (int64_t token = 0; token < b.token_count; ++token) {
    const float *x = b.input + token * b.width, *gradient = g.input + token * b.width;
    const float mean = b.statistics[2 * token], factor = b.statistics[2 * token + 1];
    for (int64_t i = start; i < stop; ++i) {
      weight_sums[i] += gradient[i] * ((x[i] - mean) * factor);
      bias_sums[i] += gradient[i];
    }
  }
}

// Replaces the gradient of the normalized values in `g.input` with the block input's.
AVX2_TARGET void compute_token_gradient(const DenseBlock& b, const DenseBlockGradients& g, int64_t token) {
  const float *x = b.input + token * b.width, *weight = b.norm_weight, *residual = g.output + token * b.width;
  float* gradient = g.input + token * b.width;
  const float mean = b.statistics[2 * token], factor = b.statistics[2 * token + 1];
  const float offset = compute_mean(b.width, [=](int64_t i) { return gradient[i] * weight[i]; });
  const float slope =
      compute_mean(b.width, [=](int64_t i) { return gradient[i] * weight[i] * ((x[i] - mean) * factor); });
  for (int64_t i = 0; i < b.width; ++i)
    gradient[i] = (gradient[i] * weight[i] - offset - (x[i] - mean) * factor * slope) * factor + residual[i];
}

template <typename Function>
void run_for_each_token(const DenseBlock& b, Function function) {
  run_ranges(b.token_count, divide_up(MIN_ELEMENTS_PER_TASK, b.width), [&](int64_t start, int64_t stop) {
    for (int64_t token = start; token < stop; ++token) function(token);
  });
}

// With `projected_gradient`, runs the backward kernel, and `attended` is a gradient too.
void run_block_attention(const DenseBlock& b, float* attended, float* projected_gradient) {
  const int64_t head_width = b.attention_width / b.head_count;
  const auto view_heads = [&](float* data, int64_t token_stride) {
    return HeadArray{data, b.length * token_stride, head_width, token_stride};
  };
  Attention attention{b.row_count, b.head_count, b.length, head_width, 1 / std::sqrt(float(head_width)),
                      b.log_sums};
  for (int i = 0; i < 3; ++i) {
    attention.arrays[i] = view_heads(b.projected + i * b.attention_width, 3 * b.attention_width);
    if (projected_gradient == nullptr) continue;
    attention.arrays[FORWARD_ARRAY_COUNT + i] =
        view_heads(projected_gradient + i * b.attention_width, 3 * b.attention_width);
  }
  attention.arrays[3] = view_heads(attended, b.attention_width);
  run_attention(attention);
}

thread_local ScratchBuffer gradient_buffer;

}  // namespace

void compute_block_outputs(const DenseBlock& b, const DenseBlockOutputs& o) {
  run_for_each_token(b, [&](int64_t token) { normalize_token(b, token, o.normalized + token * b.width); });
  compute_int8_output(o.normalized, b.token_count, b.attention_input, nullptr, b.projected);
  run_block_attention(b, o.attended, nullptr);
  compute_int8_output(o.attended, b.token_count, b.attention_output, b.input, o.output, b.width);
  compute_int8_output(o.normalized, b.token_count, b.feed_forward_input, nullptr, b.hidden);
  run_gelu(b.hidden, nullptr, b.token_count * b.hidden_width, o.activated);
  compute_int8_output(o.activated, b.token_count, b.feed_forward_output, o.output, o.output, b.width);
}

void compute_block_gradients(const DenseBlock& b, const DenseBlockGradients& g) {
  compute_int8_input_gradient(g.output, b.token_count, b.feed_forward_output, g.hidden);
  run_gelu(b.hidden, g.hidden, b.token_count * b.hidden_width, g.hidden);
  compute_int8_input_gradient(g.hidden, b.token_count, b.feed_forward_input, g.input);
  float* attended_gradient = gradient_buffer.reserve<float>(b.token_count * b.attention_width);
  compute_int8_input_gradient(g.output, b.token_count, b.attention_output, attended_gradient);
  run_block_attention(b, attended_gradient, g.projected);
  compute_int8_input_gradient(g.projected, b.token_count, b.attention_input, g.input, true);
  run_ranges(b.width, std::max(CACHE_LINE_BYTES, MIN_ELEMENTS_PER_TASK / b.token_count),
             [&](int64_t start, int64_t stop) { sum_norm_gradients(b, g, start, stop); });
  run_for_each_token(b, [&](int64_t token) { compute_token_gradient(b, g, token); });
}

}  // namespace livestage
