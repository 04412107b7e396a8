// The int8 functions of the Python module `_native`. `_native.pyi` documents them.
#include "int8_matmul.h"
#include "python_arguments.h"
#include "thread_pool.h"

namespace livestage {
namespace {

// Appends the rows of each array in the list `arrays` to `target`. `buffers` keeps them valid.
bool collect_rows(PyObject* arrays, const char* name, std::deque<Buffer>& buffers, RowList& target) {
  for (Py_ssize_t index = 0; index < PyList_Size(arrays); ++index) {
    Buffer& buffer = buffers.emplace_back();
    if (PyObject_GetBuffer(PyList_GetItem(arrays, index), &buffer, PyBUF_SIMPLE) != 0) return false;
    const int64_t row_count = buffer.count_rows(target.column_count);
    if (!buffer.check_shape(name, row_count, target.column_count)) return false;
    for (int64_t i = 0; i < row_count; ++i)
      target.rows.push_back(buffer.get_floats() + i * target.column_count);
  }
  return true;
}

PyObject* count_weight_bytes(PyObject*, PyObject* arguments) {
  WeightShape shape;
  if (!PyArg_ParseTuple(arguments, "O&", parse_shape, &shape)) return nullptr;
  return PyLong_FromLongLong(PackedWeight(shape.output_count, shape.input_count).count_bytes());
}

template <bool IsTransposed>
PyObject* pack_weight(PyObject*, PyObject* arguments) {
  WeightShape shape;
  Buffer packed, values;
  if (!PyArg_ParseTuple(arguments, "O&w*y*", parse_shape, &shape, &packed, &values)) return nullptr;
  PackedWeight weight(shape.output_count, shape.input_count);
  if (!bind_weight(packed, weight) || !values.check_shape("values", shape.output_count, shape.input_count))
    return nullptr;
  return run_without_gil([&] {
    if (IsTransposed) return pack_transposed_weight(values.get_floats(), weight);
    run_ranges(weight.matrix.panel_count, 1, [&](int64_t start, int64_t stop) {
      for (int64_t panel = start; panel < stop; ++panel) {
        pack_weight_panel(values.get_floats() + panel * PANEL_ROWS * shape.input_count, panel, weight);
      }
    });
  });
}

PyObject* compute_product(PyObject*, PyObject* arguments) {
  WeightShape shape;
  int is_transposed, refines_outliers;
  Buffer packed, inputs, bias, outputs;
  if (!PyArg_ParseTuple(arguments, "O&y*ppy*y*w*", parse_shape, &shape, &packed, &is_transposed,
                        &refines_outliers, &inputs, &bias, &outputs)) {
    return nullptr;
  }
  PackedWeight weight(shape.output_count, shape.input_count);
  const PackedMatrix& matrix = is_transposed ? weight.transposed : weight.matrix;
  const int64_t row_count = outputs.count_rows(matrix.row_count);
  if (!bind_weight(packed, weight) || !inputs.check_shape("inputs", row_count, matrix.depth) ||
      !bias.check_shape("bias", bias.len > 0, matrix.row_count)) {
    return nullptr;
  }
  if (row_count == 0) Py_RETURN_NONE;
  return run_without_gil([&] {
    compute_int8_product(inputs.get_floats(), row_count, weight, is_transposed, refines_outliers,
                         bias.get_floats(), outputs.get_floats());
  });
}

constexpr char GRADIENT_CAPSULE_NAME[] = "WeightGradient";

int parse_gradient(PyObject* capsule, WeightGradient** gradient) {
  *gradient = static_cast<WeightGradient*>(PyCapsule_GetPointer(capsule, GRADIENT_CAPSULE_NAME));
  return *gradient != nullptr;
}

void delete_gradient(PyObject* capsule) {
  if (WeightGradient* gradient; parse_gradient(capsule, &gradient)) delete gradient;
}

PyObject* pack_weight_gradient(PyObject*, PyObject* arguments) try {
  WeightShape shape;
  PyObject *gradient_arrays, *input_arrays;
  int is_transposed;
  Buffer bias_gradient;
  if (!PyArg_ParseTuple(arguments, "O&O!O!pw*", parse_shape, &shape, &PyList_Type, &gradient_arrays,
                        &PyList_Type, &input_arrays, &is_transposed, &bias_gradient)) {
    return nullptr;
  }
  std::deque<Buffer> buffers;
  RowList gradients{{}, shape.output_count}, inputs{{}, shape.input_count};
  if (!collect_rows(gradient_arrays, "an array in output_gradients", buffers, gradients) ||
      !collect_rows(input_arrays, "an array in inputs", buffers, inputs) ||
      !bias_gradient.check_shape("bias_gradient", 1, shape.output_count)) {
    return nullptr;
  }
  if (inputs.rows.empty() || inputs.rows.size() != gradients.rows.size()) {
    return PyErr_Format(PyExc_ValueError,
                        "inputs has %zu rows and output_gradients has %zu, expected equal positive counts",
                        inputs.rows.size(), gradients.rows.size());
  }
  WeightGradient* gradient = nullptr;
  Py_XDECREF(run_without_gil(
      [&] { gradient = new WeightGradient(gradients, inputs, is_transposed, bias_gradient.get_floats()); }));
  PyObject* capsule = gradient ? PyCapsule_New(gradient, GRADIENT_CAPSULE_NAME, delete_gradient) : nullptr;
  if (capsule == nullptr) delete gradient;
  return capsule;
} catch (const std::bad_alloc&) {
  return PyErr_NoMemory();
}

PyObject* write_weight_gradient(PyObject*, PyObject* arguments) {
  WeightGradient* gradient;
  int accumulate;
  Buffer target;
  if (!PyArg_ParseTuple(arguments, "O&pw*", parse_gradient, &gradient, &accumulate, &target) ||
      !target.check_shape("target", gradient->row_count, gradient->column_count)) {
    return nullptr;
  }
  return run_without_gil([&] { gradient->write_values(accumulate, target.get_floats()); });
}

PyObject* encode_weight_gradient(PyObject*, PyObject* arguments) {
  WeightGradient* gradient;
  GradientRange range;
  int64_t start;
  int shard;
  Buffer output;
  if (!PyArg_ParseTuple(arguments, "O&ikllliw*", parse_gradient, &gradient, &range.bits, &range.seed,
                        &range.offset, &start, &range.element_count, &shard, &output) ||
      !check_payload(range, output)) {
    return nullptr;
  }
  const int64_t count = range.element_count, column_count = gradient->column_count;
  if (shard < 0 || start < 0 || count == 0 || start > gradient->row_count * column_count - count ||
      (start | count | column_count) % CODEC_BLOCK_ELEMENTS != 0) {
    return PyErr_Format(PyExc_ValueError, "shard=%d, start=%ld or element_count=%ld is invalid for %ld x %ld",
                        shard, start, count, gradient->row_count, column_count);
  }
  return run_with_detached_tasks(arguments,
                                 [&] { gradient->encode_values(range, start, shard, output.get_bytes()); });
}

}  // namespace

PyMethodDef int8_methods[] = {
    {"count_int8_weight_bytes", count_weight_bytes, METH_VARARGS, nullptr},
    {"pack_int8_weight", pack_weight<false>, METH_VARARGS, nullptr},
    {"pack_transposed_int8_weight", pack_weight<true>, METH_VARARGS, nullptr},
    {"compute_int8_product", compute_product, METH_VARARGS, nullptr},
    {"pack_int8_weight_gradient", pack_weight_gradient, METH_VARARGS, nullptr},
    {"write_int8_weight_gradient", write_weight_gradient, METH_VARARGS, nullptr},
    {"encode_int8_weight_gradient", encode_weight_gradient, METH_VARARGS, nullptr},
    {},
};

}  // namespace livestage
