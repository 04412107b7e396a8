// The gradient codec's functions in the Python module `_native`.
#pragma once

#include <Python.h>

namespace livestage::python {

PyObject* encode_gradient(PyObject*, PyObject* arguments);
PyObject* decode_gradient(PyObject*, PyObject* arguments);
PyObject* add_gradients(PyObject*, PyObject* arguments);

}  // namespace livestage::python
