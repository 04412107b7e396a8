// Matrix products with a fixed summation order.
//
// With alpha = 1, output (i, j) is one chain: s = beta * c[i][j] (0 if beta = 0), then
// s = fma(a[i][k], b[k][j], s) for k = 0, 1, and so on. Otherwise the chain starts from 0, and the output is
// alpha * s + beta * c[i][j]. Forms, blocking, layouts and threads change only where a chain runs.
#pragma once

#include <vector>

#include "kernels.h"

namespace livestage {

// One of the two strides is 1.
template <typename T>
struct Matrix {
  T* data;
  int64_t row_stride;
  int64_t column_stride;

  Matrix transpose() const { return {data, column_stride, row_stride}; }
  Matrix offset(int64_t row, int64_t column) const {
    return {data + row * row_stride + column * column_stride, row_stride, column_stride};
  }
};

// C = alpha A B + beta C, where A is row_count x depth and B is depth x column_count.
template <typename T>
struct Product {
  int64_t row_count;
  int64_t column_count;
  int64_t depth;
  T alpha;
  T beta;
  Matrix<const T> a;
  Matrix<const T> b;
  Matrix<T> c;
};

template <typename T>
void compute_product(Product<T> product);

// The dot product of `values` with itself. Blocks that depend only on `count` are added in float64.
double compute_squared_norm(const float* values, int64_t count);

// The number of threads that `multiply_add_count` operations are worth.
int choose_task_count(double multiply_add_count);

// The forms that this CPU can run, fastest first. The first is selected at start.
const std::vector<KernelForm>& get_supported_forms();
const KernelForm& get_selected_form();
void select_form(const KernelForm& form);

}  // namespace livestage
