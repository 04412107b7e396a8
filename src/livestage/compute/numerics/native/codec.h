// The gradient codec, which step/gradient_codec.py defines. Forms and threads do not change its bits.
#pragma once

#include <cstdint>
#include <vector>

namespace livestage {

constexpr int CODEC_BLOCK_ELEMENTS = 64;

using UnalignedFloat __attribute__((aligned(1), may_alias)) = float;

// Consecutive elements of one gradient. `offset` is a multiple of CODEC_BLOCK_ELEMENTS.
struct GradientRange {
  int bits;
  uint64_t seed;
  int64_t offset, element_count;
};

constexpr int64_t get_encoded_size(int bits, int64_t element_count) {
  if (bits == 32) return 4 * element_count;
  const int64_t block_count = (element_count + CODEC_BLOCK_ELEMENTS - 1) / CODEC_BLOCK_ELEMENTS;
  return block_count * (sizeof(uint16_t) + CODEC_BLOCK_ELEMENTS * bits / 8);
}

void encode_gradient(const GradientRange& range, const UnalignedFloat* values, int shard, uint8_t* output);
// These two use only the calling thread, which must be in IEEE mode.
void encode_gradient_part(const GradientRange& range, const UnalignedFloat* values, int shard,
                          uint8_t* output);
void decode_gradient(const GradientRange& range, const uint8_t* payload, UnalignedFloat* output);
// Encodes the sum of `pieces`, and returns the squared norm of what `output` decodes to.
double add_gradients(const GradientRange& range, const std::vector<const uint8_t*>& pieces, uint8_t* output);

// The kernels of one form for 8, 4 or 2 bits. Their ranges have only whole blocks.
struct CodecKernels {
  void (*encode)(GradientRange range, const UnalignedFloat* values, int rotation, uint8_t* output);
  void (*decode)(GradientRange range, const uint8_t* payload, bool accumulates, UnalignedFloat* output);
};

CodecKernels get_avx512_codec(int bits);
CodecKernels get_avx2_codec(int bits);
CodecKernels get_portable_codec(int bits);

// Sums use rotation 0 and shards the others, so that their quantization errors are independent.
constexpr int ROTATION_COUNT = 8;

}  // namespace livestage
