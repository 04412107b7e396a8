// Sequences of parallel loops in which no thread waits for one that has lost its CPU.
//
// A plain barrier stops all threads whenever one is preempted. Here a thread that runs out of tasks repeats
// the overdue ones, so the next phase can start. See journal/stolen-cores.md.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

namespace livestage {

// The independent tasks `run(0)` to `run(count - 1)`, which should take similar times.
struct TaskList {
  int64_t count;
  std::function<void(int64_t)> run;
};

// Lists that are independent of each other.
using Phase = std::vector<TaskList>;

// Calls `function(start, stop)` for ranges of `size` that cover 0 to `count`.
TaskList divide_range(int64_t count, int64_t size, std::function<void(int64_t, int64_t)> function);

// Runs the tasks in IEEE mode on the thread pool, each after all tasks of the earlier phases have completed
// once. Returns when none is running.
//
// A task of the last phase runs once. Any other may run several times, also during later phases. So it must
// store only final values, and no later phase may write to memory that it reads or writes.
void run_phases(std::vector<Phase> phases);

// Like `run_phases`, but all tasks must be repeatable, and it returns once each has completed once. Until
// `has_detached_tasks` is false, the tasks' memory must stay allocated, and only `run_tasks` may write to it.
// `owner` is kept for that long.
void run_detached_phases(std::vector<Phase> phases, std::shared_ptr<const void> owner);

}  // namespace livestage
