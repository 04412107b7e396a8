// Adam as one pass over memory. Each block is decoded, updated, hashed and quantized while it is in the
// cache.
#pragma once

#include <optional>

#include "codec.h"
#include "image_writer.h"
#include "int8_packing.h"
#include "kernels.h"

namespace livestage {

// With `update_delay`, the update also writes the weights that later passes read. Those of a packed parameter
// are the results of `quantize_weight_rows`, and the others are float32.
struct Prediction {
  AdamUpdate adam;            // The coefficients of a second step with the same gradient.
  const uint8_t* previous;    // The parent's prediction, aligned to a cache line and padded to one with zeros.
  int64_t target_offsets[3];  // Of the copy of `previous`, of the new prediction, and of its scales.
};

// Elements `start` to `stop` of one parameter. The other fields describe the whole parameter.
struct ParameterUpdate {
  // `start` is a multiple of `unit_size`, and so is `stop`, unless it is the parameter's end. A unit consists
  // of whole codec blocks and whole panels of `packed`.
  int64_t start, stop, unit_size;
  AdamUpdate adam;            // Without the gradients and the targets.
  int64_t target_offsets[3];  // Of the weights and both moments. Zeros pad each to a cache line.
  GradientRange encoding;
  const uint8_t* gradient;  // If null, the state is copied. It may be the target's weights.
  std::optional<PackedWeight> packed;  // Gets the prediction if there is one, and else the new weights.
  std::optional<Prediction> prediction;
};

void update_parameters(const std::vector<ParameterUpdate>& updates, const TargetImage& target);

}  // namespace livestage
