// The functions of the Python module `_native` with which the contract notices a changed container and an
// attribute's read. Each runs on hundreds of objects in each layer of a pass. `_native.pyi` documents them.
#include <Python.h>

#include <algorithm>
#include <vector>

namespace livestage {
namespace {

bool append_iterated_items(PyObject* iterable, std::vector<uintptr_t>& words) {
  PyObject* iterator = iterable == nullptr ? nullptr : PyObject_GetIter(iterable);
  if (iterator == nullptr) return false;
  while (PyObject* item = PyIter_Next(iterator)) {
    words.push_back(reinterpret_cast<uintptr_t>(item));
    Py_DECREF(item);
  }
  Py_DECREF(iterator);
  return !PyErr_Occurred();
}

bool append_container(PyObject* container, std::vector<uintptr_t>& words) {
  const Py_ssize_t size = PyObject_Size(container);
  words.push_back(size);
  if (size <= 0) return size == 0;
  if (PyDict_CheckExact(container)) {  // This reads neither the keys' nor the values' memory.
    PyObject *key, *value;
    for (Py_ssize_t position = 0; PyDict_Next(container, &position, &key, &value);)
      words.insert(words.end(), {reinterpret_cast<uintptr_t>(key), reinterpret_cast<uintptr_t>(value)});
    return true;
  }
  if (!append_iterated_items(container, words)) return false;
  if (!PyDict_Check(container)) return true;
  PyObject* values = PyObject_CallMethod(container, "values", nullptr);
  const bool is_complete = append_iterated_items(values, words);
  Py_XDECREF(values);
  return is_complete;
}

PyObject* encode_item_identities(PyObject*, PyObject* containers) try {
  std::vector<uintptr_t> words;
  for (Py_ssize_t index = 0; index < PyList_Size(containers); ++index) {
    // A layer's products have evicted the containers from the caches.
    __builtin_prefetch(PyList_GetItem(containers, std::min(index + 16, PyList_Size(containers) - 1)), 1);
    if (!append_container(PyList_GetItem(containers, index), words)) return nullptr;
  }
  if (PyErr_Occurred()) return nullptr;
  return PyBytes_FromStringAndSize(reinterpret_cast<char*>(words.data()), words.size() * sizeof(uintptr_t));
} catch (const std::bad_alloc&) {
  return PyErr_NoMemory();
}

// Returns false if it has raised an exception.
bool report_read(PyObject* tables, PyObject* owner, PyObject* name) {
  static PyObject* const reads_name = PyUnicode_InternFromString("reads");
  PyObject* key = PyLong_FromVoidPtr(owner);
  for (Py_ssize_t index = 0; !PyErr_Occurred() && index < PyList_Size(tables); ++index) {
    PyObject* observer = PyDict_GetItemWithError(PyList_GetItem(tables, index), key);
    PyObject* reads = observer == nullptr ? nullptr : PyObject_GetAttr(observer, reads_name);
    if (reads != nullptr && PySequence_Contains(reads, name) == 0)
      Py_XDECREF(PyObject_CallMethod(observer, "record_read", "(O)", name));
    Py_XDECREF(reads);
  }
  Py_XDECREF(key);
  return !PyErr_Occurred();
}

// `settings` has the arguments of `create_attribute_getter`.
PyObject* get_observed_attribute(PyObject* settings, PyObject* const* arguments, Py_ssize_t count) {
  if (count != 2)
    return PyErr_Format(PyExc_TypeError, "expected an object and a name, got %zd arguments", count);
  PyObject *owner = arguments[0], *name = arguments[1];
  // For an instance of a subclass, that subclass has reported the access.
  if (reinterpret_cast<PyObject*>(Py_TYPE(owner)) == PyTuple_GetItem(settings, 0) &&
      !report_read(PyTuple_GetItem(settings, 2), owner, name)) {
    return nullptr;
  }
  return PyObject_CallFunctionObjArgs(PyTuple_GetItem(settings, 1), owner, name, nullptr);
}

PyObject* create_attribute_getter(PyObject*, PyObject* arguments) {
  static PyMethodDef definition{"__getattribute__",
                                PyCFunction(reinterpret_cast<void*>(get_observed_attribute)), METH_FASTCALL,
                                nullptr};
  PyObject* item;
  if (!PyArg_ParseTuple(arguments, "O!OO!", &PyType_Type, &item, &item, &PyList_Type, &item)) return nullptr;
  return PyCFunction_New(&definition, arguments);
}

}  // namespace

PyMethodDef container_methods[] = {
    {"encode_item_identities", encode_item_identities, METH_O, nullptr},
    {"create_attribute_getter", create_attribute_getter, METH_VARARGS, nullptr},
    {},
};

}  // namespace livestage
