// Adam from one state image to the next, written once for all forms. The including file defines
// KERNEL_TARGET. Elements are independent and every operation is IEEE-exact, so vectorization keeps the bits.
#pragma once

#include <cmath>

#include "kernels.h"

namespace livestage {
namespace {

KERNEL_TARGET inline float canonicalize_nan(float value) { return value == value ? value : NAN; }

template <bool HasPenalty, bool StartsFromAverage>
KERNEL_TARGET inline __attribute__((always_inline)) void update_elements(const AdamUpdate& u, int64_t start,
                                                                         int64_t count) {
  const float fraction = StartsFromAverage ? u.average_fraction : u.average_fraction - 1;
  _Pragma("GCC ivdep") for (int64_t offset = 0; offset < count; ++offset) {
    const int64_t i = start + offset;
    const float weight = u.weights[i], old_average = u.averages[i];
    float gradient = u.gradients[i] / u.gradient_divisor;
    if (HasPenalty) gradient = std::fma(weight, u.penalty, gradient);
    const float average =
        std::fma(fraction, gradient - old_average, StartsFromAverage ? old_average : gradient);
    const float square = std::fma(u.square_fraction * gradient, gradient, u.squares[i] * u.square_decay);
    const float denominator = std::sqrt(square) / u.root_correction + u.epsilon;
    u.new_weights[i] = canonicalize_nan(weight * u.weight_factor - u.step_size * average / denominator);
    u.new_averages[i] = canonicalize_nan(average);
    u.new_squares[i] = canonicalize_nan(square);
  }
}

template <bool HasPenalty, bool StartsFromAverage>
KERNEL_TARGET void run_adam_loop(const AdamUpdate u) {
  constexpr int64_t LINE_ELEMENTS = 16, PREFETCH_DISTANCE = 512;
  const float* const arrays[] = {u.gradients, u.weights, u.averages, u.squares};
  int64_t start = 0;
  // The prefetches reach beyond the arrays, where the next call continues.
  for (; start + LINE_ELEMENTS <= u.element_count; start += LINE_ELEMENTS) {
    for (const float* array : arrays) __builtin_prefetch(array + start + PREFETCH_DISTANCE);
    update_elements<HasPenalty, StartsFromAverage>(u, start, LINE_ELEMENTS);
  }
  update_elements<HasPenalty, StartsFromAverage>(u, start, u.element_count - start);
}

void update_adam(const AdamUpdate& u) {
  // Like `torch.lerp`, the interpolation starts from the nearer end.
  if (u.average_fraction < 0.5f) {
    u.penalty != 0 ? run_adam_loop<true, true>(u) : run_adam_loop<false, true>(u);
  } else {
    u.penalty != 0 ? run_adam_loop<true, false>(u) : run_adam_loop<false, false>(u);
  }
}

}  // namespace
}  // namespace livestage
