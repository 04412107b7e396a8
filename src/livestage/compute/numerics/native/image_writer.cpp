// The hash is XXH3-128 with the default secret, for inputs of whole blocks. The library's function would have
// to read the chunk back from memory. The constants are those of the xxHash specification.
#include "image_writer.h"

// GCC 12 warns about the undefined vectors in its own intrinsics.
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#include <immintrin.h>

#include <cstring>

#include "blocking.h"
#include "matmul.h"

namespace livestage {
namespace {

constexpr uint64_t PRIME32_1 = 0x9E3779B1, PRIME64_1 = 0x9E3779B185EBCA87, PRIME64_2 = 0xC2B2AE3D27D4EB4F;
constexpr std::array<uint64_t, 8> INITIAL_ACCUMULATORS = {0xC2B2AE3D,         PRIME64_1,          PRIME64_2,
                                                          0x165667B19E3779F9, 0x85EBCA77C2B2AE63, 0x85EBCA77,
                                                          0x27D4EB2F165667C5, PRIME32_1};
constexpr uint8_t SECRET[192] = {
    0xb8, 0xfe, 0x6c, 0x39, 0x23, 0xa4, 0x4b, 0xbe, 0x7c, 0x01, 0x81, 0x2c, 0xf7, 0x21, 0xad, 0x1c,
    0xde, 0xd4, 0x6d, 0xe9, 0x83, 0x90, 0x97, 0xdb, 0x72, 0x40, 0xa4, 0xa4, 0xb7, 0xb3, 0x67, 0x1f,
    0xcb, 0x79, 0xe6, 0x4e, 0xcc, 0xc0, 0xe5, 0x78, 0x82, 0x5a, 0xd0, 0x7d, 0xcc, 0xff, 0x72, 0x21,
    0xb8, 0x08, 0x46, 0x74, 0xf7, 0x43, 0x24, 0x8e, 0xe0, 0x35, 0x90, 0xe6, 0x81, 0x3a, 0x26, 0x4c,
    0x3c, 0x28, 0x52, 0xbb, 0x91, 0xc3, 0x00, 0xcb, 0x88, 0xd0, 0x65, 0x8b, 0x1b, 0x53, 0x2e, 0xa3,
    0x71, 0x64, 0x48, 0x97, 0xa2, 0x0d, 0xf9, 0x4e, 0x38, 0x19, 0xef, 0x46, 0xa9, 0xde, 0xac, 0xd8,
    0xa8, 0xfa, 0x76, 0x3f, 0xe3, 0x9c, 0x34, 0x3f, 0xf9, 0xdc, 0xbb, 0xc7, 0xc7, 0x0b, 0x4f, 0x1d,
    0x8a, 0x51, 0xe0, 0x4b, 0xcd, 0xb4, 0x59, 0x31, 0xc8, 0x9f, 0x7e, 0xc9, 0xd9, 0x78, 0x73, 0x64,
    0xea, 0xc5, 0xac, 0x83, 0x34, 0xd3, 0xeb, 0xc3, 0xc5, 0x81, 0xa0, 0xff, 0xfa, 0x13, 0x63, 0xeb,
    0x17, 0x0d, 0xdd, 0x51, 0xb7, 0xf0, 0xda, 0x49, 0xd3, 0x16, 0x55, 0x26, 0x29, 0xd4, 0x68, 0x9e,
    0x2b, 0x16, 0xbe, 0x58, 0x7d, 0x47, 0xa1, 0xfc, 0x8f, 0xf8, 0xb8, 0xd1, 0x7a, 0xd0, 0x31, 0xce,
    0x45, 0xcb, 0x3a, 0x8f, 0x95, 0x16, 0x04, 0x28, 0xaf, 0xd7, 0xfb, 0xca, 0xbb, 0x4b, 0x40, 0x7e,
};
constexpr const uint8_t* SCRAMBLE_KEY = std::end(SECRET) - CACHE_LINE_BYTES;
constexpr const uint8_t *LAST_LINE_KEY = SCRAMBLE_KEY - 7, *LOW_KEY = SECRET + 11,
                        *HIGH_KEY = SCRAMBLE_KEY - 11;
constexpr uint64_t BLOCK_LINES = HASH_BLOCK_BYTES / CACHE_LINE_BYTES;

// Consecutive cache lines of one chunk. XXH3 calls them stripes.
struct Lines {
  const uint8_t* source;
  uint8_t* target;  // If null, the lines are only hashed.
  uint64_t start, stop, chunk_line_count;
  uint64_t* accumulators;
};

// A streaming store does not read the line from memory first.
#define DEFINE_STORE_LINES(name, instruction_set, prefix, bits)                                        \
  __attribute__((target(instruction_set))) void name(const Lines lines) {                              \
    using Vector = __m##bits##i;                                                                       \
    constexpr int VECTOR_COUNT = CACHE_LINE_BYTES / sizeof(Vector);                                    \
    const Vector* source = reinterpret_cast<const Vector*>(lines.source);                              \
    Vector *target = reinterpret_cast<Vector*>(lines.target), sums[VECTOR_COUNT];                      \
    std::memcpy(sums, lines.accumulators, sizeof sums);                                                \
    for (uint64_t line = lines.start; line < lines.stop; ++line) {                                     \
      const bool is_last = line + 1 == lines.chunk_line_count;                                         \
      const uint8_t* key = is_last ? LAST_LINE_KEY : SECRET + line % BLOCK_LINES * sizeof(uint64_t);   \
      _Pragma("GCC unroll 4") for (int i = 0; i < VECTOR_COUNT; ++i) {                                 \
        const Vector data = *source++;                                                                 \
        if (lines.target != nullptr) prefix##_stream_si##bits(target++, data);                         \
        const Vector keyed = data ^ prefix##_loadu_si##bits(reinterpret_cast<const Vector*>(key) + i); \
        const Vector product = prefix##_mul_epu32(keyed, prefix##_srli_epi64(keyed, 32));              \
        const Vector term = prefix##_add_epi64(product, prefix##_shuffle_epi32(data, _MM_PERM_BADC));  \
        Vector sum = prefix##_add_epi64(sums[i], term);                                                \
        if ((line + 1) % BLOCK_LINES == 0 && !is_last) {                                               \
          sum ^= prefix##_srli_epi64(sum, 47);                                                         \
          sum ^= prefix##_loadu_si##bits(reinterpret_cast<const Vector*>(SCRAMBLE_KEY) + i);           \
          const Vector prime = prefix##_set1_epi32(static_cast<int32_t>(PRIME32_1));                   \
          const Vector high = prefix##_mul_epu32(prefix##_srli_epi64(sum, 32), prime);                 \
          sum = prefix##_add_epi64(prefix##_mul_epu32(sum, prime), prefix##_slli_epi64(high, 32));     \
        }                                                                                              \
        sums[i] = sum;                                                                                 \
      }                                                                                                \
    }                                                                                                  \
    std::memcpy(lines.accumulators, sums, sizeof sums);                                                \
  }

DEFINE_STORE_LINES(store_avx512_lines, "avx512f", _mm512, 512)
DEFINE_STORE_LINES(store_avx2_lines, "avx2", _mm256, 256)
DEFINE_STORE_LINES(store_portable_lines, "sse2", _mm, 128)

uint64_t merge_accumulators(const uint64_t* accumulators, const uint8_t* key, uint64_t sum) {
  uint64_t keys[8];
  std::memcpy(keys, key, sizeof keys);
  for (int i = 0; i < 8; i += 2) {
    const auto product = __uint128_t(accumulators[i] ^ keys[i]) * (accumulators[i + 1] ^ keys[i + 1]);
    sum += uint64_t(product) ^ uint64_t(product >> 64);
  }
  sum = (sum ^ sum >> 37) * 0x165667919E3779F9;
  return sum ^ sum >> 32;
}

Digest finish_digest(const uint64_t* accumulators, uint64_t size) {
  const uint64_t halves[] = {
      __builtin_bswap64(merge_accumulators(accumulators, HIGH_KEY, ~(size * PRIME64_2))),
      __builtin_bswap64(merge_accumulators(accumulators, LOW_KEY, size * PRIME64_1))};
  Digest digest;
  std::memcpy(digest.data(), halves, sizeof halves);
  return digest;
}

}  // namespace

// `start` and `stop` are offsets in the chunk.
void ImageWriter::hash_lines(const uint8_t* source, uint8_t* target, uint64_t start, uint64_t stop) {
  const int lane_count = get_selected_form().float32.lane_count;
  const auto store_lines =
      lane_count == 16 ? store_avx512_lines : (lane_count == 8 ? store_avx2_lines : store_portable_lines);
  if (start == 0) accumulators_ = INITIAL_ACCUMULATORS;
  store_lines({source, target, start / CACHE_LINE_BYTES, stop / CACHE_LINE_BYTES,
               uint64_t(image_.chunk_size) / CACHE_LINE_BYTES, accumulators_.data()});
}

void ImageWriter::write_lines(const void* source, int64_t offset, int64_t size) {
  const uint8_t* bytes = static_cast<const uint8_t*>(source);
  while (size > 0) {
    const int64_t start = offset % image_.chunk_size, count = std::min(size, image_.chunk_size - start);
    if (start == 0 || offset != run_stop_) finish_run(), run_start_ = offset;
    hash_lines(bytes, image_.data + offset, start, start + count);
    bytes += count, offset += count, size -= count, run_stop_ = offset;
  }
}

void ImageWriter::finish_run() {
  const int64_t chunk_size = image_.chunk_size, chunk = run_start_ / chunk_size,
                size = run_stop_ - run_start_;
  if (size == 0) return;
  _mm_sfence();
  if (__atomic_add_fetch(&image_.written_sizes[chunk], size, __ATOMIC_ACQ_REL) != chunk_size) return;
  if (size < chunk_size) hash_lines(image_.data + chunk * chunk_size, nullptr, 0, chunk_size);
  image_.digests[chunk] = finish_digest(accumulators_.data(), chunk_size);
}

}  // namespace livestage
