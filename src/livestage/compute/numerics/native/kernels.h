// The interface between the blocking loops and the kernels of one instruction set (a "form").
#pragma once

#include <cstdint>

#include "int8_kernels.h"

namespace livestage {

constexpr int MAX_TILE_VECTORS = 4;
constexpr int MAX_TILE_ROWS = 12;

// Walks over the rows of a matrix that later tiles will read, so that memory transfers overlap arithmetic.
// The addresses need not be mapped.
struct Prefetcher {
  uintptr_t address;
  uintptr_t row_end;
  int64_t row_bytes;
  int64_t row_stride_bytes;
  int64_t step_bytes;
};

enum TileKind {
  WHOLE_TILE,
  PARTIAL_TILE,  // Its last vector has `last_lane_count` columns.
  PACKING_TILE,  // It also copies the rows of B that it reads to `packed_b`.
  TILE_KIND_COUNT
};

// One register tile of C = A B or C += A B. Rows of B and C are contiguous. Strides count elements.
template <typename T>
struct Tile {
  int64_t depth;
  const T* a;
  int64_t a_row_stride;
  int64_t a_depth_stride;
  const T* b;
  int64_t b_row_stride;
  T* packed_b;
  T* c;
  int64_t c_row_stride;
  int last_lane_count;  // Columns in the last vector of each row.
  bool accumulate;
  Prefetcher prefetchers[2];  // Each advances once per unit of depth. A one-vector tile uses only the first.
};

template <typename T>
using TileFunction = void (*)(Tile<T>&);

// Sets target[j * target_stride + i] = source[i * source_stride + j] for i < row_count, j < column_count.
template <typename T>
using TransposeFunction = void (*)(const T* source, int64_t source_stride, T* target, int64_t target_stride,
                                   int64_t row_count, int64_t column_count);

template <typename T>
struct Kernels {
  int lane_count;
  int max_vector_count;
  int max_row_count[MAX_TILE_VECTORS + 1];  // By vector count.
  TileFunction<T> tiles[MAX_TILE_VECTORS + 1][MAX_TILE_ROWS + 1][TILE_KIND_COUNT];
  TransposeFunction<T> transpose;
};

// Consecutive elements of one parameter, and the coefficients of their step.
struct AdamUpdate {
  int64_t element_count;
  const float *gradients, *weights, *averages, *squares;
  float *new_weights, *new_averages, *new_squares;
  float gradient_divisor, penalty, weight_factor, average_fraction, square_decay, square_fraction;
  float root_correction, epsilon, step_size;
};

struct KernelForm {
  const char* name;
  Kernels<float> float32;
  Kernels<double> float64;
  // Runs independent register-only FMA chains, and returns the number of float32 operations.
  double (*run_fma_loop)(int64_t iteration_count);
  void (*update_adam)(const AdamUpdate&);
  Int8Kernels int8;
};

KernelForm create_avx512_form();
KernelForm create_avx2_form();
KernelForm create_portable_form();

template <typename T>
void transpose_elements(const T* source, int64_t source_stride, T* target, int64_t target_stride,
                        int64_t row_count, int64_t column_count) {
  for (int64_t i = 0; i < row_count; ++i) {
    for (int64_t j = 0; j < column_count; ++j) target[j * target_stride + i] = source[i * source_stride + j];
  }
}

void transpose_avx2(const float* source, int64_t source_stride, float* target, int64_t target_stride,
                    int64_t row_count, int64_t column_count);

}  // namespace livestage
