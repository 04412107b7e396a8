// The functions of the Python module `_native` for `fast_operators.h` and `dense_block.h`.
// `_native.pyi` documents them.
#include <Python.h>

#include <algorithm>

#include "dense_block.h"
#include "fast_operators.h"
#include "python_arguments.h"
#include "thread_pool.h"

namespace livestage {
namespace {

PyObject* compute_gelu(PyObject*, PyObject* arguments) {
  Buffer inputs, gradients, results;
  if (!PyArg_ParseTuple(arguments, "w*y*|y*", &results, &inputs, &gradients) ||
      !inputs.check_size("inputs", results.len) ||
      (gradients.obj != nullptr && !gradients.check_size("gradients", results.len))) {
    return nullptr;
  }
  return run_without_gil([&] {
    run_gelu(inputs.get_floats(), gradients.get_floats(), results.count_rows(1), results.get_floats());
  });
}

PyObject* fill_mask(PyObject*, PyObject* arguments) {
  Buffer results;
  unsigned long long seed;
  double probability;
  if (!PyArg_ParseTuple(arguments, "w*Kd", &results, &seed, &probability)) return nullptr;
  return run_without_gil([&] { draw_mask(seed, probability, results.count_rows(1), results.get_floats()); });
}

bool is_head_supported(int64_t length, int64_t width) {
  return length > 0 && length <= MAX_ATTENTION_LENGTH && width > 0 && width <= MAX_HEAD_WIDTH &&
         width % HEAD_WIDTH_MULTIPLE == 0;
}

// The key and the value may have a divisor of the query's head count.
bool has_attention_layout(const Buffer& array, const Buffer& query, bool is_shared) {
  return array.ndim == 4 && array.shape[0] == query.shape[0] && array.shape[1] > 0 &&
         (is_shared ? query.shape[1] % array.shape[1] == 0 : query.shape[1] == array.shape[1]) &&
         std::equal(array.shape + 2, array.shape + 4, query.shape + 2) && array.itemsize == sizeof(float) &&
         array.strides[3] == sizeof(float) && is_head_supported(array.shape[2], array.shape[3]);
}

PyObject* compute_attention(PyObject*, PyObject* arguments) {
  PyObject* list;
  Buffer log_sums, arrays[BACKWARD_ARRAY_COUNT];
  float scale;
  int is_causal;
  if (!PyArg_ParseTuple(arguments, "O!w*fp", &PyList_Type, &list, &log_sums, &scale, &is_causal))
    return nullptr;
  const Py_ssize_t array_count = PyList_Size(list);
  if (array_count != FORWARD_ARRAY_COUNT && array_count != BACKWARD_ARRAY_COUNT)
    return PyErr_Format(PyExc_ValueError, "arrays has %zd items, expected 4 or 7", array_count);
  for (int i = 0; i < array_count; ++i) {
    if (PyObject_GetBuffer(PyList_GetItem(list, i), &arrays[i], PyBUF_STRIDED) != 0) return nullptr;
    if (!has_attention_layout(arrays[i], arrays[0], i == 1 || i == 2))
      return PyErr_Format(PyExc_ValueError, "arrays[%d] has an unsupported shape, dtype or stride", i);
  }
  const Py_ssize_t* shape = arrays[0].shape;
  if (!log_sums.check_shape("log_sums", shape[0] * shape[1], shape[2])) return nullptr;
  Attention attention{shape[0], shape[1], shape[2], shape[3], scale, log_sums.get_floats(), is_causal != 0};
  for (int i = 0; i < array_count; ++i) {
    const Py_ssize_t *strides = arrays[i].strides, size = sizeof(float);
    attention.arrays[i] = {arrays[i].get_floats(), strides[0] / size, strides[1] / size, strides[2] / size,
                           shape[1] / arrays[i].shape[1]};
  }
  return run_without_gil([&] { run_phases({{plan_attention(attention)}}); });
}

PyObject* compute_dense_block(PyObject*, PyObject* arguments) {
  constexpr int FORWARD_COUNT = 11, BACKWARD_COUNT = 13;
  Buffer packed[4];
  PyObject *list, *owner;
  Py_ssize_t width, attention_width, hidden_width, row_count, length, head_count;
  float epsilon;
  if (!PyArg_ParseTuple(arguments, "(y*y*y*y*)O!(nnn)nnnfO", packed, packed + 1, packed + 2, packed + 3,
                        &PyList_Type, &list, &row_count, &length, &width, &attention_width, &hidden_width,
                        &head_count, &epsilon, &owner)) {
    return nullptr;
  }
  if (std::min({row_count, width, hidden_width, head_count}) < 1 || attention_width % head_count != 0 ||
      !is_head_supported(length, attention_width / head_count)) {
    return PyErr_Format(
        PyExc_ValueError,
        "shape=(%zd, %zd, %zd), attention_width=%zd, hidden_width=%zd, head_count=%zd is unsupported",
        row_count, length, width, attention_width, hidden_width, head_count);
  }
  PackedWeight weights[] = {
      {3 * attention_width, width}, {width, attention_width}, {hidden_width, width}, {width, hidden_width}};
  for (int i = 0; i < 4; ++i) {
    if (!bind_weight(packed[i], weights[i])) return nullptr;
  }
  const Py_ssize_t array_count = PyList_Size(list), token_count = row_count * length;
  if (array_count != FORWARD_COUNT && array_count != BACKWARD_COUNT)
    return PyErr_Format(PyExc_ValueError, "arrays has %zd items, expected 11 or 13", array_count);
  int index = 0;
  const auto take_array = [&](const char* name, int64_t count) -> float* {
    unsigned long address;
    Py_ssize_t size, expected_size = count * sizeof(float);
    if (PyErr_Occurred() || !PyArg_Parse(PyList_GetItem(list, index++), "(kn)", &address, &size))
      return nullptr;
    if (size != expected_size)
      PyErr_Format(PyExc_ValueError, "%s has %zd bytes, expected %zd", name, size, expected_size);
    return reinterpret_cast<float*>(address);
  };
  const auto take_rows = [&](const char* name, int64_t size) { return take_array(name, token_count * size); };
  // clang-format off
  const DenseBlock block{
      row_count, length, head_count, epsilon, weights[0], weights[1], weights[2], weights[3],
      take_array("norm_weight", width), take_array("norm_bias", width), take_rows("input", width),
      take_rows("statistics", 2), take_rows("projected", 3 * attention_width),
      take_rows("log_sums", head_count), take_rows("hidden", hidden_width)};
  // clang-format on
  if (array_count == FORWARD_COUNT) {
    const DenseBlockOutputs outputs{take_rows("normalized", width), take_rows("attended", attention_width),
                                    take_rows("activated", hidden_width), take_rows("output", width)};
    if (PyErr_Occurred()) return nullptr;
    return run_with_detached_tasks(arguments, [&] { compute_block_outputs(block, outputs); });
  }
  const DenseBlockGradients gradients{
      take_rows("output_gradient", width),
      take_rows("projected_gradient", 3 * attention_width),
      take_rows("hidden_gradient", hidden_width),
      take_rows("input_gradient", width),
      {take_array("norm_weight_gradient", width), take_array("norm_bias_gradient", width)}};
  if (PyErr_Occurred()) return nullptr;
  return run_with_detached_tasks(arguments, [&] { compute_block_gradients(block, gradients); });
}

PyObject* wake_pool_threads(PyObject*, PyObject*) {
  wake_threads();
  Py_RETURN_NONE;
}

}  // namespace

PyMethodDef fast_methods[] = {
    {"compute_gelu", compute_gelu, METH_VARARGS, nullptr},
    {"draw_mask", fill_mask, METH_VARARGS, nullptr},
    {"compute_attention", compute_attention, METH_VARARGS, nullptr},
    {"compute_dense_block", compute_dense_block, METH_VARARGS, nullptr},
    {"wake_threads", wake_pool_threads, METH_NOARGS, nullptr},
    {},
};

}  // namespace livestage
