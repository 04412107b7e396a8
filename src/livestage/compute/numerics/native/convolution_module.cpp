// float32 convolutions in the Python module `_native`, with the summation order of PyTorch's own kernels.
//
// An output is one FMA chain over channels and taps, and a weight's gradient one over rows and positions. An
// input's gradient adds, tap by tap, one chain over the output channels.
#include <Python.h>

#include <cstring>

#include "blocking.h"
#include "matmul.h"
#include "python_arguments.h"
#include "thread_pool.h"

#define AVX2_TARGET __attribute__((target("avx2,fma")))

namespace livestage {
namespace {

enum Target { INPUT_GRADIENT, WEIGHT_GRADIENT, OUTPUT };
constexpr int LANE_COUNT = 8;

// The input includes its padding. The channel counts are those of one group.
struct Convolution {
  long row_count, group_count, input_channel_count, output_channel_count;
  long input_height, input_width, output_height, output_width, kernel_height, kernel_width;
  long stride_y, stride_x, dilation_y, dilation_x;

  long get_line_offset(long y, long tap_y, long tap_x) const {
    return (y * stride_y + tap_y * dilation_y) * input_width + tap_x * dilation_x;
  }
};

thread_local ScratchBuffer column_buffer;

// Copies one group's input to `columns`, which has a row for each channel and tap, or adds them to it.
template <bool IS_ADDING>
AVX2_TARGET void move_columns(const Convolution c, float* __restrict input, float* __restrict columns) {
  const long vector_width = c.stride_x == 1 ? c.output_width / LANE_COUNT * LANE_COUNT : 0;
  for (long channel = 0; channel < c.input_channel_count; ++channel, input += c.input_height * c.input_width) {
    for (long tap_y = 0; tap_y < c.kernel_height; ++tap_y) {
      for (long tap_x = 0; tap_x < c.kernel_width; ++tap_x) {
        for (long y = 0; y < c.output_height; ++y, columns += c.output_width) {
          float* line = input + c.get_line_offset(y, tap_y, tap_x);
          for (long x = 0; x < vector_width; x += LANE_COUNT) {
            __m256 values = _mm256_loadu_ps(line + x);
            asm("" : "+x"(values));  // Otherwise the compiler calls `memcpy` for every short line.
            if (IS_ADDING) values += _mm256_loadu_ps(columns + x);
            _mm256_storeu_ps((IS_ADDING ? line : columns) + x, values);
          }
          for (long x = vector_width; x < c.output_width; ++x) {
            IS_ADDING ? line[x * c.stride_x] += columns[x] : columns[x] = line[x * c.stride_x];
          }
        }
      }
    }
  }
}

void convolve_groups(const Convolution& c, int target, float* input, float* weight, float* output) {
  const long depth = c.input_channel_count * c.kernel_height * c.kernel_width;
  const long position_count = c.output_height * c.output_width, channel_count = c.output_channel_count;
  float* columns = column_buffer.reserve<float>(depth * position_count);
  for (long index = 0; index < c.row_count * c.group_count; ++index) {
    float* filters = weight + index % c.group_count * channel_count * depth;
    if (target == INPUT_GRADIENT) {
      compute_product<float>({depth, position_count, channel_count, 1, 0, {filters, 1, depth},
                              {output, position_count, 1}, {columns, position_count, 1}});
      move_columns<true>(c, input, columns);
    } else if (target == WEIGHT_GRADIENT) {
      move_columns<false>(c, input, columns);
      compute_product<float>({channel_count, depth, position_count, 1, 1, {output, position_count, 1},
                              {columns, 1, position_count}, {filters, depth, 1}});
    } else {
      move_columns<false>(c, input, columns);
      compute_product<float>({channel_count, position_count, depth, 1, 1, {filters, depth, 1},
                              {columns, position_count, 1}, {output, position_count, 1}});
    }
    input += c.input_channel_count * c.input_height * c.input_width;
    output += channel_count * position_count;
  }
}

// Each group has one channel, and the groups are the last dimension of every operand.
template <Target TARGET>
AVX2_TARGET void convolve_depthwise(const Convolution c, float* input, float* weight, float* output) {
  for (long row = 0; row < c.row_count; ++row, input += c.input_height * c.input_width * c.group_count) {
    for (long tap = 0; tap < c.kernel_height * c.kernel_width; ++tap) {
      for (long y = 0; y < c.output_height; ++y) {
        const long offset = c.get_line_offset(y, tap / c.kernel_width, tap % c.kernel_width);
        for (long x = 0; x < c.output_width; ++x) {
          float* inputs = input + (offset + x * c.stride_x) * c.group_count;
          float* weights = weight + tap * c.group_count;
          float* outputs = output + ((row * c.output_height + y) * c.output_width + x) * c.group_count;
#pragma GCC ivdep
          for (long i = 0; i < c.group_count; ++i) {
            if (TARGET == INPUT_GRADIENT) inputs[i] += weights[i] * outputs[i];
            if (TARGET == WEIGHT_GRADIENT) weights[i] = __builtin_fmaf(outputs[i], inputs[i], weights[i]);
            if (TARGET == OUTPUT) outputs[i] = __builtin_fmaf(weights[i], inputs[i], outputs[i]);
          }
        }
      }
    }
  }
}

PyObject* convolve(PyObject*, PyObject* arguments) {
  Convolution c;
  int target;
  float *input, *weight, *output;
  if (!PyArg_ParseTuple(arguments, "i(llllllllllllll)kkk", &target, &c.row_count, &c.group_count,
                        &c.input_channel_count, &c.output_channel_count, &c.input_height, &c.input_width,
                        &c.output_height, &c.output_width, &c.kernel_height, &c.kernel_width, &c.stride_y,
                        &c.stride_x, &c.dilation_y, &c.dilation_x, &input, &weight, &output))
    return nullptr;
  return run_without_gil([&] {
    const IeeeModeGuard guard;
    if (c.input_channel_count * c.output_channel_count > 1) return convolve_groups(c, target, input, weight, output);
    if (target == INPUT_GRADIENT) return convolve_depthwise<INPUT_GRADIENT>(c, input, weight, output);
    if (target == WEIGHT_GRADIENT) return convolve_depthwise<WEIGHT_GRADIENT>(c, input, weight, output);
    convolve_depthwise<OUTPUT>(c, input, weight, output);
  });
}

}  // namespace

PyMethodDef convolution_methods[] = {{"convolve", convolve, METH_VARARGS, nullptr}, {}};

}  // namespace livestage
