// The register tile, written once for all forms. The including file defines KERNEL_TARGET and a vector
// type `V`. Lanes hold different outputs and never exchange values, so the vector width cannot change bits.
#pragma once

#include "kernels.h"

#define UNROLL _Pragma("GCC unroll 24")

namespace livestage {
namespace {

KERNEL_TARGET inline void prefetch_next(const Prefetcher& prefetcher, uintptr_t& address,
                                        uintptr_t& row_end) {
  __builtin_prefetch(reinterpret_cast<const void*>(address), 0, 2);
  address += prefetcher.step_bytes;
  if (__builtin_expect(address >= row_end, false)) {
    __builtin_prefetch(reinterpret_cast<const void*>(row_end - 1), 0, 2);
    address += prefetcher.row_stride_bytes - prefetcher.row_bytes;
    row_end += prefetcher.row_stride_bytes;
    __builtin_prefetch(reinterpret_cast<const void*>(row_end - prefetcher.row_bytes), 0, 2);
  }
}

template <typename V, int VectorCount, int RowCount, TileKind Kind>
KERNEL_TARGET void multiply_tile(Tile<typename V::Element>& tile) {
  using T = typename V::Element;
  constexpr int LAST = Kind == PARTIAL_TILE ? VectorCount - 1 : VectorCount;
  const auto mask = V::create_mask(tile.last_lane_count);
  T* const c = tile.c;
  const int64_t c_row_stride = tile.c_row_stride;

  typename V::Vector sums[RowCount][VectorCount];
  UNROLL for (int i = 0; i < RowCount; ++i) {
    UNROLL for (int j = 0; j < VectorCount; ++j) {
      const T* address = c + i * c_row_stride + j * V::LANE_COUNT;
      sums[i][j] = !tile.accumulate ? V::broadcast(0) : j == LAST ? V::load(address, mask) : V::load(address);
      __builtin_prefetch(address + VectorCount * V::LANE_COUNT);
    }
  }

  // Three rows share a pointer, through x86 scaled-index addressing, so that 12 rows fit in the registers.
  constexpr int POINTER_COUNT = (RowCount + 2) / 3;
  const int64_t a_row_bytes = tile.a_row_stride * sizeof(T), a_depth_bytes = tile.a_depth_stride * sizeof(T);
  const char* a[POINTER_COUNT];
  UNROLL for (int i = 0; i < POINTER_COUNT; ++i) a[i] =
      reinterpret_cast<const char*>(tile.a) + 3 * i * a_row_bytes;
  const T* b = tile.b;
  const int64_t b_row_stride = tile.b_row_stride;
  T* packed_b = tile.packed_b;
  auto& [first, second] = tile.prefetchers;
  uintptr_t first_address = first.address, second_address = second.address;
  for (int64_t remaining = tile.depth; remaining > 0; --remaining) {
    typename V::Vector b_row[VectorCount];
    UNROLL for (int j = 0; j < VectorCount; ++j) {
      b_row[j] = j == LAST ? V::load(b + j * V::LANE_COUNT, mask) : V::load(b + j * V::LANE_COUNT);
      if (Kind == PACKING_TILE) V::store(packed_b + j * V::LANE_COUNT, b_row[j]);
    }
    prefetch_next(first, first_address, first.row_end);
    if (VectorCount > 1) prefetch_next(second, second_address, second.row_end);
    UNROLL for (int i = 0; i < RowCount; ++i) {
      const auto a_value = V::broadcast(*reinterpret_cast<const T*>(a[i / 3] + i % 3 * a_row_bytes));
      UNROLL for (int j = 0; j < VectorCount; ++j) sums[i][j] = V::fma(a_value, b_row[j], sums[i][j]);
    }
    UNROLL for (int i = 0; i < POINTER_COUNT; ++i) {
      a[i] += a_depth_bytes;
      asm("" : "+r"(a[i]));  // Keeps the compiler from giving each row its own induction variable.
    }
    b += b_row_stride;
    packed_b += VectorCount * V::LANE_COUNT;
  }
  first.address = first_address;
  second.address = second_address;

  UNROLL for (int i = 0; i < RowCount; ++i) {
    UNROLL for (int j = 0; j < VectorCount; ++j) {
      // Which of two NaN operands an FMA returns depends on the instruction encoding, so store only one NaN.
      const auto sum = V::replace_nan(sums[i][j], V::broadcast(__builtin_nan("")));
      T* address = c + i * c_row_stride + j * V::LANE_COUNT;
      j == LAST ? V::store(address, sum, mask) : V::store(address, sum);
    }
  }
}

// Adds the tiles of `VectorCount` vectors and 1 to `RowCount` rows. Call with increasing `VectorCount`.
template <typename V, int VectorCount, int RowCount>
void add_tiles(Kernels<typename V::Element>& kernels) {
  if constexpr (RowCount > 1) add_tiles<V, VectorCount, RowCount - 1>(kernels);
  kernels.tiles[VectorCount][RowCount][WHOLE_TILE] = multiply_tile<V, VectorCount, RowCount, WHOLE_TILE>;
  kernels.tiles[VectorCount][RowCount][PARTIAL_TILE] = multiply_tile<V, VectorCount, RowCount, PARTIAL_TILE>;
  kernels.tiles[VectorCount][RowCount][PACKING_TILE] = multiply_tile<V, VectorCount, RowCount, PACKING_TILE>;
  kernels.lane_count = V::LANE_COUNT;
  kernels.max_vector_count = VectorCount;
  kernels.max_row_count[VectorCount] = RowCount;
}

template <typename V>
KERNEL_TARGET double run_fma_loop(int64_t iteration_count) {
  constexpr int CHAIN_COUNT = 12;
  volatile float input = 0.731f;
  const auto factor = V::broadcast(input);
  typename V::Vector sums[CHAIN_COUNT];
  UNROLL for (int i = 0; i < CHAIN_COUNT; ++i) sums[i] = V::broadcast(input);
  for (int64_t iteration = 0; iteration < iteration_count; ++iteration) {
    UNROLL for (int i = 0; i < CHAIN_COUNT; ++i) sums[i] = V::fma(factor, factor, sums[i]);
  }
  UNROLL for (int i = 0; i < CHAIN_COUNT; ++i) asm volatile("" : : "x"(sums[i]));
  return 2.0 * V::LANE_COUNT * CHAIN_COUNT * iteration_count;
}

}  // namespace
}  // namespace livestage
