// Prints this machine's best and median int8 multiplications and copied bytes a second, on all cores, as JSON.
//
//     g++ -O2 -fopenmp peak_rates.cpp -o peak_rates && ./peak_rates > OUTPUT/server-N.peak.json

#include <omp.h>

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <vector>

#define REPEAT(f) f(0) f(1) f(2) f(3) f(4) f(5) f(6) f(7) f(8) f(9) f(10) f(11)
#define VNNI(n) asm volatile("vpdpbusd %zmm14,%zmm15,%zmm" #n);
#define AVX2(n) \
  asm volatile("vpmaddubsw %ymm14,%ymm15,%ymm12; vpmaddwd %ymm12,%ymm15,%ymm13; vpaddd %ymm13,%ymm" #n ",%ymm" #n);

constexpr long kIterationCount = 5'000'000, kInstructionCount = 12, kCopiedBytes = 64 << 20;

template <typename Function>
void print_rates(const char* name, double amount, Function function) {
  std::vector<double> rates(11);
  for (double& rate : rates) {
    const double start_time = omp_get_wtime();
#pragma omp parallel
    function();
    rate = omp_get_max_threads() * amount / (omp_get_wtime() - start_time);
  }
  std::sort(rates.begin(), rates.end());
  std::printf(", \"best_%s\": %g, \"median_%s\": %g", name, rates.back(), name, rates[rates.size() / 2]);
}

int main() {
  const bool has_vnni = __builtin_cpu_supports("avx512vnni");
  std::printf("{\"has_vnni\": %s", has_vnni ? "true" : "false");
  print_rates("products_per_s", kIterationCount * kInstructionCount * (has_vnni ? 64 : 32), [&] {
    if (has_vnni) {
      for (long index = 0; index < kIterationCount; ++index) { REPEAT(VNNI) }
    } else {
      for (long index = 0; index < kIterationCount; ++index) { REPEAT(AVX2) }
    }
  });
  std::vector<std::vector<char>> buffers(omp_get_max_threads(), std::vector<char>(2 * kCopiedBytes, 1));
  print_rates("bytes_per_s", 2.0 * kCopiedBytes, [&] {
    char* data = buffers[omp_get_thread_num()].data();
    std::memcpy(data, data + kCopiedBytes, kCopiedBytes);
  });
  std::printf("}\n");
}
