#include "dense_block.h"

#include <cmath>
#include <deque>
#include <optional>

#include "fast_operators.h"
#include "int8_matmul.h"
#include "matmul.h"

// The numerics profile requires AVX2. Vectorization does not change the order of any sum.
#define AVX2_TARGET __attribute__((target("avx2")))

namespace livestage {
namespace {

constexpr int64_t MIN_ELEMENTS_PER_TASK = 1 << 13, NORM_COLUMNS_PER_TASK = 256;

AVX2_TARGET void normalize_token(const DenseBlock& b, int64_t token, float* __restrict result) {
  const float *x = b.input + token * b.width, *weight = b.norm_weight, *bias = b.norm_bias;
  const float mean = compute_mean(b.width, [=](int64_t i) { return x[i]; });
  const float variance = compute_mean(b.width, [=](int64_t i) { return (x[i] - mean) * (x[i] - mean); });
  const float factor = 1 / std::sqrt(variance + b.epsilon);
  for (int64_t i = 0; i < b.width; ++i) result[i] = (x[i] - mean) * factor * weight[i] + bias[i];
  b.statistics[2 * token] = mean, b.statistics[2 * token + 1] = factor;
}

// Adds the tokens' terms in order to `earlier`. `gradients` are those of the normalized values.
AVX2_TARGET void sum_norm_gradients(const DenseBlock& b, const float* gradients, NormGradients earlier,
                                    NormGradients sums, int64_t start, int64_t stop) {
  const int64_t count = stop - start;
  float weight_sums[NORM_COLUMNS_PER_TASK], bias_sums[NORM_COLUMNS_PER_TASK];
  std::copy_n(earlier.weight + start, count, weight_sums);
  std::copy_n(earlier.bias + start, count, bias_sums);
  for (int64_t token = 0; token < b.token_count; ++token) {
    const float *x = b.input + token * b.width + start, *gradient = gradients + token * b.width + start;
    const float mean = b.statistics[2 * token], factor = b.statistics[2 * token + 1];
    for (int64_t i = 0; i < count; ++i) {
      weight_sums[i] += gradient[i] * ((x[i] - mean) * factor);
      bias_sums[i] += gradient[i];
    }
  }
  std::copy_n(weight_sums, count, sums.weight + start);
  std::copy_n(bias_sums, count, sums.bias + start);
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

// What the detached tasks of a pass use, apart from the caller's arrays.
class PassMemory {
 public:
  // Reuses the buffers of a pass that has no detached task left, since they are still in the caches.
  static std::shared_ptr<PassMemory> acquire(const DenseBlock& block) {
    thread_local std::vector<std::shared_ptr<PassMemory>> pool;
    auto item =
        std::find_if(pool.begin(), pool.end(), [](const auto& memory) { return memory.use_count() == 1; });
    const auto memory = item == pool.end() ? pool.emplace_back(std::make_shared<PassMemory>()) : *item;
    memory->used_count_ = 0;
    DenseBlock& copy = memory->block.emplace(block);
    copy.norm_weight = memory->copy_row(block.norm_weight),
    copy.norm_bias = memory->copy_row(block.norm_bias);
    return memory;
  }

  template <typename T>
  T* allocate(int64_t count) {
    if (used_count_ == buffers_.size()) buffers_.emplace_back();
    return buffers_[used_count_++].reserve<T>(count);
  }

  float* copy_row(const float* values) {
    float* copy = allocate<float>(block->width);
    std::copy_n(values, block->width, copy);
    return copy;
  }

  // Returns operand A for a product with `weight`.
  PackedMatrix allocate_operand(const PackedMatrix& weight) {
    PackedMatrix operand(block->token_count, weight.depth);
    operand.data = allocate<uint8_t>(operand.count_bytes());
    return operand;
  }

  std::optional<DenseBlock> block;

 private:
  std::deque<ScratchBuffer> buffers_;
  size_t used_count_ = 0;
};

}  // namespace

void compute_block_outputs(const DenseBlock& block, const DenseBlockOutputs& o) {
  const auto memory = PassMemory::acquire(block);
  const DenseBlock& b = *memory->block;
  const auto compute_gelu = get_selected_form().int8.fast.compute_gelu;
  const PackedMatrix normalized = memory->allocate_operand(b.attention_input.matrix);
  const PackedMatrix attended = memory->allocate_operand(b.attention_output.matrix);
  const PackedMatrix activated = memory->allocate_operand(b.feed_forward_output.matrix);
  const auto activate = [=, &b](int64_t offset, int64_t count) {
    compute_gelu(b.hidden + offset, nullptr, count, o.activated + offset);
  };
  std::vector<Phase> phases{
      {plan_for_each_token(
          b, [=, &b](int64_t token) { normalize_token(b, token, o.normalized + token * b.width); })},
      {plan_row_packing(o.normalized, nullptr, normalized)},
      {plan_product({{normalized, b.attention_input.matrix}}, nullptr, 0, b.projected),
       plan_product({{normalized, b.feed_forward_input.matrix}}, nullptr, 0, b.hidden)},
      {plan_row_packing(o.activated, nullptr, activated, activate),
       plan_block_attention(b, o.attended, nullptr)},
      {plan_row_packing(o.attended, nullptr, attended)},
      {plan_product({{attended, b.attention_output.matrix}, {activated, b.feed_forward_output.matrix}},
                    b.input, b.width, o.output)},
  };
  run_detached_phases(std::move(phases), memory);
}

void compute_block_gradients(const DenseBlock& block, const DenseBlockGradients& g) {
  const auto memory = PassMemory::acquire(block);
  const DenseBlock& b = *memory->block;
  const NormGradients earlier{memory->copy_row(g.norm.weight), memory->copy_row(g.norm.bias)};
  const NormGradients sums{memory->allocate<float>(b.width), memory->allocate<float>(b.width)};
  const auto compute_gelu = get_selected_form().int8.fast.compute_gelu;
  const PackedMatrix attention_output = memory->allocate_operand(b.attention_output.transposed);
  const PackedMatrix feed_forward_output = memory->allocate_operand(b.feed_forward_output.transposed);
  const PackedMatrix hidden = memory->allocate_operand(b.feed_forward_input.transposed);
  const PackedMatrix projected = memory->allocate_operand(b.attention_input.transposed);
  float* activated = memory->allocate<float>(b.token_count * b.hidden_width);
  float* attended = memory->allocate<float>(b.token_count * b.attention_width);
  float* normalized = memory->allocate<float>(b.token_count * b.width);
  const auto differentiate_gelu = [=, &b](int64_t offset, int64_t count) {
    compute_gelu(b.hidden + offset, activated + offset, count, g.hidden + offset);
  };
  const auto get_scales = [](const PackedWeight& weight) { return weight.matrix.get_scales(0); };
  std::vector<Phase> phases{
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
                    [=, &b](int64_t start, int64_t stop) {
                      sum_norm_gradients(b, normalized, earlier, sums, start, stop);
                    }),
       plan_for_each_token(b, [=, &b](int64_t token) { compute_token_gradient(b, g, normalized, token); })},
  };
  run_detached_phases(std::move(phases), memory);
  std::copy_n(sums.weight, b.width, g.norm.weight);
  std::copy_n(sums.bias, b.width, g.norm.bias);
}

}  // namespace livestage
