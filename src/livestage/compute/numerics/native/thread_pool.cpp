#include "thread_pool.h"

#include <immintrin.h>
#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

namespace livestage {
namespace {

// Waking a thread takes about as long as a small product, so threads stay awake between those of one pass.
constexpr std::chrono::microseconds MAX_SPIN_DURATION{2000};

template <typename Predicate>
void spin_until(Predicate predicate) {
  const auto deadline = std::chrono::steady_clock::now() + MAX_SPIN_DURATION;
  do {
    for (int i = 0; i < 64; ++i) {
      if (predicate()) return;
      _mm_pause();
    }
    std::this_thread::yield();  // The network loop may need this core.
  } while (std::chrono::steady_clock::now() < deadline);
}

class ThreadPool {
 public:
  bool try_run(int task_count, const std::function<void(int)>& task) {
    if (is_busy_.exchange(true)) return false;
    std::unique_lock lock(mutex_);
    start_threads(std::min(task_count, get_thread_count()) - 1);
    task_ = &task;
    unclaimed_count_ = unfinished_count_ = task_count_ = task_count;
    task_added_.notify_all();
    while (unclaimed_count_ > 0) run_next_task(lock);
    wait_until(lock, tasks_finished_, [this] { return unfinished_count_ == 0; });
    std::exception_ptr error;
    std::swap(error, error_);
    is_busy_ = false;
    if (error) std::rethrow_exception(error);
    return true;
  }

 private:
  void start_threads(int thread_count) {
    try {
      for (; started_count_ < thread_count; ++started_count_) std::thread([this] { serve_tasks(); }).detach();
    } catch (const std::system_error&) {
      // At the process's thread limit, the threads that exist run all tasks and give the same result.
    }
  }

  void serve_tasks() {
    std::unique_lock lock(mutex_);
    while (true) {
      wait_until(lock, task_added_, [this] { return unclaimed_count_ > 0; });
      run_next_task(lock);
    }
  }

  void run_next_task(std::unique_lock<std::mutex>& lock) {
    const int index = task_count_ - unclaimed_count_--;
    lock.unlock();
    std::exception_ptr error;
    try {
      (*task_)(index);
    } catch (...) {
      error = std::current_exception();
    }
    lock.lock();
    if (!error_) error_ = error;
    if (--unfinished_count_ == 0) tasks_finished_.notify_one();
  }

  template <typename Predicate>
  static void wait_until(std::unique_lock<std::mutex>& lock, std::condition_variable& condition,
                         Predicate predicate) {
    lock.unlock();
    spin_until([&] { return predicate() && lock.try_lock(); });
    if (!lock.owns_lock()) lock.lock();
    condition.wait(lock, predicate);
  }

  std::atomic<bool> is_busy_{false};
  std::mutex mutex_;  // Guards writes to all of the following.
  std::condition_variable task_added_, tasks_finished_;
  const std::function<void(int)>* task_ = nullptr;
  std::atomic<int> unclaimed_count_{0}, unfinished_count_{0};
  std::exception_ptr error_;
  int task_count_ = 0, started_count_ = 0;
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
