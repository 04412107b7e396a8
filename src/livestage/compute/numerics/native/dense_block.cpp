#include "dense_block.h"

#include <cmath>
#include <numeric>

#include "fast_operators.h"
#include "int8_matmul.h"
#include "matmul.h"

// The numerics profile requires AVX2. Vectorization does not change the order of any sum.
#define AVX2_TARGET __attribute__((target("avx2")))

namespace livestage {
namespace {

constexpr int64_t MIN_ELEMENTS_PER_TASK = 1 << 13, NORM_COLUMNS_PER_TASK = 256;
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

// `gradients` are those of the normalized values. Tokens are added in order.
AVX2_TARGET void sum_norm_gradients(const DenseBlock& b, const DenseBlockGradients& g, const float* gradients,
                                    int64_t start, int64_t stop) {
  float *weight_sums = g.norm_weight, *bias_sums = g.norm_bias;
  for (int64_t token = 0; token < b.token_count; ++token) {
    const float *x = b.input + token * b.width, *gradient = gradients + token * b.width;
    const float mean = b.statistics[2 * token], factor = b.statistics[2 * token + 1];
    for (int64_t i = start; i < stop; ++i) {
      weight_sums[i] += gradient[i] * ((x[i] - mean) * factor);
      bias_sums[i] += gradient[i];
    }
  }
}

// Stores the gradient of the block's input. `gradients` are those of the normalized values.
AVX2_TARGET void compute_token_gradient(const DenseBlock& b, const DenseBlockGradients& g,
                                        const float* gradients, int64_t token) {
  const float *x = b.input + token * b.width, *weight = b.norm_weight, *residual = g.output + token * b.width;
  const float* gradient = gradients + token * b.width;
  float* __restrict result = g.input + token * b.width;
  const float mean = b.statistics[2 * token], factor = b.statistics[2 * token + 1];
  const float offset = compute_mean(b.width, [=](int64_t i) { return gradient[i] * weight[i]; });
  const float slope =
      compute_mean(b.width, [=](int64_t i) { return gradient[i] * weight[i] * ((x[i] - mean) * factor); });
  for (int64_t i = 0; i < b.width; ++i)
    result[i] = (gradient[i] * weight[i] - offset - (x[i] - mean) * factor * slope) * factor + residual[i];
}

template <typename Function>
TaskList plan_for_each_token(const DenseBlock& b, Function function) {
  const int64_t size = divide_up(MIN_ELEMENTS_PER_TASK, b.width);
  return divide_range(b.token_count, size, [=](int64_t start, int64_t stop) {
    for (int64_t token = start; token < stop; ++token) function(token);
  });
}

// With `projected_gradient`, plans the backward kernel, and `attended` is a gradient too.
TaskList plan_block_attention(const DenseBlock& b, float* attended, float* projected_gradient) {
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
  return plan_attention(attention);
}

// No two intermediate values share memory, because a repeated task may outlast its phase.
thread_local ScratchBuffer operand_buffers[4], gradient_buffers[3];

// Returns operand A for a product with `weight`.
PackedMatrix reserve_operand(int buffer_index, const DenseBlock& b, const PackedMatrix& weight) {
  PackedMatrix operand(b.token_count, weight.depth);
  operand.data = operand_buffers[buffer_index].reserve<uint8_t>(operand.count_bytes());
  return operand;
}

}  // namespace

void compute_block_outputs(const DenseBlock& b, const DenseBlockOutputs& o) {
  const auto compute_gelu = get_selected_form().int8.fast.compute_gelu;
  const PackedMatrix normalized = reserve_operand(0, b, b.attention_input.matrix);
  const PackedMatrix attended = reserve_operand(1, b, b.attention_output.matrix);
  const PackedMatrix activated = reserve_operand(2, b, b.feed_forward_output.matrix);
  const auto activate = [&](int64_t offset, int64_t count) {
    compute_gelu(b.hidden + offset, nullptr, count, o.activated + offset);
  };
  run_phases({
      {plan_for_each_token(b, [&](int64_t token) { normalize_token(b, token, o.normalized + token * b.width); })},
      {plan_row_packing(o.normalized, nullptr, normalized)},
      {plan_product({{normalized, b.attention_input.matrix}}, nullptr, 0, b.projected),
       plan_product({{normalized, b.feed_forward_input.matrix}}, nullptr, 0, b.hidden)},
      {plan_row_packing(o.activated, nullptr, activated, activate), plan_block_attention(b, o.attended, nullptr)},
      {plan_row_packing(o.attended, nullptr, attended)},
      {plan_product({{attended, b.attention_output.matrix}, {activated, b.feed_forward_output.matrix}}, b.input,
                    b.width, o.output)},
  });
}

void compute_block_gradients(const DenseBlock& b, const DenseBlockGradients& g) {
  const auto compute_gelu = get_selected_form().int8.fast.compute_gelu;
  const PackedMatrix attention_output = reserve_operand(0, b, b.attention_output.transposed);
  const PackedMatrix feed_forward_output = reserve_operand(1, b, b.feed_forward_output.transposed);
  const PackedMatrix hidden = reserve_operand(2, b, b.feed_forward_input.transposed);
  const PackedMatrix projected = reserve_operand(3, b, b.attention_input.transposed);
  float* activated = gradient_buffers[0].reserve<float>(b.token_count * b.hidden_width);
  float* attended = gradient_buffers[1].reserve<float>(b.token_count * b.attention_width);
  float* normalized = gradient_buffers[2].reserve<float>(b.token_count * b.width);
  const auto differentiate_gelu = [&](int64_t offset, int64_t count) {
    compute_gelu(b.hidden + offset, activated + offset, count, g.hidden + offset);
  };
  const auto get_scales = [](const PackedWeight& weight) { return weight.matrix.get_scales(0); };
  run_phases({
      {plan_row_packing(g.output, get_scales(b.attention_output), attention_output),
       plan_row_packing(g.output, get_scales(b.feed_forward_output), feed_forward_output)},
      {plan_product({{attention_output, b.attention_output.transposed}}, nullptr, 0, attended),
       plan_product({{feed_forward_output, b.feed_forward_output.transposed}}, nullptr, 0, activated)},
      {plan_row_packing(g.hidden, get_scales(b.feed_forward_input), hidden, differentiate_gelu),
       plan_block_attention(b, attended, g.projected)},
      {plan_row_packing(g.projected, get_scales(b.attention_input), projected)},
      {plan_product({{hidden, b.feed_forward_input.transposed}, {projected, b.attention_input.transposed}},
                    nullptr, 0, normalized)},
      {divide_range(b.width, NORM_COLUMNS_PER_TASK,
                    [&](int64_t start, int64_t stop) { sum_norm_gradients(b, g, normalized, start, stop); }),
       plan_for_each_token(b, [&](int64_t token) { compute_token_gradient(b, g, normalized, token); })},
  });
}

}  // namespace livestage
