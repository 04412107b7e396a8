#include "codec_module.h"

#include "codec.h"

namespace livestage::python {
namespace {

struct ByteBuffer : Py_buffer {
  ByteBuffer() : Py_buffer{} {}
  ~ByteBuffer() { PyBuffer_Release(this); }
  uint8_t* get_bytes() const { return static_cast<uint8_t*>(buf); }
};

// Returns whether `payload` has the size of a valid `range`. Otherwise it sets a Python exception.
bool check_payload(const GradientRange& range, const ByteBuffer& payload) {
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

}  // namespace

PyObject* encode_gradient(PyObject*, PyObject* arguments) {
  GradientRange range;
  ByteBuffer values, output;
  int shard;
  if (!PyArg_ParseTuple(arguments, "ikly*iw*", &range.bits, &range.seed, &range.offset, &values, &shard,
                        &output)) {
    return nullptr;
  }
  if (shard < 0) return PyErr_Format(PyExc_ValueError, "shard must not be negative, got %d", shard);
  range.element_count = values.len / sizeof(float);
  if (!check_payload(range, output)) return nullptr;
  PyThreadState* state = PyEval_SaveThread();
  livestage::encode_gradient(range, static_cast<UnalignedFloat*>(values.buf), shard, output.get_bytes());
  PyEval_RestoreThread(state);
  Py_RETURN_NONE;
}

PyObject* decode_gradient(PyObject*, PyObject* arguments) {
  GradientRange range;
  ByteBuffer payload, output;
  if (!PyArg_ParseTuple(arguments, "ikly*w*", &range.bits, &range.seed, &range.offset, &payload, &output)) {
    return nullptr;
  }
  range.element_count = output.len / sizeof(float);
  if (!check_payload(range, payload)) return nullptr;
  PyThreadState* state = PyEval_SaveThread();
  livestage::decode_gradient(range, payload.get_bytes(), static_cast<UnalignedFloat*>(output.buf));
  PyEval_RestoreThread(state);
  Py_RETURN_NONE;
}

PyObject* add_gradients(PyObject*, PyObject* arguments) {
  GradientRange range;
  PyObject* tuple;
  ByteBuffer output;
  if (!PyArg_ParseTuple(arguments, "ikllO!w*", &range.bits, &range.seed, &range.offset, &range.element_count,
                        &PyTuple_Type, &tuple, &output) ||
      !check_payload(range, output)) {
    return nullptr;
  }
  std::vector<ByteBuffer> buffers(PyTuple_Size(tuple));
  std::vector<const uint8_t*> pieces;
  for (ByteBuffer& buffer : buffers) {
    PyObject* piece = PyTuple_GetItem(tuple, pieces.size());
    if (PyObject_GetBuffer(piece, &buffer, PyBUF_SIMPLE) != 0 || !check_payload(range, buffer)) return nullptr;
    pieces.push_back(buffer.get_bytes());
  }
  PyThreadState* state = PyEval_SaveThread();
  const double squared_norm = livestage::add_gradients(range, pieces, output.get_bytes());
  PyEval_RestoreThread(state);
  return PyFloat_FromDouble(squared_norm);
}

}  // namespace livestage::python
