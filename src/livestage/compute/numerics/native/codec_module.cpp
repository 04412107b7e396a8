#include "codec_module.h"

#include "python_arguments.h"
#include "thread_pool.h"

namespace livestage::python {

PyObject* encode_gradient(PyObject*, PyObject* arguments) {
  GradientRange range;
  Buffer values, output;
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
  Buffer payload, output;
  if (!PyArg_ParseTuple(arguments, "ikly*w*", &range.bits, &range.seed, &range.offset, &payload, &output)) {
    return nullptr;
  }
  range.element_count = output.len / sizeof(float);
  if (!check_payload(range, payload)) return nullptr;
  return run_without_gil([&] {
    const IeeeModeGuard guard;
    livestage::decode_gradient(range, payload.get_bytes(), static_cast<UnalignedFloat*>(output.buf));
  });
}

PyObject* add_gradients(PyObject*, PyObject* arguments) {
  GradientRange range;
  PyObject* tuple;
  Buffer output;
  if (!PyArg_ParseTuple(arguments, "ikllO!w*", &range.bits, &range.seed, &range.offset, &range.element_count,
                        &PyTuple_Type, &tuple, &output) ||
      !check_payload(range, output)) {
    return nullptr;
  }
  std::vector<Buffer> buffers(PyTuple_Size(tuple));
  std::vector<const uint8_t*> pieces;
  for (Buffer& buffer : buffers) {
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
