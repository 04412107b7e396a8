// The int8 tile in standard C++. It defines the result that the vector forms must reproduce.
#include <cmath>

#define KERNEL_TARGET
#define VECTOR_BYTES 16
#include "int8_rounding.h"

namespace livestage {
namespace {

void multiply_tile(const Int8Tile& t) {
  for (int64_t i = 0; i < INT8_TILE_ROWS; ++i) {
    for (int64_t j = 0; j < t.panel_count * PANEL_ROWS; ++j) {
      const uint8_t* a = t.a + i * GROUP_DEPTH;
      const uint8_t* b = t.b + j / PANEL_ROWS * t.group_count * GROUP_BYTES + j % PANEL_ROWS * GROUP_DEPTH;
      int32_t sum = 0;
      for (int64_t group = 0; group < t.group_count; ++group, a += GROUP_BYTES, b += GROUP_BYTES) {
        for (int k = 0; k < GROUP_DEPTH; ++k) sum += static_cast<int8_t>(a[k]) * (b[k] - UNSIGNED_OFFSET);
      }
      const float value = std::fma(sum * t.b_scales[j], t.a_scales[i], t.addend[i * t.addend_row_stride + j]);
      t.c[i * t.c_row_stride + j] = std::isnan(value) ? NAN : value;
    }
  }
}

}  // namespace

Int8Kernels create_portable_int8_kernels() { return create_int8_kernels(multiply_tile); }

}  // namespace livestage
