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
#include <memory>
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
constexpr int MAX_DETACHED_JOB_COUNT = 8;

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

// The tasks of one call. Its fields are set only while `unfinished_count` is 0, which a claim prevents.
struct alignas(64) Job {
  std::function<void(int)> task;
  int task_count = 0;
  std::atomic<int> unclaimed_count{0}, unfinished_count{0};
};

class ThreadPool {
 public:
  bool try_run(int task_count, const std::function<void(int)>& task) {
    if (is_busy_.exchange(true)) return false;
    std::mutex error_mutex;
    std::exception_ptr error;
    const auto run_task = [&](int index) {
      try {
        task(index);
      } catch (...) {
        const std::lock_guard lock(error_mutex);
        if (!error) error = std::current_exception();
      }
    };
    start_threads(task_count);
    start_job(joined_job_, task_count, std::ref(run_task));
    run_unclaimed_tasks(joined_job_);
    wait_for_job(joined_job_);
    is_busy_ = false;
    if (error) std::rethrow_exception(error);
    return true;
  }

  // Returns null if the pool is busy. Otherwise the caller must call `detach_job`.
  Job* try_offer(int task_count, std::function<void(int)> task) {
    if (is_busy_.exchange(true)) return nullptr;
    Job* job = std::find_if(detached_jobs_, detached_jobs_ + MAX_DETACHED_JOB_COUNT - 1,
                            [](const Job& item) { return item.unfinished_count == 0; });
    wait_for_job(*job);
    start_threads(task_count + 1);
    start_job(*job, task_count, std::move(task));
    return job;
  }

  void detach_job(Job& job) {
    finish_tasks(job, job.unclaimed_count.exchange(0));
    for (Job& item : detached_jobs_) {
      if (item.unfinished_count == 0) item.task = nullptr;
    }
    is_busy_ = false;
  }

  bool has_detached_tasks() const {
    return std::any_of(detached_jobs_, detached_jobs_ + MAX_DETACHED_JOB_COUNT,
                       [](const Job& job) { return job.unfinished_count > 0; });
  }

  void wait_for_detached_tasks() {
    for (const Job& job : detached_jobs_) wait_for_job(job);
  }

  void wake_threads() { task_added_.notify_all(); }

 private:
  // `thread_count` includes the calling thread.
  void start_threads(int thread_count) {
    try {
      for (; started_count_ < std::min(thread_count, get_thread_count()) - 1; ++started_count_)
        std::thread([this] { serve_tasks(); }).detach();
    } catch (const std::exception&) {
      // At the process's thread limit, the threads that exist run all tasks and give the same result.
    }
  }

  void start_job(Job& job, int task_count, std::function<void(int)> task) {
    job.task = std::move(task);
    job.unclaimed_count = job.unfinished_count = job.task_count = task_count;
    latest_job_ = &job;
    wake_threads();
  }

  void wait_for_job(const Job& job) {
    if (job.unfinished_count > 0) job_finished_.wait_until([&] { return job.unfinished_count == 0; });
  }

  void serve_tasks() {
    while (true) {
      task_added_.wait_until([this] { return latest_job_.load()->unclaimed_count > 0; });
      run_unclaimed_tasks(*latest_job_);
    }
  }

  void run_unclaimed_tasks(Job& job) {
    while (int count = job.unclaimed_count) {
      if (!job.unclaimed_count.compare_exchange_weak(count, count - 1)) continue;
      job.task(job.task_count - count);
      finish_tasks(job, 1);
    }
  }

  void finish_tasks(Job& job, int count) {
    if ((job.unfinished_count -= count) == 0) job_finished_.notify_all();
  }

  std::atomic<bool> is_busy_{false};
  Signal task_added_, job_finished_;
  Job joined_job_, detached_jobs_[MAX_DETACHED_JOB_COUNT];
  std::atomic<Job*> latest_job_{&joined_job_};
  int started_count_ = 0;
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
  pool->wait_for_detached_tasks();
  if (task_count > 1 && get_thread_count() > 1 && pool->try_run(task_count, task)) return;
  for (int index = 0; index < task_count; ++index) task(index);
}

void run_detached(int thread_count, const std::function<void(int)>& task) {
  const auto assist = [task](int index) {
    try {
      task(index + 1);
    } catch (const std::bad_alloc&) {
      // `task(0)` does the remaining work.
    }
  };
  const auto detach_job = [](Job* job) { pool->detach_job(*job); };
  const std::unique_ptr<Job, decltype(detach_job)> job(
      thread_count > 1 ? pool->try_offer(thread_count - 1, assist) : nullptr, detach_job);
  task(0);
}

bool has_detached_tasks() { return pool->has_detached_tasks(); }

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
