// Splits the gradient codec's work into tasks, pads the last block, and implements the 32-bit encoding.
#include "codec.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>

#include "matmul.h"
#include "thread_pool.h"

namespace livestage {
namespace {

// Both sizes fix the order in which the squared norm is summed, so they are part of a step's result.
constexpr int64_t TASK_ELEMENTS = 1 << 16;
constexpr int64_t CHUNK_ELEMENTS = 1 << 12;  // A chunk's sum stays in the L1 cache.

CodecKernels get_selected_codec(int bits) {
  const int lane_count = get_selected_form().float32.lane_count;
  return (lane_count == 16 ? get_avx512_codec : lane_count == 8 ? get_avx2_codec : get_portable_codec)(bits);
}

GradientRange slice_range(const GradientRange& range, int64_t start, int64_t max_count) {
  return {range.bits, range.seed, range.offset + start, std::min(max_count, range.element_count - start)};
}

int count_tasks(const GradientRange& range) {
  return (range.element_count + TASK_ELEMENTS - 1) / TASK_ELEMENTS;
}

void encode_range(const GradientRange range, const UnalignedFloat* values, int rotation, uint8_t* output) {
  if (range.bits == 32) {
    UnalignedFloat* target = reinterpret_cast<UnalignedFloat*>(output);
    for (int64_t i = 0; i < range.element_count; ++i) target[i] = values[i] == values[i] ? values[i] : NAN;
    return;
  }
  const auto encode = get_selected_codec(range.bits).encode;
  const int64_t tail_count = range.element_count % CODEC_BLOCK_ELEMENTS;
  const int64_t tail_start = range.element_count - tail_count;
  encode(slice_range(range, 0, tail_start), values, rotation, output);
  if (tail_count == 0) return;
  float block[CODEC_BLOCK_ELEMENTS] = {};
  std::memcpy(block, values + tail_start, tail_count * sizeof(float));
  encode({range.bits, range.seed, range.offset + tail_start, CODEC_BLOCK_ELEMENTS}, block, rotation,
         output + get_encoded_size(range.bits, tail_start));
}

void decode_range(const GradientRange range, const uint8_t* payload, bool accumulates,
                  UnalignedFloat* output) {
  if (range.bits == 32) {
    const UnalignedFloat* source = reinterpret_cast<const UnalignedFloat*>(payload);
    for (int64_t i = 0; i < range.element_count; ++i) {
      output[i] = accumulates ? output[i] + source[i] : source[i];
    }
    return;
  }
  const auto decode = get_selected_codec(range.bits).decode;
  const int64_t tail_count = range.element_count % CODEC_BLOCK_ELEMENTS;
  const int64_t tail_start = range.element_count - tail_count;
  decode(slice_range(range, 0, tail_start), payload, accumulates, output);
  if (tail_count == 0) return;
  float block[CODEC_BLOCK_ELEMENTS] = {};
  std::memcpy(block, output + tail_start, tail_count * sizeof(float));
  decode({range.bits, range.seed, range.offset + tail_start, CODEC_BLOCK_ELEMENTS},
         payload + get_encoded_size(range.bits, tail_start), accumulates, block);
  std::memcpy(output + tail_start, block, tail_count * sizeof(float));
}

}  // namespace

void encode_gradient_part(const GradientRange& range, const UnalignedFloat* values, int shard,
                          uint8_t* output) {
  encode_range(range, values, 1 + shard % (ROTATION_COUNT - 1), output);
}

void encode_gradient(const GradientRange& range, const UnalignedFloat* values, int shard, uint8_t* output) {
  run_tasks(count_tasks(range), [&](int task) {
    const IeeeModeGuard guard;
    const int64_t start = task * TASK_ELEMENTS;
    encode_gradient_part(slice_range(range, start, TASK_ELEMENTS), values + start, shard,
                         output + get_encoded_size(range.bits, start));
  });
}

void decode_gradient(const GradientRange& range, const uint8_t* payload, UnalignedFloat* output) {
  decode_range(range, payload, false, output);
}

double add_gradients(const GradientRange& range, const std::vector<const uint8_t*>& pieces, uint8_t* output) {
  std::vector<double> squared_norms(count_tasks(range));
  run_tasks(count_tasks(range), [&](int task) {
    const IeeeModeGuard guard;
    const int64_t end = std::min(range.element_count, (task + 1) * TASK_ELEMENTS);
    for (int64_t start = task * TASK_ELEMENTS; start < end; start += CHUNK_ELEMENTS) {
      const GradientRange chunk = slice_range(range, start, CHUNK_ELEMENTS);
      const int64_t byte_offset = get_encoded_size(range.bits, start);
      alignas(64) float sum[CHUNK_ELEMENTS] = {};
      for (const uint8_t* piece : pieces) decode_range(chunk, piece + byte_offset, true, sum);
      encode_range(chunk, sum, 0, output + byte_offset);
      decode_range(chunk, output + byte_offset, false, sum);
      squared_norms[task] += compute_squared_norm(sum, chunk.element_count);
    }
  });
  const double total = std::accumulate(squared_norms.begin(), squared_norms.end(), 0.0);
  return std::isnan(total) ? NAN : total;
}

}  // namespace livestage
