#include "thread_pool.h"

#include <immintrin.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <climits>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

namespace livestage {
namespace {

// Waking a thread takes about as long as a small product, so threads stay awake between those of one pass.
constexpr std::chrono::microseconds MAX_SPIN_DURATION{2000};
// The network loop may need a spinning thread's core, but a yield can lose the core for a whole time slice.
constexpr std::chrono::microseconds YIELD_INTERVAL{100};

// A condition variable without a mutex, whose holder could be preempted and so stop every other thread.
class alignas(64) Signal {
 public:
  // Call this after making a predicate true.
  void notify_all() {
    ++epoch_;
    if (sleeper_count_ > 0) syscall(SYS_futex, &epoch_, FUTEX_WAKE_PRIVATE, INT_MAX);
  }

  // Spins and then sleeps. After each notification, it spins again.
  template <typename Predicate>
  void wait_until(Predicate predicate) {
    while (!spin_until(predicate)) {
      ++sleeper_count_;
      const uint32_t epoch = epoch_;
      if (!predicate()) syscall(SYS_futex, &epoch_, FUTEX_WAIT_PRIVATE, epoch, nullptr);
      --sleeper_count_;
    }
  }

 private:
  template <typename Predicate>
  static bool spin_until(Predicate predicate) {
    const auto start_time = std::chrono::steady_clock::now();
    for (auto yield_time = start_time + YIELD_INTERVAL;;) {
      for (int i = 0; i < 64; ++i) {
        if (predicate()) return true;
        _mm_pause();
      }
      const auto now = std::chrono::steady_clock::now();
      if (now > start_time + MAX_SPIN_DURATION) return false;
      if (now > yield_time) {
        std::this_thread::yield();
        yield_time = now + YIELD_INTERVAL;
      }
    }
  }

  std::atomic<uint32_t> epoch_{0}, sleeper_count_{0};
};

class ThreadPool {
 public:
  bool try_run(int task_count, const std::function<void(int)>& task) {
    if (is_busy_.exchange(true)) return false;
    start_threads(std::min(task_count, get_thread_count()) - 1);
    task_ = &task;
    unclaimed_count_ = unfinished_count_ = task_count_ = task_count;
    wake_threads();
    run_unclaimed_tasks();
    tasks_finished_.wait_until([this] { return unfinished_count_ == 0; });
    const std::exception_ptr error = std::exchange(error_, nullptr);
    is_busy_ = false;
    if (error) std::rethrow_exception(error);
    return true;
  }

  void wake_threads() { task_added_.notify_all(); }

 private:
  void start_threads(int thread_count) {
    try {
      for (; started_count_ < thread_count; ++started_count_) std::thread([this] { serve_tasks(); }).detach();
    } catch (const std::system_error&) {
      // At the process's thread limit, the threads that exist run all tasks and give the same result.
    }
  }

  void serve_tasks() {
    while (true) {
      task_added_.wait_until([this] { return unclaimed_count_ > 0; });
      run_unclaimed_tasks();
    }
  }

  void run_unclaimed_tasks() {
    while (int count = unclaimed_count_) {
      if (!unclaimed_count_.compare_exchange_weak(count, count - 1)) continue;
      try {  // The claim keeps `try_run` from returning, so `task_` and `task_count_` are those of its call.
        (*task_)(task_count_ - count);
      } catch (...) {
        const std::lock_guard lock(error_mutex_);
        if (!error_) error_ = std::current_exception();
      }
      if (--unfinished_count_ == 0) tasks_finished_.notify_all();
    }
  }

  std::atomic<bool> is_busy_{false};
  Signal task_added_, tasks_finished_;
  const std::function<void(int)>* task_ = nullptr;
  std::atomic<int> unclaimed_count_{0}, unfinished_count_{0};
  int task_count_ = 0, started_count_ = 0;
  std::mutex error_mutex_;
  std::exception_ptr error_;
};

// Never destroyed: its detached threads outlive static destructors, and a child inherits its locks in any
// state.
ThreadPool* pool = new ThreadPool;
[[maybe_unused]] const int fork_handler_status =
    pthread_atfork(nullptr, nullptr, [] { pool = new ThreadPool; });
std::atomic<int> configured_thread_count{1};

}  // namespace

void set_thread_count(int thread_count) { configured_thread_count = thread_count; }

int get_thread_count() { return configured_thread_count; }

void wake_threads() { pool->wake_threads(); }

void run_tasks(int task_count, const std::function<void(int)>& task) {
  if (task_count > 1 && get_thread_count() > 1 && pool->try_run(task_count, task)) return;
  for (int index = 0; index < task_count; ++index) task(index);
}

void run_ranges(int64_t count, int64_t min_count, const std::function<void(int64_t, int64_t)>& task) {
  const int divisor = 2 * get_thread_count() - 1;
  std::vector<int64_t> bounds{0};
  while (const int64_t remaining_count = count - bounds.back()) {
    bounds.push_back(std::min(count, bounds.back() + std::max(min_count, remaining_count / divisor)));
  }
  run_tasks(bounds.size() - 1, [&](int index) {
    const IeeeModeGuard guard;
    task(bounds[index], bounds[index + 1]);
  });
}

}  // namespace livestage
