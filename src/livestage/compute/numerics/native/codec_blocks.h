// The gradient codec's kernels, written once for all forms. The including file defines KERNEL_TARGET and
// LANE_COUNT before this header, and the four lane functions after it. Every operation is IEEE-exact, and
// every reduction folds a block in halves, so LANE_COUNT does not change the bits.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstring>

#include "codec.h"

#define INLINE_KERNEL KERNEL_TARGET inline __attribute__((always_inline))
#define UNROLL _Pragma("GCC unroll 16")

namespace livestage {
namespace {

using Floats = float __attribute__((vector_size(4 * LANE_COUNT)));
using Words = uint32_t __attribute__((vector_size(4 * LANE_COUNT)));

// Lane i of the result is values[i ^ Distance].
template <int Distance>
INLINE_KERNEL Floats swap_lanes(Floats values);
// Returns addend + values * signs, where each sign is 1 or -1, so fusing the two changes no bit.
INLINE_KERNEL Floats add_signed(Floats addend, Floats values, Floats signs);
// Lane i of the result is table[indexes[i]].
INLINE_KERNEL Floats look_up_lanes(const float (&table)[8], Words indexes);
// Lane i of the result is word i % WordCount of `source`.
template <int WordCount>
INLINE_KERNEL Words load_repeated_words(const uint8_t* source);

constexpr int VECTOR_COUNT = CODEC_BLOCK_ELEMENTS / LANE_COUNT;
constexpr uint32_t SIGN_MASK = 0x80000000;

// A header has the scale's 8 exponent bits and first 5 fraction bits, and then the rotation's 3 bits.
constexpr int SCALE_SHIFT = 18;
constexpr uint32_t NON_FINITE_SCALE = 0x1FFF;
// The range of a block's largest magnitude in which nothing overflows and the scale is a normal number.
constexpr float MIN_MAGNITUDE = 0x1p-100f, MAX_MAGNITUDE = 0x1p100f;
constexpr float ROTATION_SQUARED_GAIN = CODEC_BLOCK_ELEMENTS * CODEC_BLOCK_ELEMENTS;

// The positive Lloyd-Max levels of the standard normal distribution, at index bits / 4.
constexpr float LEVELS[2][8] = {{0.4528f, 1.5104f},
                                {0.1284f, 0.3880f, 0.6568f, 0.9423f, 1.2562f, 1.6180f, 2.0690f, 2.7326f}};

template <typename T>
INLINE_KERNEL T load_value(const void* source) {
  T value;
  std::memcpy(&value, source, sizeof value);
  return value;
}

INLINE_KERNEL uint32_t get_bits(float value) { return load_value<uint32_t>(&value); }
INLINE_KERNEL float create_float(uint32_t bits) { return load_value<float>(&bits); }
INLINE_KERNEL Words clear_signs(Floats values) { return Words(values) & ~SIGN_MASK; }
INLINE_KERNEL Floats flip_signs(Floats values, Words signs) {
  return Floats(Words(values) ^ (signs & SIGN_MASK));
}

INLINE_KERNEL Words get_element_indexes(int vector) {
  static constexpr uint32_t LANE_INDEXES[] = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  return load_value<Words>(LANE_INDEXES) + vector * LANE_COUNT;
}

INLINE_KERNEL Floats compute_sum(Floats a, Floats b) { return a + b; }
INLINE_KERNEL Words compute_maximum(Words a, Words b) { return a > b ? a : b; }
INLINE_KERNEL Words compute_union(Words a, Words b) { return a | b; }

// Combines the second half of a block with the first, until `ResultCount` elements remain.
template <auto Combine, int ResultCount = 1, int Distance = CODEC_BLOCK_ELEMENTS / 2, typename Vector>
INLINE_KERNEL void fold_block(Vector* block) {
  if constexpr (Distance >= LANE_COUNT) {
    constexpr int COUNT = Distance / LANE_COUNT;
    UNROLL for (int i = 0; i < COUNT; ++i) block[i] = Combine(block[i], block[i + COUNT]);
  } else {
    block[0] = Combine(block[0], Vector(swap_lanes<Distance>(Floats(block[0]))));
  }
  if constexpr (Distance > ResultCount) fold_block<Combine, ResultCount, Distance / 2>(block);
}

// The result is NaN if any element is.
INLINE_KERNEL float find_max_magnitude(const Floats* block) {
  Words magnitudes[VECTOR_COUNT];
  UNROLL for (int i = 0; i < VECTOR_COUNT; ++i) magnitudes[i] = clear_signs(block[i]);
  fold_block<compute_maximum>(magnitudes);
  return create_float(magnitudes[0][0]);
}

template <int Distance = 1>
INLINE_KERNEL void apply_hadamard(Floats* block) {
  UNROLL for (int i = 0; i < VECTOR_COUNT; ++i) {
    const Floats own = block[i];
    if constexpr (Distance < LANE_COUNT) {
      const Floats signs = flip_signs(Floats{} + 1, get_element_indexes(0) / Distance << 31);
      block[i] = add_signed(swap_lanes<Distance>(own), own, signs);
    } else if (const int other = i ^ (Distance / LANE_COUNT); other > i) {
      block[i] = own + block[other];
      block[other] = own - block[other];
    }
  }
  if constexpr (2 * Distance < CODEC_BLOCK_ELEMENTS) apply_hadamard<2 * Distance>(block);
}

// Negates element i if bit i is set in an output of SplitMix64.
INLINE_KERNEL void apply_random_signs(Floats* block, uint64_t seed, uint64_t block_index, int rotation,
                                      int round) {
  uint64_t signs = seed + ((block_index * ROTATION_COUNT + rotation) * 2 + round + 1) * 0x9E3779B97F4A7C15;
  signs = (signs ^ signs >> 30) * 0xBF58476D1CE4E5B9;
  signs = (signs ^ signs >> 27) * 0x94D049BB133111EB;
  signs ^= signs >> 31;
  UNROLL for (int i = 0; i < VECTOR_COUNT; ++i) {
    const Words word = Words{} + static_cast<uint32_t>(signs >> (i * LANE_COUNT & 32));
    block[i] = flip_signs(block[i], word << (31 - get_element_indexes(i) % 32));
  }
}

// A code is a sign bit above a level index. Element i has field i / (2 Bits) of word i % (2 Bits).
template <int Bits>
INLINE_KERNEL Words get_code_shifts(int vector) {
  return get_element_indexes(vector) / (2 * Bits) * Bits;
}

template <int Bits>
INLINE_KERNEL Floats get_levels(Words indexes) {
  if constexpr (Bits == 8) {
    return Floats(indexes | get_bits(0x1p23f)) - (0x1p23f - 0.5f);  // Exactly indexes + 0.5.
  } else {
    return look_up_lanes(LEVELS[Bits / 4], indexes);
  }
}

// Sets the indexes of 128 equally spaced levels that cover the block, and returns the header's scale.
INLINE_KERNEL uint32_t quantize_uniformly(const Floats* block, Words* indexes) {
  using Integers = int32_t __attribute__((vector_size(4 * LANE_COUNT)));
  const float min_scale = find_max_magnitude(block) / (128 * ROTATION_SQUARED_GAIN);
  const uint32_t scale = (get_bits(min_scale) >> SCALE_SHIFT) + 1;
  const float factor = 1 / ROTATION_SQUARED_GAIN / create_float(scale << SCALE_SHIFT);
  UNROLL for (int i = 0; i < VECTOR_COUNT; ++i) {
    const Integers quotients = __builtin_convertvector(Floats(clear_signs(block[i])) * factor, Integers);
    indexes[i] = Words(quotients - (quotients >> 7));  // Rounding can give 128.
  }
  return scale;
}

// Sets the indexes of the nearest Lloyd-Max levels, and returns the header's scale. That scale makes the
// error orthogonal to the block, which removes the bias. `unit` is a power of two that keeps squares in range.
template <int Bits>
INLINE_KERNEL uint32_t quantize_lloyd_max(const Floats* block, float unit, Words* indexes) {
  Floats magnitudes[VECTOR_COUNT], squares[VECTOR_COUNT], products[VECTOR_COUNT];
  UNROLL for (int i = 0; i < VECTOR_COUNT; ++i) {
    magnitudes[i] = Floats(clear_signs(block[i])) * (1 / unit);
    squares[i] = magnitudes[i] * magnitudes[i];
  }
  fold_block<compute_sum>(squares);
  const float deviation = std::sqrt(squares[0][0] / CODEC_BLOCK_ELEMENTS);
  UNROLL for (int i = 0; i < VECTOR_COUNT; ++i) {
    indexes[i] = Words{};
    UNROLL for (int level = 1; level < 1 << (Bits - 1); ++level) {
      const float threshold = (LEVELS[Bits / 4][level - 1] + LEVELS[Bits / 4][level]) / 2 * deviation;
      indexes[i] -= Words(magnitudes[i] > threshold);
    }
    products[i] = magnitudes[i] * get_levels<Bits>(indexes[i]);
  }
  fold_block<compute_sum>(products);
  const float scale = squares[0][0] / products[0][0] * (unit / ROTATION_SQUARED_GAIN);
  return (get_bits(scale) + (1 << (SCALE_SHIFT - 1))) >> SCALE_SHIFT;
}

// `max_magnitude` is that of the block before its rotation.
template <int Bits>
INLINE_KERNEL void write_block(const Floats* block, float max_magnitude, int rotation, uint8_t* output) {
  Words codes[VECTOR_COUNT] = {};
  uint32_t scale = max_magnitude < MIN_MAGNITUDE ? 0 : NON_FINITE_SCALE;
  if (max_magnitude >= MIN_MAGNITUDE && max_magnitude < MAX_MAGNITUDE) {
    if constexpr (Bits == 8) {
      scale = quantize_uniformly(block, codes);
    } else {
      scale = quantize_lloyd_max<Bits>(block, create_float(get_bits(max_magnitude) >> 23 << 23), codes);
    }
    UNROLL for (int i = 0; i < VECTOR_COUNT; ++i) {
      codes[i] = (codes[i] | Words(block[i]) >> 31 << (Bits - 1)) << get_code_shifts<Bits>(i);
    }
    fold_block<compute_union, 2 * Bits>(codes);
  }
  const uint16_t header = scale * ROTATION_COUNT + rotation;
  std::memcpy(output, &header, sizeof header);
  std::memcpy(output + sizeof header, codes, 8 * Bits);
}

template <int Bits>
INLINE_KERNEL void read_levels(const uint8_t* words, Floats* block) {
  UNROLL for (int i = 0; i < VECTOR_COUNT; ++i) {
    const uint8_t* source = words + 4 * (i * LANE_COUNT % (2 * Bits));
    const Words codes = load_repeated_words<std::min(2 * Bits, LANE_COUNT)>(source) >> get_code_shifts<Bits>(i);
    block[i] = flip_signs(get_levels<Bits>(codes % (1 << (Bits - 1))), codes << (32 - Bits));
  }
}

// One block is a long dependency chain. Running each phase on a group of blocks lets the CPU overlap them.
constexpr int GROUP_BLOCKS = 8;
constexpr int GROUP_ELEMENTS = GROUP_BLOCKS * CODEC_BLOCK_ELEMENTS;

template <int Bits>
KERNEL_TARGET void encode_blocks(GradientRange range, const UnalignedFloat* values, int rotation,
                                 uint8_t* output) {
  for (int64_t start = 0; start < range.element_count; start += GROUP_ELEMENTS) {
    const int count = std::min<int64_t>(GROUP_BLOCKS, (range.element_count - start) / CODEC_BLOCK_ELEMENTS);
    const int64_t first_block = (range.offset + start) / CODEC_BLOCK_ELEMENTS;
    Floats blocks[GROUP_BLOCKS][VECTOR_COUNT];
    float max_magnitudes[GROUP_BLOCKS];
    for (int b = 0; b < count; ++b) {
      UNROLL for (int i = 0; i < VECTOR_COUNT; ++i, values += LANE_COUNT) {
        __builtin_prefetch(values + 2 * GROUP_ELEMENTS);
        blocks[b][i] = load_value<Floats>(values);
      }
      max_magnitudes[b] = find_max_magnitude(blocks[b]);
    }
    // After a single round, a block with a few large elements is far from normal, and its encoding is biased.
    for (int round = 0; round < 2; ++round) {
      for (int b = 0; b < count; ++b) {
        apply_random_signs(blocks[b], range.seed, first_block + b, rotation, round);
        apply_hadamard(blocks[b]);
      }
    }
    for (int b = 0; b < count; ++b, output += get_encoded_size(Bits, 1)) {
      write_block<Bits>(blocks[b], max_magnitudes[b], rotation, output);
    }
  }
}

template <int Bits>
KERNEL_TARGET void decode_blocks(GradientRange range, const uint8_t* payload, bool accumulates,
                                 UnalignedFloat* output) {
  for (int64_t start = 0; start < range.element_count; start += GROUP_ELEMENTS) {
    const int count = std::min<int64_t>(GROUP_BLOCKS, (range.element_count - start) / CODEC_BLOCK_ELEMENTS);
    const int64_t first_block = (range.offset + start) / CODEC_BLOCK_ELEMENTS;
    Floats blocks[GROUP_BLOCKS][VECTOR_COUNT];
    uint32_t headers[GROUP_BLOCKS];
    for (int b = 0; b < count; ++b, payload += get_encoded_size(Bits, 1)) {
      headers[b] = load_value<uint16_t>(payload);
      read_levels<Bits>(payload + sizeof(uint16_t), blocks[b]);
      apply_hadamard(blocks[b]);
      apply_random_signs(blocks[b], range.seed, first_block + b, headers[b] % ROTATION_COUNT, 1);
    }
    for (int b = 0; b < count; ++b) {
      apply_hadamard(blocks[b]);
      apply_random_signs(blocks[b], range.seed, first_block + b, headers[b] % ROTATION_COUNT, 0);
      const float scale = create_float(headers[b] / ROTATION_COUNT << SCALE_SHIFT);
      UNROLL for (int i = 0; i < VECTOR_COUNT; ++i, output += LANE_COUNT) {
        const Floats values = blocks[b][i] * scale + (accumulates ? load_value<Floats>(output) : Floats{});
        std::memcpy(output, &values, sizeof values);
      }
    }
  }
}

CodecKernels get_codec_kernels(int bits) {
  if (bits == 8) return {encode_blocks<8>, decode_blocks<8>};
  if (bits == 4) return {encode_blocks<4>, decode_blocks<4>};
  return {encode_blocks<2>, decode_blocks<2>};
}

}  // namespace
}  // namespace livestage
