// The time loops of LSTM and GRU layers in the Python module `_native`, with PyTorch's order of gates.
// Apart from the products and SLEEF's functions, every operation is IEEE-exact, so vectorization keeps the bits.
#include <Python.h>

#include "matmul.h"
#include "python_arguments.h"
#include "replacements.h"
#include "thread_pool.h"

#define AVX2_TARGET __attribute__((target("avx2")))
#define FOR_EACH_UNIT _Pragma("GCC ivdep") for (long i = 0; i < n; ++i)

namespace livestage {
namespace {

constexpr int LSTM_GATE_COUNT = 4;

// An array's first dimensions are time and row. `hidden` and `cells` start with the initial state.
struct Recurrence {
  long length, row_count, width, gate_count;
  float* weight;       // Transposed in the forward pass.
  float* input_gates;  // The inputs' projections, or their gradients.
  float* gates;        // The bias, and then the activations. A GRU's third is the hidden projection.
  float *hidden, *cells;
  float* tangents;  // An LSTM's tanh(cell), or a GRU's candidate.
  float *output_gradients, *gate_gradients;
  float *hidden_gradient, *cell_gradient;  // Of one time step: the last at first, and the initial at the end.
};

AVX2_TARGET void apply_sigmoid(long n, const float* inputs, float* gates) {
  FOR_EACH_UNIT gates[i] = -(gates[i] + inputs[i]);
  compute_exp(n, gates);
  FOR_EACH_UNIT gates[i] = 1 / (1 + gates[i]);
}

// `index` counts the rows of all time steps.
AVX2_TARGET void compute_cell(const Recurrence& r, long index) {
  const long n = r.width, previous = index * n, next = (index + r.row_count) * n;
  const float* inputs = r.input_gates + previous * r.gate_count;
  float *gates = r.gates + previous * r.gate_count, *tangents = r.tangents + previous;
  float *hidden = r.hidden, *cells = r.cells;
  apply_sigmoid(2 * n, inputs, gates);
  if (r.gate_count == LSTM_GATE_COUNT) {
    FOR_EACH_UNIT gates[2 * n + i] += inputs[2 * n + i];
    compute_tanh(n, gates + 2 * n);
    apply_sigmoid(n, inputs + 3 * n, gates + 3 * n);
    FOR_EACH_UNIT tangents[i] = cells[next + i] = gates[n + i] * cells[previous + i] + gates[i] * gates[2 * n + i];
    compute_tanh(n, tangents);
    FOR_EACH_UNIT hidden[next + i] = gates[3 * n + i] * tangents[i];
  } else {
    FOR_EACH_UNIT tangents[i] = inputs[2 * n + i] + gates[i] * gates[2 * n + i];
    compute_tanh(n, tangents);
    FOR_EACH_UNIT hidden[next + i] = (hidden[previous + i] - tangents[i]) * gates[n + i] + tangents[i];
  }
}

// Leaves in `hidden_gradient` the term that does not pass through the weight.
AVX2_TARGET void compute_cell_gradients(const Recurrence& r, long index) {
  const long n = r.width, previous = index * n, row_offset = index % r.row_count * n;
  const float *gates = r.gates + previous * r.gate_count, *tangents = r.tangents + previous;
  const float *outputs = r.output_gradients + previous, *hidden = r.hidden, *cells = r.cells;
  float *results = r.gate_gradients + previous * r.gate_count, *inputs = r.input_gates + previous * r.gate_count;
  float* carried = r.hidden_gradient + row_offset;
  if (r.gate_count == LSTM_GATE_COUNT) {
    float* carried_cell = r.cell_gradient + row_offset;
    FOR_EACH_UNIT {
      const float input = gates[i], forget = gates[n + i], candidate = gates[2 * n + i], output = gates[3 * n + i];
      const float gradient = outputs[i] + carried[i];
      const float cell = carried_cell[i] + gradient * output * (1 - tangents[i] * tangents[i]);
      results[i] = cell * candidate * (1 - input) * input;
      results[n + i] = cell * cells[previous + i] * (1 - forget) * forget;
      results[2 * n + i] = cell * input * (1 - candidate * candidate);
      results[3 * n + i] = gradient * tangents[i] * (1 - output) * output;
      carried_cell[i] = cell * forget;
      carried[i] = 0;
    }
  } else {
    FOR_EACH_UNIT {
      const float reset = gates[i], update = gates[n + i], gradient = outputs[i] + carried[i];
      const float candidate = gradient * (1 - update) * (1 - tangents[i] * tangents[i]);
      inputs[i] = results[i] = candidate * gates[2 * n + i] * (1 - reset) * reset;
      inputs[n + i] = results[n + i] = gradient * (hidden[previous + i] - tangents[i]) * (1 - update) * update;
      inputs[2 * n + i] = candidate;
      results[2 * n + i] = candidate * reset;
      carried[i] = gradient * update;
    }
  }
}

void run_forward(const Recurrence& r) {
  const long size = r.gate_count * r.width;
  for (long first = 0; first < r.length * r.row_count; first += r.row_count) {
    compute_product<float>({r.row_count, size, r.width, 1, 1, {r.hidden + first * r.width, r.width, 1},
                            {r.weight, size, 1}, {r.gates + first * size, size, 1}});
    for (long row = 0; row < r.row_count; ++row) compute_cell(r, first + row);
  }
}

void run_backward(const Recurrence& r) {
  const long size = r.gate_count * r.width;
  for (long first = (r.length - 1) * r.row_count; first >= 0; first -= r.row_count) {
    for (long row = 0; row < r.row_count; ++row) compute_cell_gradients(r, first + row);
    compute_product<float>({r.row_count, r.width, size, 1, 1, {r.gate_gradients + first * size, size, 1},
                            {r.weight, r.width, 1}, {r.hidden_gradient, r.width, 1}});
  }
}

PyObject* run_recurrence(PyObject*, PyObject* arguments) {
  Recurrence r{};
  if (!PyArg_ParseTuple(arguments, "llllkkkkkk|kkkk", &r.length, &r.row_count, &r.width, &r.gate_count, &r.weight,
                        &r.input_gates, &r.gates, &r.hidden, &r.cells, &r.tangents, &r.output_gradients,
                        &r.gate_gradients, &r.hidden_gradient, &r.cell_gradient))
    return nullptr;
  return run_without_gil([&] {
    const IeeeModeGuard guard;
    r.output_gradients == nullptr ? run_forward(r) : run_backward(r);
  });
}

}  // namespace

PyMethodDef recurrence_methods[] = {{"run_recurrence", run_recurrence, METH_VARARGS, nullptr}, {}};

}  // namespace livestage
