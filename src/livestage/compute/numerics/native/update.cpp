#include "update.h"

#include "matmul.h"
#include "thread_pool.h"

namespace livestage {
namespace {

constexpr int64_t BLOCK_ELEMENTS = 512;
constexpr int64_t LINE_ELEMENTS = CACHE_LINE_BYTES / sizeof(float);
// A chunk that two tasks share is read back from memory.
constexpr int64_t MIN_CHUNKS_PER_TASK = 4;

thread_local ScratchBuffer weight_buffer, integer_buffer;

struct Writers {
  ImageWriter state[3], predictions[2];
};

// Leaves in `weights` the prediction if there is one, and else the new weights.
void update_block(const ParameterUpdate& update, int64_t start, int64_t count, float* weights,
                  Writers& writers) {
  alignas(CACHE_LINE_BYTES) float gradients[BLOCK_ELEMENTS], averages[BLOCK_ELEMENTS],
      squares[BLOCK_ELEMENTS];
  AdamUpdate u = update.adam;
  u.element_count = count, u.weights += start, u.averages += start, u.squares += start;
  u.gradients = gradients, u.new_weights = weights, u.new_averages = averages, u.new_squares = squares;
  if (const GradientRange& encoding = update.encoding; update.gradient != nullptr) {
    const uint8_t* encoded = update.gradient + get_encoded_size(encoding.bits, start);
    if (encoding.bits == 32) {
      u.gradients = reinterpret_cast<const float*>(encoded);
    } else {
      decode_gradient({encoding.bits, encoding.seed, encoding.offset + start, count}, encoded, gradients);
    }
    get_selected_form().update_adam(u);
  } else {
    std::copy_n(u.weights, count, weights);
    std::copy_n(u.averages, count, averages);
    std::copy_n(u.squares, count, squares);
  }
  float* const results[] = {weights, averages, squares};
  const int64_t padded_count = round_up(count, LINE_ELEMENTS);
  for (int i = 0; i < 3; ++i) {
    std::fill(results[i] + count, results[i] + padded_count, 0.0f);
    const int64_t offset = update.target_offsets[i] + start * sizeof(float);
    writers.state[i].write_lines(results[i], offset, padded_count * sizeof(float));
  }
  if (update.prediction && update.gradient != nullptr) {
    AdamUpdate second = update.prediction->adam;
    second.element_count = count, second.gradients = u.gradients;
    second.weights = second.new_weights = weights;
    second.averages = second.new_averages = averages;
    second.squares = second.new_squares = squares;
    get_selected_form().update_adam(second);
  }
}

// Writes both predictions of the elements from `start` on. `weights` has the new one, padded with zeros.
void write_predictions(const ParameterUpdate& update, int64_t start, int64_t count, const float* weights,
                       Writers& writers, uint8_t* image) {
  const Prediction& prediction = *update.prediction;
  const int64_t element_size = update.packed ? 1 : sizeof(float), offset = start * element_size;
  const int64_t size = round_up(count * element_size, CACHE_LINE_BYTES);
  const void* values = weights;
  if (update.packed) {
    const int64_t depth = update.packed->matrix.depth, first_row = start / depth, row_count = count / depth;
    uint8_t* integers = integer_buffer.reserve<uint8_t>(size);
    float* scales = reinterpret_cast<float*>(image + prediction.target_offsets[2]) + first_row;
    quantize_weight_rows(weights, row_count, depth, integers, scales);
    std::fill(integers + count, integers + size, 0);
    for (int64_t row = 0; row < row_count; row += PANEL_ROWS) {
      pack_quantized_panel(integers + row * depth, scales + row, (first_row + row) / PANEL_ROWS,
                           *update.packed);
    }
    values = integers;
  }
  writers.predictions[0].write_lines(prediction.previous + offset, prediction.target_offsets[0] + offset, size);
  writers.predictions[1].write_lines(values, prediction.target_offsets[1] + offset, size);
}

void update_unit(const ParameterUpdate& update, int64_t start, Writers& writers, uint8_t* image) {
  const int64_t count = std::min(update.unit_size, update.stop - start);
  float* weights = weight_buffer.reserve<float>(update.unit_size);
  for (int64_t index = 0; index < count; index += BLOCK_ELEMENTS) {
    update_block(update, start + index, std::min(BLOCK_ELEMENTS, count - index), weights + index, writers);
  }
  if (update.prediction) return write_predictions(update, start, count, weights, writers, image);
  if (!update.packed) return;
  const int64_t panel_size = PANEL_ROWS * update.packed->matrix.depth;
  for (int64_t index = 0; index < count; index += panel_size) {
    pack_weight_panel(weights + index, (start + index) / panel_size, *update.packed);
  }
}

}  // namespace

void update_parameters(const std::vector<ParameterUpdate>& updates, const TargetImage& target) {
  int64_t total_count = 0;
  for (const ParameterUpdate& update : updates) total_count += update.stop - update.start;
  // A task updates the units that begin in its range of the concatenated updates.
  const auto update_range = [&](int64_t start, int64_t stop) {
    Writers writers{{target, target, target}, {target, target}};
    for (const ParameterUpdate& update : updates) {
      const int64_t count = update.stop - update.start;
      int64_t index = round_up(std::max<int64_t>(start, 0), update.unit_size);
      for (; index < std::min(stop, count); index += update.unit_size) {
        update_unit(update, update.start + index, writers, target.data);
      }
      start -= count, stop -= count;
    }
  };
  run_ranges(total_count, MIN_CHUNKS_PER_TASK * target.chunk_size / sizeof(float), update_range);
}

}  // namespace livestage
