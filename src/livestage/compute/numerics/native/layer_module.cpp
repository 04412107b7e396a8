// The kernels of `step/fused_layers.py`, and their functions in the Python module `_native`, which
// `_native.pyi` documents. Memory limits them, so every CPU runs this one AVX2 form.
#include <Python.h>

#define KERNEL_TARGET __attribute__((target("avx2")))
#define VECTOR_BYTES 32
#include "fast_kernels.h"
#include "python_arguments.h"

namespace livestage {
namespace {

constexpr int64_t MIN_ELEMENTS_PER_TASK = 1 << 13;

// x sigmoid(linear x + cubic x^3), times `factors` unless that is null.
struct Activation {
  float linear, cubic;
  const float *inputs, *factors, *gradients;
  float *results, *factor_gradients;
};

[[gnu::always_inline]] KERNEL_TARGET inline void activate_vector(const Activation& a, int64_t index,
                                                                 int64_t count) {
  const Floats x = load_floats(a.inputs + index, count), square = a.cubic * x * x;
  const Floats argument = x * (a.linear + square), tail = compute_exp(argument < 0 ? argument : -argument);
  const Floats larger = 1 / (1 + tail), smaller = tail * larger, sigmoid = argument < 0 ? smaller : larger;
  const Floats factor = a.factors == nullptr ? Floats{} + 1 : load_floats(a.factors + index, count);
  if (a.gradients == nullptr) return store_floats(a.results + index, x * sigmoid * factor, count);
  const Floats gradient = load_floats(a.gradients + index, count);
  const Floats derivative = sigmoid + larger * smaller * x * (a.linear + 3 * square);
  store_floats(a.results + index, gradient * factor * derivative, count);
  if (a.factors != nullptr) store_floats(a.factor_gradients + index, gradient * (x * sigmoid), count);
}

KERNEL_TARGET void activate_range(const Activation a, int64_t start, int64_t stop) {
  for (; start + FLOAT_LANE_COUNT <= stop; start += FLOAT_LANE_COUNT)
    activate_vector(a, start, FLOAT_LANE_COUNT);
  if (start < stop) activate_vector(a, start, stop - start);
}

PyObject* compute_activation(PyObject*, PyObject* arguments) {
  Buffer results, inputs, factors, gradients, factor_gradients;
  float linear, cubic;
  if (!PyArg_ParseTuple(arguments, "(ff)w*y*y*|y*w*", &linear, &cubic, &results, &inputs, &factors,
                        &gradients, &factor_gradients) ||
      !inputs.check_size("inputs", results.len) ||
      (factors.len > 0 && !factors.check_size("factors", results.len)) ||
      (gradients.obj != nullptr && !(gradients.check_size("gradients", results.len) &&
                                     factor_gradients.check_size("factor_gradients", factors.len)))) {
    return nullptr;
  }
  const Activation activation{linear,
                              cubic,
                              inputs.get_floats(),
                              factors.get_floats(),
                              gradients.get_floats(),
                              results.get_floats(),
                              factor_gradients.get_floats()};
  return run_without_gil([&] {
    run_ranges(results.count_rows(1), MIN_ELEMENTS_PER_TASK,
               [&](int64_t start, int64_t stop) { activate_range(activation, start, stop); });
  });
}

// With `gradient`, stores the input's gradient, and adds the weight's to `weight_sums`.
KERNEL_TARGET void normalize_row(const float* x, const float* weight, int64_t width, float epsilon,
                                 const float* gradient, float* __restrict result,
                                 float* __restrict weight_sums) {
  const float factor = 1 / std::sqrt(compute_mean(width, [=](int64_t i) { return x[i] * x[i]; }) + epsilon);
  if (gradient == nullptr) {
    for (int64_t i = 0; i < width; ++i) result[i] = x[i] * factor * weight[i];
    return;
  }
  const float slope =
      compute_mean(width, [=](int64_t i) { return gradient[i] * weight[i] * (x[i] * factor); });
  for (int64_t i = 0; i < width; ++i) {
    result[i] = (gradient[i] * weight[i] - x[i] * factor * slope) * factor;
    weight_sums[i] += gradient[i] * (x[i] * factor);
  }
}

PyObject* compute_rms_norm(PyObject*, PyObject* arguments) {
  Buffer results, inputs, weight, gradients, weight_gradient;
  float epsilon;
  if (!PyArg_ParseTuple(arguments, "fw*y*y*|y*w*", &epsilon, &results, &inputs, &weight, &gradients,
                        &weight_gradient)) {
    return nullptr;
  }
  const int64_t width = std::max<int64_t>(1, weight.count_rows(1)), row_count = results.count_rows(width);
  const bool is_backward = gradients.obj != nullptr;
  if (!weight.check_shape("weight", 1, width) || !results.check_shape("results", row_count, width) ||
      !inputs.check_size("inputs", results.len) ||
      (is_backward && !(gradients.check_size("gradients", results.len) &&
                        weight_gradient.check_size("weight_gradient", weight.len)))) {
    return nullptr;
  }
  return run_without_gil([&] {
    constexpr int64_t BLOCK_COUNT = 8;  // Each has a sum of its own, so logged steps depend on this value.
    std::vector<float> sums(is_backward ? BLOCK_COUNT * width : 0);
    const int64_t min_count = divide_up(BLOCK_COUNT * MIN_ELEMENTS_PER_TASK, row_count * width + 1);
    run_ranges(BLOCK_COUNT, min_count, [&](int64_t start, int64_t stop) {
      for (int64_t block = start; block < stop; ++block) {
        for (int64_t row = block * row_count / BLOCK_COUNT; row < (block + 1) * row_count / BLOCK_COUNT;
             ++row) {
          normalize_row(inputs.get_floats() + row * width, weight.get_floats(), width, epsilon,
                        is_backward ? gradients.get_floats() + row * width : nullptr,
                        results.get_floats() + row * width, is_backward ? &sums[block * width] : nullptr);
        }
      }
    });
    const IeeeModeGuard guard;
    for (size_t i = width; i < sums.size(); i += width)
      std::transform(&sums[0], &sums[width], &sums[i], &sums[0], std::plus());
    if (is_backward) std::copy_n(sums.data(), width, weight_gradient.get_floats());
  });
}

KERNEL_TARGET void rotate_head(const float* x, const float* cosines, const float* sines, int64_t half,
                               bool is_backward, float* __restrict result) {
  const float *first_sines = sines + (is_backward ? half : 0),
              *second_sines = sines + (is_backward ? 0 : half);
  const float sign = is_backward ? 1 : -1;
  for (int64_t i = 0; i < half; ++i) {
    result[i] = x[i] * cosines[i] + sign * x[half + i] * first_sines[i];
    result[half + i] = x[half + i] * cosines[half + i] - sign * x[i] * second_sines[i];
  }
}

PyObject* rotate_halves(PyObject*, PyObject* arguments) {
  Buffer results, inputs, cosines, sines;
  PyObject* array;
  int is_backward;
  if (!PyArg_ParseTuple(arguments, "w*Oy*y*p", &results, &array, &cosines, &sines, &is_backward) ||
      PyObject_GetBuffer(array, &inputs, PyBUF_STRIDED_RO) != 0) {
    return nullptr;
  }
  const Py_ssize_t *shape = inputs.shape, *strides = inputs.strides;
  if (inputs.ndim != 4 || inputs.len == 0 || inputs.itemsize != sizeof(float) ||
      strides[3] != sizeof(float) || shape[3] % 2 != 0) {
    return PyErr_Format(PyExc_ValueError, "inputs has an unsupported shape, dtype or stride");
  }
  const int64_t head_count = shape[1], length = shape[2], width = shape[3], token_count = shape[0] * length;
  const int64_t angle_count = cosines.count_rows(width) == length ? length : token_count;
  if (!results.check_size("results", inputs.len) || !cosines.check_shape("cosines", angle_count, width) ||
      !sines.check_size("sines", cosines.len)) {
    return nullptr;
  }
  return run_without_gil([&] {
    run_ranges(token_count, divide_up(MIN_ELEMENTS_PER_TASK, head_count * width),
               [&](int64_t start, int64_t stop) {
                 for (int64_t token = start; token < stop; ++token) {
                   const uint8_t* heads =
                       inputs.get_bytes() + token / length * strides[0] + token % length * strides[2];
                   const int64_t offset = token % angle_count * width;
                   for (int64_t head = 0; head < head_count; ++head) {
                     rotate_head(reinterpret_cast<const float*>(heads + head * strides[1]),
                                 cosines.get_floats() + offset, sines.get_floats() + offset, width / 2,
                                 is_backward, results.get_floats() + (token * head_count + head) * width);
                   }
                 }
               });
  });
}

}  // namespace

PyMethodDef layer_methods[] = {
    {"compute_activation", compute_activation, METH_VARARGS, nullptr},
    {"compute_rms_norm", compute_rms_norm, METH_VARARGS, nullptr},
    {"rotate_halves", rotate_halves, METH_VARARGS, nullptr},
    {},
};

}  // namespace livestage
