#include "reused_pages.h"

#include <sys/mman.h>

#include <map>
#include <mutex>

#include "blocking.h"

namespace livestage {
namespace {

constexpr int64_t HUGE_PAGE_BYTES = 2 << 20, MIN_MAPPED_BYTES = 8 * HUGE_PAGE_BYTES;
constexpr std::align_val_t ALIGNMENT{CACHE_LINE_BYTES};

std::mutex mutex;
// By size. A new mapping replaces a free one, so there are never more than were once in use together.
auto& free_mappings = *new std::multimap<int64_t, uint8_t*>;

}  // namespace

ReusedPages::ReusedPages(int64_t size) : size_(size) {
  if (size < MIN_MAPPED_BYTES) {
    data_ = static_cast<uint8_t*>(operator new(size, ALIGNMENT));
    return;
  }
  const std::lock_guard lock(mutex);
  if (const auto item = free_mappings.lower_bound(size); item != free_mappings.end()) {
    size_ = item->first, data_ = item->second;
    free_mappings.erase(item);
    return;
  }
  if (!free_mappings.empty()) {
    munmap(free_mappings.begin()->second, free_mappings.begin()->first);
    free_mappings.erase(free_mappings.begin());
  }
  size_ = round_up(size, HUGE_PAGE_BYTES);
  void* data = mmap(nullptr, size_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (data == MAP_FAILED) throw std::bad_alloc();
  madvise(data, size_, MADV_HUGEPAGE);  // It fails in a kernel without transparent huge pages.
  data_ = static_cast<uint8_t*>(data);
}

ReusedPages::~ReusedPages() {
  if (size_ < MIN_MAPPED_BYTES) {
    operator delete(data_, ALIGNMENT);
  } else {
    const std::lock_guard lock(mutex);
    free_mappings.emplace(size_, data_);
  }
}

}  // namespace livestage
