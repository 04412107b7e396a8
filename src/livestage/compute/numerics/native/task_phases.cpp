#include "task_phases.h"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <list>

#include "blocking.h"
#include "thread_pool.h"

namespace livestage {
namespace {

// A task's state is one of these, or the time at which a thread last claimed it.
constexpr int64_t UNCLAIMED = 0, COMPLETED = INT64_MAX;
// A thread repeats a task that has taken twice as long as the fastest one of its list, plus this margin.
constexpr int64_t TIMEOUT_MARGIN_NS = 50'000;

int64_t read_clock_ns() {
  return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::nanoseconds(1);
}

class ListRun {
 public:
  explicit ListRun(TaskList tasks) : tasks_(std::move(tasks)), states_(tasks_.count) {}

  // Each thread runs consecutive tasks for as long as it can, because a task may prefetch for the next.
  void run_unclaimed_tasks(int thread_index, int thread_count) {
    int64_t index = tasks_.count * thread_index / thread_count;
    do {
      while (index < tasks_.count && try_run_task(index, UNCLAIMED)) ++index;
      index = split_longest_range();
    } while (index < tasks_.count);
  }

  // Returns when every task has completed once.
  void complete_tasks() {
    while (completed_count_ < tasks_.count) {
      const int64_t deadline_ns = read_clock_ns() - 2 * min_duration_ns_ - TIMEOUT_MARGIN_NS;
      for (int64_t index = 0; index < tasks_.count; ++index) {
        if (const int64_t state = states_[index]; state < deadline_ns) try_run_task(index, state);
      }
      _mm_pause();
    }
  }

 private:
  bool try_run_task(int64_t index, int64_t state) {
    const int64_t start_ns = read_clock_ns();
    if (!states_[index].compare_exchange_strong(state, start_ns)) return false;
    tasks_.run(index);
    const int64_t duration_ns = read_clock_ns() - start_ns, min_ns = min_duration_ns_;
    if (min_ns == 0 || duration_ns < min_ns) min_duration_ns_ = duration_ns;
    if (states_[index].exchange(COMPLETED) != COMPLETED) ++completed_count_;
    return true;
  }

  // Returns the middle of the longest range of unclaimed tasks, or the task count if there is none.
  int64_t split_longest_range() const {
    int64_t middle = tasks_.count;
    for (int64_t index = 0, length = 0, max_length = 0; index < tasks_.count; ++index) {
      length = states_[index] == UNCLAIMED ? length + 1 : 0;
      if (length > max_length) max_length = length, middle = index - (length - 1) / 2;
    }
    return middle;
  }

  const TaskList tasks_;
  std::vector<std::atomic<int64_t>> states_;
  std::atomic<int64_t> completed_count_{0}, min_duration_ns_{0};
};

class PhaseRun {
 public:
  PhaseRun(std::vector<Phase> phases, std::shared_ptr<const void> owner)
      : phases_(phases.size()), owner_(std::move(owner)) {
    for (size_t index = 0; index < phases.size(); ++index) {
      for (TaskList& tasks : phases[index]) {
        thread_count = std::min<int64_t>(std::max<int64_t>(tasks.count, thread_count), get_thread_count());
        phases_[index].emplace_back(std::move(tasks));
      }
    }
  }

  void run_thread(int thread_index, bool repeats_last_phase) {
    const IeeeModeGuard guard;
    for (auto& phase : phases_) {
      for (ListRun& run : phase) run.run_unclaimed_tasks(thread_index, thread_count);
      if (&phase == &phases_.back() && !repeats_last_phase) return;
      for (ListRun& run : phase) run.complete_tasks();
    }
  }

  int thread_count = 1;

 private:
  std::vector<std::list<ListRun>> phases_;
  const std::shared_ptr<const void> owner_;
};

}  // namespace

TaskList divide_range(int64_t count, int64_t size, std::function<void(int64_t, int64_t)> function) {
  return {divide_up(count, size), [=, function = std::move(function)](int64_t index) {
            function(index * size, std::min(count, (index + 1) * size));
          }};
}

void run_phases(std::vector<Phase> phases) {
  PhaseRun run(std::move(phases), nullptr);
  run_tasks(run.thread_count, [&](int index) { run.run_thread(index, false); });
}

void run_detached_phases(std::vector<Phase> phases, std::shared_ptr<const void> owner) {
  const auto run = std::make_shared<PhaseRun>(std::move(phases), std::move(owner));
  run_detached(run->thread_count, [run](int index) { run->run_thread(index, true); });
}

}  // namespace livestage
