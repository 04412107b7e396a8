// The cost of an exact Freivalds check in the int8 tile, and the injected faults that it misses.
//
//   g++ -std=c++17 -O3 -march=native benchmarks/checked_products.cpp -o checked_products &&
//   ./checked_products
//
// It needs AVX-512 VNNI. For one block of the depth, the check compares (A B^T) r with A (B^T r), modulo
// 2^32. See journal/checked-products.md.
#include <immintrin.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <ctime>
#include <random>
#include <vector>

#define UNROLLED _Pragma("GCC unroll 8")

constexpr int DEPTH = 1024, GROUP_COUNT = DEPTH / 4, TILE_ROWS = 8, TILE_VECTORS = 3, TILE_COLUMNS = 48;
std::mt19937 generator(0);

enum Fault { NONE, INPUT, WEIGHT, STORED_WEIGHT, SUM, STUCK_BIT, SWAPPED_SUMS, SCALE, OUTPUT, FAULT_COUNT };
const char* const FAULT_NAMES[] = {
    "none",
    "a bit of an input, before the check reads it",
    "a bit of a weight, before its checksum",
    "a bit of a weight, after its checksum",
    "a bit of one integer sum",
    "a bit of one lane is stuck in one tile",
    "two sums of a row are swapped",
    "a bit of a scale",
    "a bit of a float32 output",
};

template <typename T>
void flip_bit(std::vector<T>& values) {
  reinterpret_cast<uint8_t*>(values.data())[generator() % (values.size() * sizeof(T))] ^= 1
                                                                                          << generator() % 8;
}

// It is a function of its own, so that both variants have the same loop.
[[gnu::noinline]] void multiply_tile(const int8_t* a, const uint8_t* b, __v16su (*results)[TILE_VECTORS]) {
  __v16su sums[TILE_ROWS][TILE_VECTORS] = {};
  for (int group = 0; group < GROUP_COUNT; ++group) {
    __m512i values[TILE_VECTORS];
    UNROLLED for (int j = 0; j < TILE_VECTORS; ++j) values[j] =
        _mm512_loadu_si512(b + (group * TILE_VECTORS + j) * 64);
    UNROLLED for (int i = 0; i < TILE_ROWS; ++i) {
      int32_t inputs;
      std::memcpy(&inputs, a + i * DEPTH + 4 * group, sizeof(inputs));
      UNROLLED for (int j = 0; j < TILE_VECTORS; ++j) asm(
          "vpdpbusd %2, %1, %0" : "+v"(sums[i][j]) : "v"(values[j]), "v"(_mm512_set1_epi32(inputs)));
    }
  }
  UNROLLED for (int i = 0; i < TILE_ROWS; ++i) {
    UNROLLED for (int j = 0; j < TILE_VECTORS; ++j) results[i][j] = sums[i][j];
  }
}

struct Product {
  int row_count, column_count;
  std::vector<int8_t> a = std::vector<int8_t>(row_count * DEPTH);       // [row][depth]
  std::vector<uint8_t> b = std::vector<uint8_t>(column_count * DEPTH);  // [tile][group][column][4]
  std::vector<uint32_t> factors = std::vector<uint32_t>(column_count),
                        checksums = std::vector<uint32_t>(DEPTH);
  std::vector<float> scales = std::vector<float>(column_count, 1),
                     c = std::vector<float>(row_count * column_count);

  void draw_values(bool has_random_factors) {
    for (auto& value : a) value = generator();
    for (auto& value : b) value = generator();
    for (auto& value : factors) value = has_random_factors ? generator() | 1 : 1;
  }

  // B^T r. An update would compute it once a step.
  void compute_checksums() {
    std::fill(checksums.begin(), checksums.end(), 0);
    const uint32_t* groups = reinterpret_cast<const uint32_t*>(b.data());
    for (int column = 0; column < column_count; column += TILE_COLUMNS) {
      for (int group = 0; group < GROUP_COUNT; ++group, groups += TILE_COLUMNS) {
        uint32_t sums[4] = {};
        for (int j = 0; j < TILE_COLUMNS; ++j) {
          UNROLLED for (int k = 0; k < 4; ++k) sums[k] += (groups[j] >> 8 * k & 255) * factors[column + j];
        }
        for (int k = 0; k < 4; ++k) checksums[4 * group + k] += sums[k];
      }
    }
  }

  // Returns whether the check passes. `edit_sums(tile, sums)` may inject a fault.
  template <bool IsChecked, typename Editor>
  [[gnu::noinline]] bool multiply(Editor edit_sums) {
    std::vector<__v16su> totals(IsChecked ? row_count : 0);
    for (int column = 0, tile = 0; column < column_count; column += TILE_COLUMNS) {
      for (int row = 0; row < row_count; row += TILE_ROWS, ++tile) {
        __v16su sums[TILE_ROWS][TILE_VECTORS];
        multiply_tile(&a[row * DEPTH], &b[column * DEPTH], sums);
        edit_sums(tile, sums);
        UNROLLED for (int i = 0; i < TILE_ROWS; ++i) {
          __v16su total{};
          UNROLLED for (int j = 0; j < TILE_VECTORS; ++j) {
            const int offset = column + 16 * j;
            total += sums[i][j] * __v16su(_mm512_loadu_si512(&factors[offset]));
            _mm512_storeu_ps(
                &c[(row + i) * column_count + offset],
                __builtin_convertvector(__v16si(sums[i][j]), __m512) * _mm512_loadu_ps(&scales[offset]));
          }
          if (IsChecked) totals[row + i] += total;
        }
      }
    }
    uint32_t differences = 0;
    for (int row = 0; IsChecked && row < row_count; ++row) {
      uint32_t difference = 0;
      for (int lane = 0; lane < 16; ++lane) difference += totals[row][lane];
      for (int k = 0; k < DEPTH; ++k) difference -= a[row * DEPTH + k] * checksums[k];
      differences |= difference;
    }
    return differences == 0;
  }
};

const auto keep_sums = [](int, auto&) {};

template <typename Function>
double measure_seconds(Function function) {
  timespec start, end;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &start);
  function();
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &end);
  return end.tv_sec - start.tv_sec + 1e-9 * (end.tv_nsec - start.tv_nsec);
}

void print_costs(int column_count) {
  constexpr int ROUND_COUNT = 301, ROW_COUNT = 128;
  Product product{ROW_COUNT, column_count};
  product.draw_values(true);
  std::vector<double> rates, checks, checksums;
  for (int round = 0; round < ROUND_COUNT; ++round) {
    const double checksum_s = measure_seconds([&] { product.compute_checksums(); });
    const double plain_s = measure_seconds([&] { product.multiply<false>(keep_sums); });
    checks.push_back(measure_seconds([&] {
                       if (!product.multiply<true>(keep_sums)) std::abort();
                     }) / plain_s -
                     1);
    checksums.push_back(checksum_s / plain_s * ROW_COUNT);
    rates.push_back(2e-9 * ROW_COUNT * column_count * DEPTH / plain_s);
  }
  for (auto* values : {&rates, &checks, &checksums}) std::sort(values->begin(), values->end());
  std::printf("%d columns: %.0f GOP/s; the check adds %.1f%%; B^T r takes as long as %.0f tokens\n",
              column_count, rates[ROUND_COUNT / 2], 100 * checks[ROUND_COUNT / 2],
              checksums[ROUND_COUNT / 2]);
}

void print_misses(Fault fault, bool has_random_factors) {
  constexpr int TRIAL_COUNT = 10000;
  Product clean{2 * TILE_ROWS, 2 * TILE_COLUMNS};
  clean.draw_values(has_random_factors);
  clean.multiply<false>(keep_sums);
  int wrong_count = 0, missed_count = 0;
  for (int trial = 0; trial < TRIAL_COUNT; ++trial) {
    Product product = clean;
    if (fault == INPUT) flip_bit(product.a);
    if (fault == WEIGHT) flip_bit(product.b);
    product.compute_checksums();
    if (fault == STORED_WEIGHT) flip_bit(product.b);
    if (fault == SCALE) flip_bit(product.scales);
    const uint32_t faulty_tile = generator() % 4, row = generator() % TILE_ROWS, lane = generator() % 16;
    const uint32_t bit = 1u << generator() % 32;
    const bool has_passed = product.multiply<true>([&](uint32_t tile, auto& sums) {
      if (tile != faulty_tile) return;
      if (fault == SUM) sums[row][0][lane] ^= bit;
      if (fault == SWAPPED_SUMS) std::swap(sums[row][0], sums[row][1]);
      for (int i = 0; fault == STUCK_BIT && i < TILE_ROWS * TILE_VECTORS; ++i)
        sums[i / 3][i % 3][lane] |= bit;
    });
    if (fault == OUTPUT) flip_bit(product.c);
    wrong_count += product.c != clean.c;
    missed_count += product.c != clean.c && has_passed;
    if (fault == NONE && !has_passed) std::abort();
  }
  std::printf("%s, r %s: missed %d of %d wrong results\n", FAULT_NAMES[fault],
              has_random_factors ? "random" : "all ones", missed_count, wrong_count);
}

int main() {
  for (int column_count : {576, 2640, 10512}) print_costs(column_count);
  for (int fault = NONE; fault < FAULT_COUNT; ++fault) {
    for (bool has_random_factors : {false, true}) print_misses(Fault(fault), has_random_factors);
  }
}
