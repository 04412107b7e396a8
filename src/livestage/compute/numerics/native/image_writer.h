// Writes to a state image past the caches, and hashes the chunks on the way.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

namespace livestage {

// XXH3-128 in its canonical byte order, as `compute_digest` returns it.
using Digest = std::array<char, 16>;

constexpr int64_t HASH_BLOCK_BYTES = 1024;

struct TargetImage {
  uint8_t* data;       // Aligned to a cache line.
  int64_t chunk_size;  // A multiple of HASH_BLOCK_BYTES.
  std::vector<std::optional<Digest>> digests;
};

// A chunk gets its digest if one writer writes all of it in order.
class ImageWriter {
 public:
  ImageWriter(TargetImage& image) : image_(image) {}
  ~ImageWriter();

  // `source` is aligned to a cache line. `offset` and `size` are multiples of one.
  void write_lines(const void* source, int64_t offset, int64_t size);

 private:
  TargetImage& image_;
  int64_t hashed_offset_ = -1;  // The accumulators cover the current chunk up to here.
  std::array<uint64_t, 8> accumulators_{};
};

}  // namespace livestage
