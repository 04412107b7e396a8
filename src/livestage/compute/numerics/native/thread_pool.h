// A process-wide thread pool. It starts on first use, and again in a forked child.
#pragma once

#include <cstdint>
#include <functional>

namespace livestage {

void set_thread_count(int thread_count);
int get_thread_count();

// Calls `task(0)` to `task(task_count - 1)` and returns when all have returned. The calling thread takes
// part, and runs every task itself if the pool is busy. The first exception is rethrown.
void run_tasks(int task_count, const std::function<void(int)>& task);

}  // namespace livestage
