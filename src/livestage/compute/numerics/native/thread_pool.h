// A process-wide thread pool. It starts on first use, and again in a forked child.
#pragma once

#include <immintrin.h>

#include <cstdint>
#include <functional>

namespace livestage {

constexpr unsigned IEEE_CONTROL_REGISTER = 0x1F80;  // Round to nearest; keep denormals; mask exceptions.

// Model code may have changed the calling thread's denormal flags, which pool threads would not share.
class IeeeModeGuard {
 public:
  IeeeModeGuard() { _mm_setcsr(IEEE_CONTROL_REGISTER); }
  ~IeeeModeGuard() { _mm_setcsr(saved_register_); }

 private:
  const unsigned saved_register_ = _mm_getcsr();
};

void set_thread_count(int thread_count);
int get_thread_count();

// Makes the sleeping threads spin, so that they are ready for tasks that follow within 2 ms.
void wake_threads();

// Calls `task(0)` to `task(task_count - 1)` and returns when all have returned. The calling thread takes
// part, and runs every task itself if the pool is busy. The first exception is rethrown. It first waits
// for all detached tasks, so `task` may write to their operands, and none of them may call it.
void run_tasks(int task_count, const std::function<void(int)>& task);

// Calls `task(0)`, and meanwhile offers `task(1)` to `task(thread_count - 1)` to the pool. Returns with
// `task(0)`, so the others may never start, or still run: those are the detached tasks. They use a copy of
// `task`.
void run_detached(int thread_count, const std::function<void(int)>& task);
bool has_detached_tasks();

// Calls `task(start, stop)` in IEEE mode for ranges that cover 0 to `count`. The ranges shrink down to
// `min_count`, so that threads of unequal speed finish together.
void run_ranges(int64_t count, int64_t min_count, const std::function<void(int64_t, int64_t)>& task);

}  // namespace livestage
