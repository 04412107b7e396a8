// Large buffers that every step needs again. The C library would unmap one of over 32 MB when it is freed,
// and on a virtual machine the first write to a page can cost 50 times a copy of it.
#pragma once

#include <cstdint>

namespace livestage {

// Memory that is aligned to a cache line, and backed by huge pages if it is large.
class ReusedPages {
 public:
  explicit ReusedPages(int64_t size);
  ReusedPages(const ReusedPages&) = delete;
  ~ReusedPages();

  uint8_t* get_data() const { return data_; }

 private:
  uint8_t* data_ = nullptr;
  int64_t size_;
};

}  // namespace livestage
