// The float32 and float64 BLAS functions that PyTorch calls, with the reference BLAS signatures
// (column-major, 32-bit integers). PyTorch passes positive increments only.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "matmul.h"
#include "replacements.h"
#include "thread_pool.h"

#define AVX2_TARGET __attribute__((target("avx2,fma")))

namespace livestage {
namespace {

constexpr int CBLAS_ROW_MAJOR = 101;
constexpr int CBLAS_NO_TRANSPOSE = 111;
constexpr int DOT_CHAIN_COUNT = 64;
constexpr int64_t NORM_BLOCK_SIZE = 1 << 16;
constexpr int64_t MAX_NORM_TASK_COUNT = 32;

bool is_transposed(const char* flag) { return *flag != 'n' && *flag != 'N'; }

template <typename T>
Matrix<T> view_matrix(T* data, int leading_dimension, bool has_contiguous_rows) {
  return has_contiguous_rows ? Matrix<T>{data, leading_dimension, 1} : Matrix<T>{data, 1, leading_dimension};
}

template <typename T>
void compute_gemm(const char* transpose_a, const char* transpose_b, const int* m, const int* n, const int* k,
                  const T* alpha, const T* a, const int* lda, const T* b, const int* ldb, const T* beta, T* c,
                  const int* ldc) {
  compute_product<T>({*m, *n, *k, *alpha, *beta, view_matrix(a, *lda, is_transposed(transpose_a)),
                      view_matrix(b, *ldb, is_transposed(transpose_b)), view_matrix(c, *ldc, false)});
}

template <typename T>
void compute_gemm_batch(int layout, const int* transpose_a, const int* transpose_b, const int* m,
                        const int* n, const int* k, const T* alpha, const T** a, const int* lda, const T** b,
                        const int* ldb, const T* beta, T** c, const int* ldc, int group_count,
                        const int* group_sizes) {
  const bool is_row_major = layout == CBLAS_ROW_MAJOR;
  for (int g = 0; g < group_count; ++g) {
    const int size = group_sizes[g];
    int task_count = choose_task_count(1.0 * size * m[g] * n[g] * k[g]);
    if (size < task_count) task_count = 1;  // Each product then uses the pool itself.
    run_tasks(task_count, [&](int task_index) {
      for (int i = task_index; i < size; i += task_count) {
        compute_product<T>({m[g], n[g], k[g], alpha[g], beta[g],
                            view_matrix(a[i], lda[g], is_row_major == (transpose_a[g] == CBLAS_NO_TRANSPOSE)),
                            view_matrix(b[i], ldb[g], is_row_major == (transpose_b[g] == CBLAS_NO_TRANSPOSE)),
                            view_matrix(c[i], ldc[g], is_row_major)});
      }
    });
    a += size, b += size, c += size;
  }
}

template <typename T>
void compute_gemv(const char* transpose, const int* m, const int* n, const T* alpha, const T* a,
                  const int* lda, const T* x, const int* x_stride, const T* beta, T* y, const int* y_stride) {
  const bool transposed = is_transposed(transpose);
  compute_product<T>({transposed ? *n : *m,
                      1,
                      transposed ? *m : *n,
                      *alpha,
                      *beta,
                      view_matrix(a, *lda, transposed),
                      {x, *x_stride, 1},
                      {y, *y_stride, 1}});
}

// Element i goes to chain i % DOT_CHAIN_COUNT, and the chains are added as a binary tree.
template <typename T>
AVX2_TARGET T compute_dot(const int* n, const T* x, const int* x_stride, const T* y, const int* y_stride) {
  T sums[DOT_CHAIN_COUNT] = {};
  int64_t i = 0;
  for (; *x_stride == 1 && *y_stride == 1 && i + DOT_CHAIN_COUNT <= *n; i += DOT_CHAIN_COUNT) {
    for (int j = 0; j < DOT_CHAIN_COUNT; ++j) sums[j] = std::fma(x[i + j], y[i + j], sums[j]);
  }
  for (; i < *n; ++i) {
    sums[i % DOT_CHAIN_COUNT] = std::fma(x[i * *x_stride], y[i * *y_stride], sums[i % DOT_CHAIN_COUNT]);
  }
  for (int width = DOT_CHAIN_COUNT / 2; width > 0; width /= 2) {
    for (int j = 0; j < width; ++j) sums[j] += sums[j + width];
  }
  return std::isnan(sums[0]) ? T(NAN) : sums[0];
}

template <typename T>
AVX2_TARGET void compute_cblas_axpy(int n, T alpha, const T* x, int x_stride, T* y, int y_stride) {
  for (int64_t i = 0; i < n; ++i) y[i * y_stride] = std::fma(alpha, x[i * x_stride], y[i * y_stride]);
}

template <typename T>
void compute_axpy(const int* n, const T* alpha, const T* x, const int* x_stride, T* y, const int* y_stride) {
  compute_cblas_axpy(*n, *alpha, x, *x_stride, y, *y_stride);
}

template <typename T>
void compute_scal(const int* n, const T* alpha, T* x, const int* x_stride) {
  for (int64_t i = 0; i < *n; ++i) x[i * *x_stride] *= *alpha;
}

template <typename T>
void add_replacements(Replacements& replacements, const std::string& prefix) {
  replacements[prefix + "gemm_"] = reinterpret_cast<void*>(compute_gemm<T>);
  replacements[prefix + "gemv_"] = reinterpret_cast<void*>(compute_gemv<T>);
  replacements[prefix + "dot_"] = reinterpret_cast<void*>(compute_dot<T>);
  replacements[prefix + "axpy_"] = reinterpret_cast<void*>(compute_axpy<T>);
  replacements[prefix + "scal_"] = reinterpret_cast<void*>(compute_scal<T>);
  replacements["cblas_" + prefix + "gemm_batch"] = reinterpret_cast<void*>(compute_gemm_batch<T>);
  replacements["cblas_" + prefix + "axpy"] = reinterpret_cast<void*>(compute_cblas_axpy<T>);
}

}  // namespace

double compute_squared_norm(const float* values, int64_t count) {
  const int64_t block_count = (count + NORM_BLOCK_SIZE - 1) / NORM_BLOCK_SIZE;
  const int task_count = std::min(block_count, MAX_NORM_TASK_COUNT), stride = 1;
  double sums[MAX_NORM_TASK_COUNT];
  run_tasks(task_count, [&](int index) {
    const IeeeModeGuard guard;
    double sum = 0;
    for (int64_t i = block_count * index / task_count; i < block_count * (index + 1) / task_count; ++i) {
      const float* block = values + i * NORM_BLOCK_SIZE;
      const int size = std::min(NORM_BLOCK_SIZE, count - i * NORM_BLOCK_SIZE);
      sum += compute_dot(&size, block, &stride, block, &stride);
    }
    sums[index] = sum;
  });
  return std::accumulate(sums, sums + task_count, 0.0);
}

void add_blas_replacements(Replacements& replacements) {
  add_replacements<float>(replacements, "s");
  add_replacements<double>(replacements, "d");
}

}  // namespace livestage
