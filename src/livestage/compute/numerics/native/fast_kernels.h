// The kernels of `fast_operators.h`, written once for all forms. The including file defines KERNEL_TARGET and
// VECTOR_BYTES. Lanes never interact, and every operation is IEEE-exact, so the width does not change the
// bits.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstring>

#include "blocking.h"
#include "fast_operators.h"
#include "matmul.h"

namespace livestage {
namespace {

using Floats [[gnu::vector_size(VECTOR_BYTES)]] = float;
using Integers [[gnu::vector_size(VECTOR_BYTES)]] = int32_t;
constexpr int64_t FLOAT_LANE_COUNT = VECTOR_BYTES / sizeof(float);
constexpr int MANTISSA_BITS = 23, EXPONENT_BIAS = 127;
constexpr int SMALL_TILE_ROWS = 8;
constexpr int64_t QUERY_BLOCK_SIZE = 32;

KERNEL_TARGET inline Floats load_floats(const float* source, int64_t count = FLOAT_LANE_COUNT) {
  Floats values{};
  std::memcpy(&values, source, count * sizeof(float));
  return values;
}

KERNEL_TARGET inline void store_floats(float* target, Floats values, int64_t count = FLOAT_LANE_COUNT) {
  values = values == values ? values : reinterpret_cast<Floats>(Integers{} + 0x7FC00000);
  std::memcpy(target, &values, count * sizeof(float));
}

// The coefficients start with the constant term.
template <typename... Rest>
KERNEL_TARGET inline Floats evaluate_polynomial(Floats x, float first, float second, Rest... rest) {
  if constexpr (sizeof...(rest) == 0) {
    return first + x * second;
  } else {
    return first + x * evaluate_polynomial(x, second, rest...);
  }
}

// Requires x < 88. Results below e^-64 become 0, which keeps slow denormals out of later products.
KERNEL_TARGET inline Floats compute_exp(Floats x) {
  constexpr float MIN_ARGUMENT = -64, BIASED_ROUNDING_ADDEND = 0x1.8p23f + EXPONENT_BIAS;
  constexpr float LN2_HIGH = 0.693359375f, LN2_LOW = -2.12194440e-4f;
  const Floats clamped = x < MIN_ARGUMENT ? Floats{} : x;
  const Floats biased = clamped * float{M_LOG2E} + BIASED_ROUNDING_ADDEND;
  const Floats exponent = biased - BIASED_ROUNDING_ADDEND;
  const Floats remainder = clamped - exponent * LN2_HIGH - exponent * LN2_LOW;
  const Floats result =
      evaluate_polynomial(remainder, 1, 1, 1.f / 2, 1.f / 6, 1.f / 24, 1.f / 120, 1.f / 720) *
      reinterpret_cast<Floats>((reinterpret_cast<Integers>(biased) & 0xFF) << MANTISSA_BITS);
  return x < MIN_ARGUMENT ? Floats{} : result;
}

// Requires a finite x >= 1. Uses log(m) = 2 atanh((m - 1) / (m + 1)) for the mantissa m.
KERNEL_TARGET inline Floats compute_log(Floats x) {
  const Integers exponent = (reinterpret_cast<Integers>(x) >> MANTISSA_BITS) - EXPONENT_BIAS;
  const Floats power = reinterpret_cast<Floats>(reinterpret_cast<Integers>(x) & (0xFF << MANTISSA_BITS));
  const Floats ratio = (x - power) / (x + power);
  return __builtin_convertvector(exponent, Floats) * float{M_LN2} +
         ratio *
             evaluate_polynomial(ratio * ratio, 2, 2.f / 3, 2.f / 5, 2.f / 7, 2.f / 9, 2.f / 11, 2.f / 13);
}

// The error function is formula 7.1.26 of Abramowitz and Stegun, whose absolute error is below 1.5e-7.
[[gnu::always_inline]] KERNEL_TARGET inline void compute_gelu_vector(const float* inputs,
                                                                     const float* gradients, int64_t index,
                                                                     int64_t count, float* results) {
  const Floats x = load_floats(inputs + index, count), gaussian = compute_exp(x * x * -0.5f);
  const Floats t = 1 / (1 + (x < 0 ? -x : x) * float{0.3275911 * M_SQRT1_2});
  const Floats tail =
      0.5f * t * gaussian *
      evaluate_polynomial(t, 0.254829592f, -0.284496736f, 1.421413741f, -1.453152027f, 1.061405429f);
  const Floats probability = x < 0 ? tail : 1 - tail;
  if (gradients == nullptr) return store_floats(results + index, x * probability, count);
  const Floats derivative = probability + x * gaussian * float{M_2_SQRTPI * M_SQRT1_2 / 2};
  store_floats(results + index, derivative * load_floats(gradients + index, count), count);
}

KERNEL_TARGET void compute_gelu(const float* inputs, const float* gradients, int64_t count, float* results) {
  constexpr int64_t PREFETCH_DISTANCE = 1024;  // Hardware prefetchers stop at the end of each page.
  int64_t index = 0;
  for (; index + FLOAT_LANE_COUNT <= count; index += FLOAT_LANE_COUNT) {
    const int64_t later_index = std::min(index + PREFETCH_DISTANCE, count - 1);
    __builtin_prefetch(inputs + later_index);
    __builtin_prefetch(results + later_index, 1);
    if (gradients != nullptr) __builtin_prefetch(gradients + later_index);
    compute_gelu_vector(inputs, gradients, index, FLOAT_LANE_COUNT, results);
  }
  if (index < count) compute_gelu_vector(inputs, gradients, index, count - index, results);
}

// C = addend + A B, in VectorCount vectors from `column` on. The addend's `data` may be null.
template <int VectorCount>
[[gnu::always_inline]] KERNEL_TARGET inline void multiply_small_tile(const Matrix<float>& a, HeadMatrix b,
                                                                     HeadMatrix addend, HeadMatrix c,
                                                                     int64_t row, int64_t row_count,
                                                                     int64_t column, int64_t depth) {
  const float* rows[SMALL_TILE_ROWS];
  Floats sums[SMALL_TILE_ROWS][VectorCount];
  _Pragma("GCC unroll 8") for (int i = 0; i < SMALL_TILE_ROWS; ++i) {
    const int64_t index = std::min(row + i, row_count - 1);
    rows[i] = a.data + index * a.row_stride;
    for (int j = 0; j < VectorCount; ++j) {
      const int64_t offset = index * addend.row_stride + column + j * FLOAT_LANE_COUNT;
      sums[i][j] = addend.data == nullptr ? Floats{} : load_floats(addend.data + offset);
    }
  }
  for (int64_t k = 0; k < depth; ++k) {
    Floats values[VectorCount];
    for (int j = 0; j < VectorCount; ++j)
      values[j] = load_floats(b.data + k * b.row_stride + column + j * FLOAT_LANE_COUNT);
    _Pragma("GCC unroll 8") for (int i = 0; i < SMALL_TILE_ROWS; ++i) {
      for (int j = 0; j < VectorCount; ++j) sums[i][j] += rows[i][k * a.column_stride] * values[j];
    }
  }
  _Pragma("GCC unroll 8") for (int i = 0; i < SMALL_TILE_ROWS; ++i) {
    for (int j = 0; j < VectorCount && row + i < row_count; ++j)
      store_floats(c.data + (row + i) * c.row_stride + column + j * FLOAT_LANE_COUNT, sums[i][j]);
  }
}

// C = addend + A B. `column_count` is a multiple of FLOAT_LANE_COUNT.
KERNEL_TARGET void multiply_small_matrices(Matrix<float> a, HeadMatrix b, HeadMatrix addend, HeadMatrix c,
                                           int64_t row_count, int64_t column_count, int64_t depth) {
  constexpr int VECTOR_COUNT = VECTOR_BYTES == 64 ? 2 : 1;  // Only AVX-512 has the registers for two.
  for (int64_t row = 0; row < row_count; row += SMALL_TILE_ROWS) {
    int64_t column = 0;
    for (; column + VECTOR_COUNT * FLOAT_LANE_COUNT <= column_count;
         column += VECTOR_COUNT * FLOAT_LANE_COUNT)
      multiply_small_tile<VECTOR_COUNT>(a, b, addend, c, row, row_count, column, depth);
    if (column < column_count) multiply_small_tile<1>(a, b, addend, c, row, row_count, column, depth);
  }
}

// Up to QUERY_BLOCK_SIZE queries from `start` on, and the keys that any of them sees.
struct QueryBlock {
  const AttentionHead& head;
  const int64_t start, count = std::min(QUERY_BLOCK_SIZE, head.length - start);
  const int64_t key_count = head.is_causal ? start + count : head.length;

  HeadMatrix select_rows(HeadMatrix matrix) const {
    return {matrix.data + start * matrix.row_stride, matrix.row_stride};
  }

  // Replaces the scores that a causal mask hides with -infinity. `query` is relative to `start`.
  KERNEL_TARGET Floats mask_scores(Floats scores, int64_t key, int64_t query) const {
    static constexpr float LANE_INDEXES[] = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
    if (!head.is_causal || key <= start + query) return scores;
    return load_floats(LANE_INDEXES) < float(key - start - query) ? Floats{} - INFINITY : scores;
  }
};

// A matrix [key][query]. With one query in each lane, softmax needs no sum across lanes.
class ScoreMatrix {
 public:
  // Computes keys queries^T in `memory`, which has QUERY_BLOCK_SIZE elements for each key.
  KERNEL_TARGET ScoreMatrix(const QueryBlock& block, HeadMatrix keys, HeadMatrix queries, float* memory)
      : block_(block), values_(memory) {
    alignas(CACHE_LINE_BYTES) float transposed[MAX_HEAD_WIDTH * QUERY_BLOCK_SIZE];
    if (stride_ != block.count) std::fill_n(transposed, width_ * stride_, 0);
    get_selected_form().float32.transpose(block.select_rows(queries).data, queries.row_stride, transposed,
                                          stride_, block.count, width_);
    multiply_small_matrices({keys.data, keys.row_stride, 1}, {transposed, stride_}, {}, {values_, stride_},
                            block.key_count, stride_, width_);
  }

  KERNEL_TARGET Floats& get_vector(int64_t key, int64_t first_query) {
    return *reinterpret_cast<Floats*>(values_ + key * stride_ + first_query);
  }

  KERNEL_TARGET void sum_over_keys(HeadMatrix source, HeadMatrix target) {
    multiply_small_matrices({values_, 1, stride_}, source, {}, block_.select_rows(target), block_.count,
                            width_, block_.key_count);
  }

  // Continues the earlier blocks' `sums`. The last block stores the result in `target`.
  KERNEL_TARGET void sum_over_queries(HeadMatrix source, HeadMatrix sums, HeadMatrix target) {
    const bool is_last = block_.start + block_.count == block_.head.length;
    multiply_small_matrices({values_, stride_, 1}, block_.select_rows(source), sums, is_last ? target : sums,
                            block_.key_count, width_, block_.count);
  }

 private:
  const QueryBlock& block_;
  const int64_t stride_ = round_up(block_.count, FLOAT_LANE_COUNT), width_ = block_.head.width;
  float* const values_;
};

thread_local ScratchBuffer score_buffer, sum_buffer, key_buffer;

// Every block reads all keys and values. Rows that lie far apart would share few cache sets.
KERNEL_TARGET AttentionHead copy_keys_and_values(AttentionHead head) {
  if (head.length <= QUERY_BLOCK_SIZE) return head;
  float* target = key_buffer.reserve<float>(2 * head.length * head.width);
  for (HeadMatrix* matrix : {&head.key, &head.value}) {
    for (int64_t row = 0; row < head.length; ++row)
      std::copy_n(matrix->data + row * matrix->row_stride, head.width, target + row * head.width);
    *matrix = {target, head.width};
    target += head.length * head.width;
  }
  return head;
}

KERNEL_TARGET void compute_attention(const AttentionHead& original) {
  const AttentionHead head = copy_keys_and_values(original);
  float* memory = score_buffer.reserve<float>(head.length * QUERY_BLOCK_SIZE);
  for (int64_t start = 0; start < head.length; start += QUERY_BLOCK_SIZE) {
    const QueryBlock block{head, start};
    ScoreMatrix scores(block, head.key, head.query, memory);
    for (int64_t query = 0; query < block.count; query += FLOAT_LANE_COUNT) {
      Floats maximum = Floats{} - INFINITY, sum{};
      for (int64_t key = 0; key < block.key_count; ++key) {
        Floats& score = scores.get_vector(key, query);
        score = block.mask_scores(score * head.scale, key, query);
        maximum = score > maximum ? score : maximum;
      }
      for (int64_t key = 0; key < block.key_count; ++key) {
        Floats& score = scores.get_vector(key, query);
        sum += score = compute_exp(score - maximum);
      }
      const Floats reciprocal = 1 / sum;
      for (int64_t key = 0; key < block.key_count; ++key) scores.get_vector(key, query) *= reciprocal;
      store_floats(head.log_sums + start + query, maximum + compute_log(sum),
                   std::min(FLOAT_LANE_COUNT, block.count - query));
    }
    scores.sum_over_keys(head.value, head.output);
  }
}

KERNEL_TARGET void compute_attention_gradients(const AttentionHead& original) {
  const AttentionHead head = copy_keys_and_values(original);
  const int64_t score_count = head.length * QUERY_BLOCK_SIZE, element_count = head.length * head.width;
  float* memory = score_buffer.reserve<float>(2 * score_count);
  HeadMatrix key_sums{}, value_sums{};
  if (head.length > QUERY_BLOCK_SIZE) {
    key_sums = {sum_buffer.reserve<float>(2 * element_count), head.width};
    value_sums = {key_sums.data + element_count, head.width};
    std::fill_n(key_sums.data, 2 * element_count, 0);
  }
  for (int64_t start = 0; start < head.length; start += QUERY_BLOCK_SIZE) {
    const QueryBlock block{head, start};
    ScoreMatrix scores(block, head.key, head.query, memory);
    ScoreMatrix gradients(block, head.value, head.output, memory + score_count);
    for (int64_t query = 0; query < block.count; query += FLOAT_LANE_COUNT) {
      const Floats log_sum =
          load_floats(head.log_sums + start + query, std::min(FLOAT_LANE_COUNT, block.count - query));
      Floats mean_gradient{};
      for (int64_t key = 0; key < block.key_count; ++key) {
        Floats& score = scores.get_vector(key, query);
        score = compute_exp(block.mask_scores(score * head.scale, key, query) - log_sum);
        mean_gradient += score * gradients.get_vector(key, query);
      }
      for (int64_t key = 0; key < block.key_count; ++key) {
        Floats& gradient = gradients.get_vector(key, query);
        gradient = (gradient - mean_gradient) * scores.get_vector(key, query) * head.scale;
      }
    }
    scores.sum_over_queries(head.output, value_sums, head.value_gradient);
    gradients.sum_over_queries(head.query, key_sums, head.key_gradient);
    gradients.sum_over_keys(head.key, head.query_gradient);
  }
}

constexpr FastKernels FAST_KERNELS{compute_gelu, compute_attention, compute_attention_gradients};

}  // namespace
}  // namespace livestage
