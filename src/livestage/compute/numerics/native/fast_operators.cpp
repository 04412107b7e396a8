// Threading around the kernels of GELU and attention, and the masks of dropout.
#include "fast_operators.h"

#include "blocking.h"
#include "matmul.h"
#include "thread_pool.h"

namespace livestage {
namespace {

constexpr int64_t MIN_ELEMENTS_PER_TASK = 1 << 14, MIN_QUERY_ELEMENTS_PER_TASK = 1 << 12;
constexpr int64_t PREFETCH_HEAD_DISTANCE = 2, MAX_PREFETCHED_TOKEN_COUNT = 64;

// Also prefetches a later head, because a head has more rows than hardware prefetchers have streams.
HeadMatrix select_head(const Attention& attention, const HeadArray& array, int64_t index) {
  if (array.data == nullptr) return {};
  const int64_t row = index / attention.head_count, head = index % attention.head_count;
  float* data = array.data + row * array.row_stride + head / array.group_size * array.head_stride;
  const int64_t distance = std::min(PREFETCH_HEAD_DISTANCE, attention.head_count - 1 - head);
  for (int64_t token = 0; token < std::min(attention.length, MAX_PREFETCHED_TOKEN_COUNT); ++token)
    __builtin_prefetch(data + distance * array.head_stride + token * array.token_stride);
  return {data, array.token_stride};
}

// The finalizer of MurmurHash3.
inline uint32_t mix_bits(uint32_t x) {
  x = (x ^ x >> 16) * 0x85EBCA6B;
  x = (x ^ x >> 13) * 0xC2B2AE35;
  return x ^ x >> 16;
}

__attribute__((target("avx2"))) void draw_mask_range(uint64_t seed, uint32_t threshold, int64_t start,
                                                     int64_t stop, float* results) {
  for (int64_t i = start; i < stop; ++i)
    results[i] = mix_bits(mix_bits(uint32_t(i) + uint32_t(seed)) ^ uint32_t(seed >> 32)) >> 1 < threshold;
}

}  // namespace

void draw_mask(uint64_t seed, double probability, int64_t count, float* results) {
  run_ranges(count, MIN_ELEMENTS_PER_TASK, [&](int64_t start, int64_t stop) {
    draw_mask_range(seed, probability * 0x1p31, start, stop, results);
  });
}

void run_gelu(const float* inputs, const float* gradients, int64_t count, float* results) {
  run_ranges(count, MIN_ELEMENTS_PER_TASK, [&](int64_t start, int64_t stop) {
    get_selected_form().int8.fast.compute_gelu(inputs + start, gradients ? gradients + start : nullptr,
                                               stop - start, results + start);
  });
}

TaskList plan_attention(const Attention& a) {
  const FastKernels& kernels = get_selected_form().int8.fast;
  const bool is_backward = a.arrays[FORWARD_ARRAY_COUNT].data != nullptr;
  const auto kernel = is_backward ? kernels.compute_attention_gradients : kernels.compute_attention;
  const int64_t size = divide_up(MIN_QUERY_ELEMENTS_PER_TASK, a.length * a.width);
  return divide_range(a.row_count * a.head_count, size, [=](int64_t start, int64_t stop) {
    for (int64_t index = start; index < stop; ++index) {
      HeadMatrix m[BACKWARD_ARRAY_COUNT];
      for (int i = 0; i < BACKWARD_ARRAY_COUNT; ++i) m[i] = select_head(a, a.arrays[i], index);
      kernel({a.length, a.width, a.scale, a.is_causal, a.log_sums + index * a.length, m[0], m[1], m[2], m[3],
              m[4], m[5], m[6]});
    }
  });
}

}  // namespace livestage
