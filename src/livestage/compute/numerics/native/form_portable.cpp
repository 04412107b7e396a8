// Kernels in standard C++. They define the result that the vector forms must reproduce.
#include <cmath>

#define KERNEL_TARGET
#include "adam.h"
#include "tile.h"

namespace livestage {
namespace {

template <typename T>
struct Scalar {
  using Element = T;
  using Vector = T;
  static constexpr int LANE_COUNT = 1;
  static int create_mask(int lane_count) { return lane_count; }
  static T broadcast(T value) { return value; }
  static T load(const T* address, int = 1) { return *address; }
  static void store(T* address, T value, int = 1) { *address = value; }
  static T fma(T a, T b, T c) { return std::fma(a, b, c); }
  static T replace_nan(T value, T nan) { return std::isnan(value) ? nan : value; }
};

template <typename T>
Kernels<T> create_kernels() {
  Kernels<T> kernels{};
  add_tiles<Scalar<T>, 1, 4>(kernels);
  kernels.transpose = transpose_elements<T>;
  return kernels;
}

}  // namespace

KernelForm create_portable_form() {
  return {"portable",  create_kernels<float>(),       create_kernels<double>(), run_fma_loop<Scalar<float>>,
          update_adam, create_portable_int8_kernels()};
}

}  // namespace livestage
