// `update_parameters` of the Python module `_native`. `_native.pyi` documents it.
#include "python_arguments.h"
#include "thread_pool.h"
#include "update.h"

namespace livestage {
namespace {

int parse_coefficients(PyObject* item, AdamUpdate* u) {
  return PyArg_Parse(item, "(fffffffff)", &u->gradient_divisor, &u->penalty, &u->weight_factor,
                     &u->average_fraction, &u->square_decay, &u->square_fraction, &u->root_correction,
                     &u->epsilon, &u->step_size);
}

bool check_target(const Buffer& target, int64_t offset, int64_t size) {
  if (offset < 0 || offset % CACHE_LINE_BYTES != 0 || offset > target.len - round_up(size, CACHE_LINE_BYTES)) {
    return PyErr_Format(PyExc_ValueError, "target offset %ld is unaligned or out of range", offset);
  }
  return true;
}

// Call it once the rest of `update` is parsed. The parameter has `count` elements.
bool parse_prediction(PyObject* item, const Buffer& target, Buffer& previous, int64_t count,
                      ParameterUpdate& update) {
  Prediction& prediction = update.prediction.emplace();
  int64_t* offsets = prediction.target_offsets;
  PyObject* coefficients;
  if (!PyArg_Parse(item, "(y*(lll)O)", &previous, offsets, offsets + 1, offsets + 2, &coefficients) ||
      (update.gradient != nullptr && !parse_coefficients(coefficients, &prediction.adam))) {
    return false;
  }
  prediction.previous = previous.get_bytes();
  if (uintptr_t(prediction.previous) % CACHE_LINE_BYTES != 0) {
    return PyErr_Format(PyExc_ValueError, "the previous prediction at %p is unaligned", previous.buf);
  }
  const int64_t size = update.packed ? count : count * sizeof(float);
  return previous.check_size("the previous prediction", round_up(size, CACHE_LINE_BYTES)) &&
         check_target(target, offsets[0], size) && check_target(target, offsets[1], size) &&
         (!update.packed || check_target(target, offsets[2], update.packed->matrix.row_count * sizeof(float)));
}

// `buffers` keeps the pointers of `update` valid.
bool parse_update(PyObject* item, const Buffer& target, std::deque<Buffer>& buffers,
                  ParameterUpdate& update) {
  Buffer* sources[] = {&buffers.emplace_back(), &buffers.emplace_back(), &buffers.emplace_back()};
  Buffer &gradient = buffers.emplace_back(), &packed = buffers.emplace_back();
  AdamUpdate& u = update.adam;
  GradientRange& encoding = update.encoding;
  int64_t* offsets = update.target_offsets;
  PyObject *step, *quantized, *prediction;
  if (!PyArg_Parse(item, "(lll(y*y*y*)(lll)OOO)", &update.start, &update.stop, &update.unit_size, sources[0],
                   sources[1], sources[2], offsets, offsets + 1, offsets + 2, &step, &quantized,
                   &prediction)) {
    return false;
  }
  const int64_t count = sources[0]->count_rows(1);
  for (int i = 0; i < 3; ++i) {
    if (!sources[i]->check_shape("a source", 1, count)) return false;
    if (!check_target(target, offsets[i], sources[i]->len)) return false;
  }
  u.weights = sources[0]->get_floats(), u.averages = sources[1]->get_floats();
  u.squares = sources[2]->get_floats();
  if (step != Py_None &&
      !(PyArg_Parse(step, "((ikly*)O&)", &encoding.bits, &encoding.seed, &encoding.offset, &gradient,
                    parse_coefficients, &u) &&
        check_payload({encoding.bits, encoding.seed, encoding.offset, count}, gradient))) {
    return false;
  }
  update.gradient = gradient.get_bytes();
  int64_t panel_size = 1;
  if (WeightShape shape; quantized != Py_None) {
    if (!PyArg_Parse(quantized, "(O&w*)", parse_shape, &shape, &packed) ||
        !sources[0]->check_shape("a source", shape.output_count, shape.input_count) ||
        !bind_weight(packed, update.packed.emplace(shape.output_count, shape.input_count))) {
      return false;
    }
    panel_size = PANEL_ROWS * shape.input_count;
  }
  const int64_t unit_size = update.unit_size;
  if (unit_size <= 0 || unit_size % panel_size != 0 || unit_size % CODEC_BLOCK_ELEMENTS != 0 ||
      update.start < 0 || update.start > update.stop || update.stop > count ||
      update.start % unit_size != 0 || (update.stop % unit_size != 0 && update.stop != count)) {
    return PyErr_Format(PyExc_ValueError, "start=%ld, stop=%ld and unit_size=%ld do not fit %ld elements",
                        update.start, update.stop, unit_size, count);
  }
  return prediction == Py_None || parse_prediction(prediction, target, buffers.emplace_back(), count, update);
}

PyObject* update_image(PyObject*, PyObject* arguments) try {
  PyObject* items;
  Buffer target, written_sizes, digests;
  int64_t chunk_size;
  if (!PyArg_ParseTuple(arguments, "O!w*lw*w*", &PyList_Type, &items, &target, &chunk_size, &written_sizes,
                        &digests)) {
    return nullptr;
  }
  if (chunk_size <= 0 || chunk_size % HASH_BLOCK_BYTES != 0 ||
      uintptr_t(target.buf) % CACHE_LINE_BYTES != 0) {
    return PyErr_Format(PyExc_ValueError, "chunk_size=%ld or target at %p is unaligned", chunk_size,
                        target.buf);
  }
  const int64_t chunk_count = divide_up(target.len, chunk_size);
  if (!written_sizes.check_size("written_sizes", chunk_count * sizeof(int64_t)) ||
      !digests.check_size("digests", chunk_count * sizeof(Digest))) {
    return nullptr;
  }
  std::deque<Buffer> buffers;
  std::vector<ParameterUpdate> updates(PyList_Size(items));
  for (size_t index = 0; index < updates.size(); ++index) {
    if (!parse_update(PyList_GetItem(items, index), target, buffers, updates[index])) return nullptr;
  }
  const TargetImage image{target.get_bytes(), chunk_size, static_cast<int64_t*>(written_sizes.buf),
                          static_cast<Digest*>(digests.buf)};
  return run_without_gil([&] { update_parameters(updates, image); });
} catch (const std::bad_alloc&) {
  return PyErr_NoMemory();
}

bool check_quantized(const WeightShape& shape, const Buffer& integers, const Buffer& scales) {
  return integers.check_size("integers", shape.output_count * shape.input_count) &&
         scales.check_shape("scales", 1, shape.output_count);
}

PyObject* quantize_weight(PyObject*, PyObject* arguments) {
  WeightShape shape;
  Buffer values, integers, scales;
  if (!PyArg_ParseTuple(arguments, "O&y*w*w*", parse_shape, &shape, &values, &integers, &scales) ||
      !values.check_shape("values", shape.output_count, shape.input_count) ||
      !check_quantized(shape, integers, scales)) {
    return nullptr;
  }
  return run_without_gil([&] {
    run_ranges(shape.output_count, PANEL_ROWS, [&](int64_t start, int64_t stop) {
      const int64_t offset = start * shape.input_count;
      quantize_weight_rows(values.get_floats() + offset, stop - start, shape.input_count,
                           integers.get_bytes() + offset, scales.get_floats() + start);
    });
  });
}

PyObject* dequantize_weight(PyObject*, PyObject* arguments) {
  WeightShape shape;
  Buffer values, integers, scales;
  if (!PyArg_ParseTuple(arguments, "O&w*y*y*", parse_shape, &shape, &values, &integers, &scales) ||
      !values.check_shape("values", shape.output_count, shape.input_count) ||
      !check_quantized(shape, integers, scales)) {
    return nullptr;
  }
  return run_without_gil([&] {
    run_ranges(shape.output_count, PANEL_ROWS, [&](int64_t start, int64_t stop) {
      for (int64_t row = start, count = shape.input_count; row < stop; ++row) {
        const uint8_t* source = integers.get_bytes() + row * count;
        float *__restrict target = values.get_floats() + row * count, scale = scales.get_floats()[row];
        for (int64_t i = 0; i < count; ++i) target[i] = (source[i] - UNSIGNED_OFFSET) * scale;
      }
    });
  });
}

PyObject* pack_quantized_weight(PyObject*, PyObject* arguments) {
  WeightShape shape;
  Buffer packed, integers, scales;
  if (!PyArg_ParseTuple(arguments, "O&w*y*y*", parse_shape, &shape, &packed, &integers, &scales)) {
    return nullptr;
  }
  PackedWeight weight(shape.output_count, shape.input_count);
  if (!bind_weight(packed, weight) || !check_quantized(shape, integers, scales)) return nullptr;
  return run_without_gil([&] {
    run_ranges(weight.matrix.panel_count, 1, [&](int64_t start, int64_t stop) {
      for (int64_t panel = start; panel < stop; ++panel) {
        pack_quantized_panel(integers.get_bytes() + panel * PANEL_ROWS * shape.input_count,
                             scales.get_floats() + panel * PANEL_ROWS, panel, weight);
      }
    });
  });
}

}  // namespace

PyMethodDef update_methods[] = {
    {"update_parameters", update_image, METH_VARARGS, nullptr},
    {"quantize_int8_weight", quantize_weight, METH_VARARGS, nullptr},
    {"dequantize_int8_weight", dequantize_weight, METH_VARARGS, nullptr},
    {"pack_quantized_weight", pack_quantized_weight, METH_VARARGS, nullptr},
    {},
};

}  // namespace livestage
