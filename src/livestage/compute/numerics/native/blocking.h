// Block sizes and scratch memory, for the floating-point and the int8 products.
#pragma once

#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <new>

namespace livestage {

constexpr int64_t CACHE_LINE_BYTES = 64;

// Half of the L2 cache holds the packed block that a product reuses.
const int64_t PACKED_BLOCK_BYTES =
    std::clamp<int64_t>(sysconf(_SC_LEVEL2_CACHE_SIZE) / 2, 128 << 10, 1 << 20);

inline int64_t divide_up(int64_t value, int64_t divisor) { return (value + divisor - 1) / divisor; }
inline int64_t round_up(int64_t value, int64_t multiple) { return divide_up(value, multiple) * multiple; }

// The size of near-equal blocks of about `limit` or less that cover `total`.
inline int64_t choose_block_size(int64_t total, int64_t limit, int64_t multiple) {
  return total <= limit ? total : round_up(divide_up(total, divide_up(total, limit)), multiple);
}

class ScratchBuffer {
 public:
  ~ScratchBuffer() { operator delete(data_, ALIGNMENT); }

  template <typename T>
  T* reserve(int64_t element_count) {
    const size_t size = element_count * sizeof(T);
    if (size > size_) {
      void* data = operator new(size, ALIGNMENT);
      operator delete(data_, ALIGNMENT);
      data_ = data;
      size_ = size;
    }
    return static_cast<T*>(data_);
  }

 private:
  static constexpr std::align_val_t ALIGNMENT{CACHE_LINE_BYTES};
  void* data_ = nullptr;
  size_t size_ = 0;
};

}  // namespace livestage
