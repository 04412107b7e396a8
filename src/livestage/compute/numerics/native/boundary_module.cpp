// The 8-bit encoding of boundary tensors in the Python module `_native`.
// A block is a bfloat16 scale s, its largest magnitude rounded up, and an int8 for each element.
// x is stored as q, the nearest integer to x * (127 / s), and read as q * (s / 127), all in float32.
// Every operation is IEEE-exact or an integer one, so vectorization keeps the bits.
#include <Python.h>

#include <algorithm>
#include <cstdint>
#include <cstring>

#include "python_arguments.h"
#include "thread_pool.h"

namespace livestage {
namespace {

constexpr int BLOCK_ELEMENTS = 32;
constexpr int SCALE_BYTES = 2;
constexpr float MAX_CODE = 127;
// As bfloat16 bits: 2^-100, which keeps the reciprocal finite, and 8192.
constexpr int32_t MIN_SCALE = 27 << 7, MAX_SCALE = 140 << 7;
// Adding 1.5 * 2^23 rounds to the nearest integer, with ties to even, and leaves it in the low bits.
constexpr float ROUNDING_ADDEND = 0x1.8p23f;

template <typename Target, typename Source>
Target cast_bits(Source source) {
  Target target;
  std::memcpy(&target, &source, sizeof(target));
  return target;
}

inline bool encode_block(float* __restrict values, int count, uint8_t* __restrict block) {
  int32_t magnitude = MIN_SCALE << 16;
  for (int i = 0; i < count; ++i) magnitude = std::max(magnitude, cast_bits<int32_t>(values[i]) & INT32_MAX);
  if (magnitude > MAX_SCALE << 16) return false;
  const uint16_t scale = (magnitude + 0xFFFF) >> 16;
  std::memcpy(block, &scale, SCALE_BYTES);
  const float factor = MAX_CODE / cast_bits<float>(uint32_t{scale} << 16);
  for (int i = 0; i < count; ++i) {
    block[SCALE_BYTES + i] = cast_bits<uint32_t>(values[i] * factor + ROUNDING_ADDEND);
  }
  return true;
}

inline bool decode_block(float* __restrict values, int count, uint8_t* __restrict block) {
  uint16_t scale;
  std::memcpy(&scale, block, SCALE_BYTES);
  const float factor = cast_bits<float>(uint32_t{scale} << 16) / MAX_CODE;
  for (int i = 0; i < count; ++i) values[i] = static_cast<int8_t>(block[SCALE_BYTES + i]) * factor;
  return MIN_SCALE <= scale && scale <= MAX_SCALE;
}

// Returns whether every block has a valid scale.
template <bool (*ConvertBlock)(float*, int, uint8_t*)>
PyObject* convert_blocks(PyObject* arguments, const char* format) {
  Buffer payload;
  unsigned long address;
  long count;
  if (!PyArg_ParseTuple(arguments, format, &address, &count, &payload)) return nullptr;
  const int64_t block_count = (count + BLOCK_ELEMENTS - 1) / BLOCK_ELEMENTS;
  if (!payload.check_size("payload", count + block_count * SCALE_BYTES)) return nullptr;
  const IeeeModeGuard guard;
  float* block_values = reinterpret_cast<float*>(address);
  uint8_t* block = payload.get_bytes();
  for (; count >= BLOCK_ELEMENTS; count -= BLOCK_ELEMENTS) {
    if (!ConvertBlock(block_values, BLOCK_ELEMENTS, block)) Py_RETURN_FALSE;
    block_values += BLOCK_ELEMENTS, block += SCALE_BYTES + BLOCK_ELEMENTS;
  }
  return PyBool_FromLong(count == 0 || ConvertBlock(block_values, count, block));
}

__attribute__((target_clones("avx2", "default"), flatten))
PyObject* encode_boundary(PyObject*, PyObject* arguments) {
  return convert_blocks<encode_block>(arguments, "klw*");
}

__attribute__((target_clones("avx2", "default"), flatten))
PyObject* decode_boundary(PyObject*, PyObject* arguments) {
  return convert_blocks<decode_block>(arguments, "kly*");
}

}  // namespace

PyMethodDef boundary_methods[] = {
    {"encode_boundary", encode_boundary, METH_VARARGS, nullptr},
    {"decode_boundary", decode_boundary, METH_VARARGS, nullptr},
    {},
};

}  // namespace livestage
