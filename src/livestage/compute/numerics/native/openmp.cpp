// The OpenMP functions behind `at::parallel_for`. While a thread has set a part count, its parallel regions
// run on our pool, so that OpenMP's own threads never compete with it. The parts may run one after another,
// which rules out regions with barriers. All other calls go to OpenMP, which has one thread.
#include <dlfcn.h>

#include <stdexcept>
#include <utility>

#include "replacements.h"
#include "thread_pool.h"

namespace livestage {
namespace {

thread_local int part_count = 0;
thread_local int part_index = -1;

void (*run_openmp_region)(void (*)(void*), void*, unsigned, unsigned);
int (*get_openmp_max_threads)(), (*get_openmp_thread_count)(), (*get_openmp_thread_index)();
int (*is_in_openmp_region)();

void run_region(void (*function)(void*), void* data, unsigned thread_count, unsigned flags) {
  if (part_count == 0) return run_openmp_region(function, data, thread_count, flags);
  const int count = part_count;
  const unsigned control_register = _mm_getcsr();
  run_tasks(count, [&](int index) {
    const IeeeModeGuard guard;
    _mm_setcsr(control_register);  // With one core, the operator would run with the caller's flags.
    const int saved_count = part_count;
    part_count = count, part_index = index;
    function(data);
    part_count = saved_count, part_index = -1;
  });
}

int get_max_threads() { return part_count > 0 ? part_count : get_openmp_max_threads(); }
int get_region_size() { return part_index >= 0 ? part_count : get_openmp_thread_count(); }
int get_region_index() { return part_index >= 0 ? part_index : get_openmp_thread_index(); }
int is_in_region() { return part_index >= 0 || is_in_openmp_region(); }

template <typename Function>
void add_replacement(Replacements& replacements, void* library, const std::string& name, Function* function,
                     Function*& original) {
  original = reinterpret_cast<Function*>(dlsym(library, name.c_str()));
  if (original == nullptr) throw std::runtime_error("the library does not link to " + name);
  replacements[name] = reinterpret_cast<void*>(function);
}

}  // namespace

int set_part_count(int count) { return std::exchange(part_count, count); }

void add_openmp_replacements(Replacements& replacements, void* library) {
  add_replacement(replacements, library, "GOMP_parallel", run_region, run_openmp_region);
  add_replacement(replacements, library, "omp_get_max_threads", get_max_threads, get_openmp_max_threads);
  add_replacement(replacements, library, "omp_get_num_threads", get_region_size, get_openmp_thread_count);
  add_replacement(replacements, library, "omp_get_thread_num", get_region_index, get_openmp_thread_index);
  add_replacement(replacements, library, "omp_in_parallel", is_in_region, is_in_openmp_region);
}

}  // namespace livestage
