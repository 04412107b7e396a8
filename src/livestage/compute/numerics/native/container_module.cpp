// The function of the Python module `_native` with which the contract notices a changed container. It runs
// twice for each layer of each pass, on all of a model's objects. `_native.pyi` documents it.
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

}  // namespace

PyMethodDef container_methods[] = {{"encode_item_identities", encode_item_identities, METH_O, nullptr}, {}};

}  // namespace livestage
