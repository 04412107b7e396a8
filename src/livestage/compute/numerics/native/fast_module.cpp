// The functions of the Python module `_native` for `fast_operators.h`. `_native.pyi` documents them.
#include <Python.h>

#include <algorithm>

#include "blocking.h"
#include "matmul.h"
#include "python_arguments.h"
#include "thread_pool.h"

namespace livestage {
namespace {

constexpr int64_t MIN_GELU_ELEMENTS_PER_TASK = 1 << 14, MIN_QUERY_ELEMENTS_PER_TASK = 1 << 12;
constexpr int FORWARD_ARRAY_COUNT = 4, BACKWARD_ARRAY_COUNT = 7;
constexpr int64_t PREFETCH_HEAD_DISTANCE = 2;

PyObject* compute_gelu(PyObject*, PyObject* arguments) {
  Buffer inputs, gradients, results;
  if (!PyArg_ParseTuple(arguments, "w*y*|y*", &results, &inputs, &gradients) ||
      !inputs.check_size("inputs", results.len) ||
      (gradients.obj != nullptr && !gradients.check_size("gradients", results.len))) {
    return nullptr;
  }
  return run_without_gil([&] {
    run_ranges(results.count_rows(1), MIN_GELU_ELEMENTS_PER_TASK, [&](int64_t start, int64_t stop) {
      get_selected_form().int8.fast.compute_gelu(inputs.get_floats() + start,
                                                 gradients.len > 0 ? gradients.get_floats() + start : nullptr,
                                                 stop - start, results.get_floats() + start);
    });
  });
}

bool has_attention_layout(const Buffer& array, const Buffer& query) {
  return array.ndim == 4 && std::equal(array.shape, array.shape + 4, query.shape) && array.len > 0 &&
         array.itemsize == sizeof(float) && array.strides[3] == sizeof(float) &&
         array.shape[2] <= MAX_ATTENTION_LENGTH && array.shape[3] <= MAX_HEAD_WIDTH &&
         array.shape[3] % HEAD_WIDTH_MULTIPLE == 0;
}

// Also prefetches a later head, because a head has more rows than hardware prefetchers have streams.
HeadMatrix select_head(const Buffer& array, int64_t row, int64_t head) {
  char* data = static_cast<char*>(array.buf) + row * array.strides[0] + head * array.strides[1];
  const char* later_data =
      data + std::min(PREFETCH_HEAD_DISTANCE, array.shape[1] - 1 - head) * array.strides[1];
  for (int64_t token = 0; token < array.shape[2]; ++token)
    __builtin_prefetch(later_data + token * array.strides[2]);
  return {reinterpret_cast<float*>(data), array.strides[2] / int64_t{sizeof(float)}};
}

PyObject* compute_attention(PyObject*, PyObject* arguments) {
  PyObject* list;
  Buffer log_sums, arrays[BACKWARD_ARRAY_COUNT];
  float scale;
  if (!PyArg_ParseTuple(arguments, "O!w*f", &PyList_Type, &list, &log_sums, &scale)) return nullptr;
  const Py_ssize_t array_count = PyList_Size(list);
  if (array_count != FORWARD_ARRAY_COUNT && array_count != BACKWARD_ARRAY_COUNT)
    return PyErr_Format(PyExc_ValueError, "arrays has %zd items, expected 4 or 7", array_count);
  for (int i = 0; i < array_count; ++i) {
    if (PyObject_GetBuffer(PyList_GetItem(list, i), &arrays[i], PyBUF_STRIDED) != 0) return nullptr;
    if (!has_attention_layout(arrays[i], arrays[0]))
      return PyErr_Format(PyExc_ValueError, "arrays[%d] has an unsupported shape, dtype or stride", i);
  }
  const Py_ssize_t* shape = arrays[0].shape;
  const int64_t row_count = shape[0], head_count = shape[1], length = shape[2], width = shape[3];
  if (!log_sums.check_shape("log_sums", row_count * head_count, length)) return nullptr;
  const FastKernels& kernels = get_selected_form().int8.fast;
  const auto kernel =
      array_count == FORWARD_ARRAY_COUNT ? kernels.compute_attention : kernels.compute_attention_gradients;
  return run_without_gil([&] {
    const int64_t min_count = divide_up(MIN_QUERY_ELEMENTS_PER_TASK, length * width);
    run_ranges(row_count * head_count, min_count, [&](int64_t start, int64_t stop) {
      for (int64_t index = start; index < stop; ++index) {
        HeadMatrix m[BACKWARD_ARRAY_COUNT] = {};
        for (int i = 0; i < array_count; ++i)
          m[i] = select_head(arrays[i], index / head_count, index % head_count);
        kernel({length, width, scale, log_sums.get_floats() + index * length, m[0], m[1], m[2], m[3], m[4],
                m[5], m[6]});
      }
    });
  });
}

PyObject* wake_pool_threads(PyObject*, PyObject*) {
  wake_threads();
  Py_RETURN_NONE;
}

}  // namespace

PyMethodDef fast_methods[] = {
    {"compute_gelu", compute_gelu, METH_VARARGS, nullptr},
    {"compute_attention", compute_attention, METH_VARARGS, nullptr},
    {"wake_threads", wake_pool_threads, METH_NOARGS, nullptr},
    {},
};

}  // namespace livestage
