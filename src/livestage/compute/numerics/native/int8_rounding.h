// The elementwise loops of int8 quantization, written once for all forms. The including file defines
// KERNEL_TARGET. Every operation is IEEE-exact or an integer one, so vectorization keeps the bits.
#pragma once

#include <cstring>

#include "fast_kernels.h"
#include "int8_kernels.h"

namespace livestage {
namespace {

// Adding 1.5 * 2^23 rounds to the nearest integer, with ties to even, and leaves it in the low bits.
constexpr float ROUNDING_ADDEND = 0x1.8p23f;

KERNEL_TARGET inline uint32_t get_bits(float value) {
  uint32_t bits;
  std::memcpy(&bits, &value, sizeof(bits));
  return bits;
}

KERNEL_TARGET inline uint32_t include_magnitude(uint32_t max_magnitude, float value) {
  const uint32_t magnitude = get_bits(value) & 0x7FFFFFFF;
  return magnitude > max_magnitude ? magnitude : max_magnitude;
}

KERNEL_TARGET uint32_t find_max_magnitude(const float* values, int64_t count) {
  uint32_t magnitude = 0;
  for (int64_t i = 0; i < count; ++i) magnitude = include_magnitude(magnitude, values[i]);
  return magnitude;
}

KERNEL_TARGET uint32_t round_row(const float* values, int64_t count, float factor, int offset,
                                 uint8_t* __restrict target) {
  const float addend = ROUNDING_ADDEND + offset;
  uint32_t sum = 0;
  for (int64_t i = 0; i < count; ++i) {
    const uint32_t bits = get_bits(values[i] * factor + addend);
    target[i] = bits;
    sum += bits;
  }
  return sum - count * get_bits(addend);
}

KERNEL_TARGET void scan_columns(const float* values, int64_t count, uint32_t* __restrict magnitudes,
                                float* __restrict sums) {
  for (int64_t i = 0; i < count; ++i) {
    magnitudes[i] = include_magnitude(magnitudes[i], values[i]);
    sums[i] += values[i];
  }
}

// A pseudorandom function of `value`, uniform between -0.5 and 0.5. Its margin keeps 127 from rounding to
// 128.
KERNEL_TARGET inline float compute_dither(float value) {
  return (static_cast<int32_t>(get_bits(value) * 0x9E3779B1u >> 20) - 2047.5f) * 0x1p-12f;
}

KERNEL_TARGET void round_columns(const float* values, int64_t count, const float* factors, int offset,
                                 bool is_dithered, uint8_t* __restrict target, uint32_t* __restrict sums) {
  const float addend = ROUNDING_ADDEND + offset;
  for (int64_t i = 0; i < count; ++i) {
    const uint32_t bits =
        get_bits(values[i] * factors[i] + (is_dithered ? compute_dither(values[i]) : 0) + addend);
    target[i] = bits;
    sums[i] += bits - get_bits(addend);
  }
}

Int8Kernels create_int8_kernels(void (*multiply_tile)(const Int8Tile&), int64_t a_cache_bytes = 0) {
  return {FAST_KERNELS, multiply_tile, a_cache_bytes, find_max_magnitude,
          round_row,    scan_columns,  round_columns};
}

}  // namespace
}  // namespace livestage
