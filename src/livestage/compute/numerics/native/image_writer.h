// Writes to a state image past the caches, and hashes the chunks on the way.
#pragma once

#include <array>
#include <cstdint>

namespace livestage {

// XXH3-128 in its canonical byte order, as `compute_digest` returns it.
using Digest = std::array<char, 16>;

constexpr int64_t HASH_BLOCK_BYTES = 1024;

struct TargetImage {
  uint8_t* data;           // Aligned to a cache line.
  int64_t chunk_size;      // A multiple of HASH_BLOCK_BYTES.
  int64_t* written_sizes;  // By chunk. Each byte is written once, and a complete chunk has its digest.
  Digest* digests;
};

// A chunk that is not written in order by one writer is read back by the writer that completes it.
class ImageWriter {
 public:
  ImageWriter(const TargetImage& image) : image_(image) {}
  ~ImageWriter() { finish_run(); }

  // `source` is aligned to a cache line. `offset` and `size` are multiples of one.
  void write_lines(const void* source, int64_t offset, int64_t size);

 private:
  void hash_lines(const uint8_t* source, uint8_t* target, uint64_t start, uint64_t stop);
  void finish_run();

  const TargetImage& image_;
  int64_t run_start_ = 0, run_stop_ = 0;  // The latest consecutive bytes within one chunk.
  std::array<uint64_t, 8> accumulators_{};
};

}  // namespace livestage
