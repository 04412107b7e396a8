// The Python module `_native`. `_native.pyi` documents its functions.
#include <Python.h>
#include <dlfcn.h>

#include <cstring>
#include <stdexcept>

#include "codec_module.h"
#include "matmul.h"
#include "python_arguments.h"
#include "replacements.h"
#include "thread_pool.h"

namespace {

PyObject* replace_library_functions(PyObject*, PyObject*) {
  void* library = dlopen("libtorch_cpu.so", RTLD_NOW | RTLD_NOLOAD);
  if (library == nullptr) return PyErr_Format(PyExc_RuntimeError, "the library is not loaded");
  try {
    livestage::Replacements replacements;
    livestage::add_blas_replacements(replacements);
    livestage::add_vector_math_replacements(replacements, library);
    livestage::add_openmp_replacements(replacements, library);
    livestage::add_split_operator_replacements(replacements, library);
    livestage::rebind_functions(library, replacements);
  } catch (const std::exception& error) {
    return PyErr_Format(PyExc_RuntimeError, "%s", error.what());
  }
  Py_RETURN_NONE;
}

PyObject* set_thread_count(PyObject*, PyObject* arguments) {
  int thread_count;
  if (!PyArg_ParseTuple(arguments, "i", &thread_count)) return nullptr;
  if (thread_count < 1)
    return PyErr_Format(PyExc_ValueError, "thread_count must be positive, got %d", thread_count);
  livestage::set_thread_count(thread_count);
  Py_RETURN_NONE;
}

PyObject* set_part_count(PyObject*, PyObject* arguments) {
  int part_count;
  if (!PyArg_ParseTuple(arguments, "i", &part_count)) return nullptr;
  livestage::set_part_count(part_count);
  Py_RETURN_NONE;
}

PyObject* set_operator_splitting(PyObject*, PyObject* is_enabled) {
  return PyBool_FromLong(livestage::set_operator_splitting(is_enabled == Py_True));
}

PyObject* list_kernel_forms(PyObject*, PyObject*) {
  const auto& forms = livestage::get_supported_forms();
  PyObject* names = PyList_New(forms.size());
  for (size_t i = 0; names != nullptr && i < forms.size(); ++i) {
    PyObject* name = PyUnicode_FromString(forms[i].name);
    if (name == nullptr || PyList_SetItem(names, i, name) != 0) Py_CLEAR(names);
  }
  return names;
}

PyObject* select_kernel_form(PyObject*, PyObject* arguments) {
  const char* name;
  if (!PyArg_ParseTuple(arguments, "s", &name)) return nullptr;
  for (const auto& form : livestage::get_supported_forms()) {
    if (std::strcmp(form.name, name) == 0) {
      livestage::run_tasks(0, {});  // A detached task must end in the form in which it began.
      livestage::select_form(form);
      Py_RETURN_NONE;
    }
  }
  return PyErr_Format(PyExc_ValueError, "this CPU does not support kernel form '%s'", name);
}

PyObject* run_fma_loop(PyObject*, PyObject* arguments) {
  long long iteration_count;
  if (!PyArg_ParseTuple(arguments, "L", &iteration_count)) return nullptr;
  return PyFloat_FromDouble(livestage::get_selected_form().run_fma_loop(iteration_count));
}

PyObject* compute_squared_norm(PyObject*, PyObject* arguments) {
  livestage::Buffer values;
  if (!PyArg_ParseTuple(arguments, "y*", &values)) return nullptr;
  PyThreadState* state = PyEval_SaveThread();
  const double sum = livestage::compute_squared_norm(values.get_floats(), values.count_rows(1));
  PyEval_RestoreThread(state);
  return PyFloat_FromDouble(sum);
}

PyMethodDef methods[] = {
    {"replace_library_functions", replace_library_functions, METH_NOARGS, nullptr},
    {"set_thread_count", set_thread_count, METH_VARARGS, nullptr},
    {"set_part_count", set_part_count, METH_VARARGS, nullptr},
    {"set_operator_splitting", set_operator_splitting, METH_O, nullptr},
    {"list_kernel_forms", list_kernel_forms, METH_NOARGS, nullptr},
    {"select_kernel_form", select_kernel_form, METH_VARARGS, nullptr},
    {"encode_gradient", livestage::python::encode_gradient, METH_VARARGS, nullptr},
    {"decode_gradient", livestage::python::decode_gradient, METH_VARARGS, nullptr},
    {"add_gradients", livestage::python::add_gradients, METH_VARARGS, nullptr},
    {"run_fma_loop", run_fma_loop, METH_VARARGS, nullptr},
    {"compute_squared_norm", compute_squared_norm, METH_VARARGS, nullptr},
    {},
};

PyModuleDef module = {
    PyModuleDef_HEAD_INIT, "_native", nullptr, -1, methods, nullptr, nullptr, nullptr, nullptr};

}  // namespace

namespace livestage {
extern PyMethodDef boundary_methods[], container_methods[], convolution_methods[], recurrence_methods[];
extern PyMethodDef fast_methods[], int8_methods[], layer_methods[], update_methods[];
}

PyMODINIT_FUNC PyInit__native() {
  PyObject* result = PyModule_Create(&module);
  for (PyMethodDef* functions : {livestage::boundary_methods, livestage::container_methods, livestage::convolution_methods,
                                 livestage::layer_methods, livestage::recurrence_methods,
                                 livestage::fast_methods, livestage::int8_methods, livestage::update_methods}) {
    if (result != nullptr && PyModule_AddFunctions(result, functions) != 0) Py_CLEAR(result);
  }
  return result;
}
