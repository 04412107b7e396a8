// Argument handling for the functions of the Python module `_native`. A failed check sets an exception.
#pragma once

#include <Python.h>

#include <deque>
#include <functional>

#include "codec.h"
#include "int8_packing.h"
#include "thread_pool.h"

namespace livestage {

// A contiguous buffer argument.
struct Buffer : Py_buffer {
  Buffer() : Py_buffer{} {}
  ~Buffer() { PyBuffer_Release(this); }
  uint8_t* get_bytes() const { return static_cast<uint8_t*>(buf); }
  float* get_floats() const { return len > 0 ? static_cast<float*>(buf) : nullptr; }
  int64_t count_rows(int64_t column_count) const { return len / sizeof(float) / column_count; }

  bool check_size(const char* name, Py_ssize_t expected_size) const {
    if (len != expected_size)
      PyErr_Format(PyExc_ValueError, "%s has %zd bytes, expected %zd", name, len, expected_size);
    return len == expected_size;
  }
  bool check_shape(const char* name, int64_t row_count, int64_t column_count) const {
    return check_size(name, row_count * column_count * sizeof(float));
  }
};

struct WeightShape {
  long long output_count, input_count;
};

inline int parse_shape(PyObject* object, WeightShape* shape) {
  if (!PyArg_Parse(object, "(LL)", &shape->output_count, &shape->input_count)) return false;
  if (shape->output_count > 0 && shape->input_count > 0) return true;
  PyErr_Format(PyExc_ValueError, "shape must be positive, got %R", object);
  return false;
}

inline bool bind_weight(const Buffer& packed, PackedWeight& weight) {
  weight.set_memory(packed.buf);
  return packed.check_size("packed", weight.count_bytes());
}

// Returns whether `payload` has the size of a valid `range`. Otherwise it sets a Python exception.
inline bool check_payload(const GradientRange& range, const Buffer& payload) {
  if (range.bits != 32 && range.bits != 8 && range.bits != 4 && range.bits != 2) {
    PyErr_Format(PyExc_ValueError, "bits must be 32, 8, 4 or 2, got %d", range.bits);
  } else if (range.offset < 0 || range.offset % CODEC_BLOCK_ELEMENTS != 0) {
    PyErr_Format(PyExc_ValueError, "offset must be a non-negative multiple of %d, got %ld",
                 CODEC_BLOCK_ELEMENTS, range.offset);
  } else if (range.element_count < 0 || range.element_count / 4 > payload.len ||
             payload.len != get_encoded_size(range.bits, range.element_count)) {
    PyErr_Format(PyExc_ValueError, "a payload of %zd bytes does not encode %ld elements of %d bits",
                 payload.len, range.element_count, range.bits);
  }
  return !PyErr_Occurred();
}

inline PyObject* run_without_gil(const std::function<void()>& function) {
  PyThreadState* state = PyEval_SaveThread();
  try {
    function();
  } catch (const std::bad_alloc&) {
    PyEval_RestoreThread(state);
    return PyErr_NoMemory();
  }
  PyEval_RestoreThread(state);
  Py_RETURN_NONE;
}

// Like `run_without_gil`, for a `function` that leaves detached tasks. `owner` keeps their memory allocated,
// and is released by the first such call that finds none left.
inline PyObject* run_with_detached_tasks(PyObject* owner, const std::function<void()>& function) {
  static PyObject* const owners = PyList_New(0);
  if (owners == nullptr) return PyErr_NoMemory();
  if (!has_detached_tasks()) PyList_SetSlice(owners, 0, PyList_Size(owners), nullptr);
  PyObject* result = run_without_gil(function);
  if (has_detached_tasks() && PyList_Append(owners, owner) != 0) {
    run_tasks(0, {});
    Py_CLEAR(result);
  }
  return result;
}

}  // namespace livestage
