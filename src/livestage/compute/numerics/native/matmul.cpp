// Blocking, packing and threading around the register tiles.
//
// A tile broadcasts elements of A, which may have any strides, and loads vectors from rows of B. A is never
// packed when its rows are contiguous, and B is not packed when few rows of A use it. So a product of a
// few tokens and a large weight reads the weight once, in place, in either orientation.
#include "matmul.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <cstring>
#include <type_traits>

#include "blocking.h"
#include "thread_pool.h"

namespace livestage {
namespace {

constexpr double MIN_MULTIPLY_ADDS_PER_TASK = 1 << 20;
constexpr double MIN_MULTIPLY_ADDS_PER_EXTRA_TASK = 1 << 25;
constexpr int MAX_TASKS_PER_THREAD = 4;
constexpr int64_t TASK_ALIGNMENT = 16;
constexpr int64_t MAX_PANEL_WIDTH = 64;
constexpr int64_t L1_WAY_BYTES = 4096;  // Rows of A that are a multiple of this apart share a cache set.
constexpr int MAX_ALIASED_ROWS = 8;
constexpr int64_t MAX_UNPACKED_ROW_COUNT = 32;    // With more rows of A, packing B repays its cost.
constexpr int64_t MAX_SHORT_ROW_COUNT = 128;      // Up to here, two half-size blocks of B share the cache.
constexpr int64_t MAX_RESIDENT_BYTES = 32 << 10;  // This much of an unpacked B stays in the L1 cache.
constexpr int64_t STREAMED_DEPTH = 128;           // Rows of a wider unpacked B that are read side by side.
constexpr int64_t PACKED_DEPTH = 384;
constexpr int64_t STRIP_ROW_COUNT = 48;  // A multiple of every tile height.
constexpr int64_t MAX_STAGED_BYTES = 4 << 20;

std::atomic<const KernelForm*> selected_form{&get_supported_forms().front()};

thread_local ScratchBuffer a_buffer, b_buffer, c_buffer;

template <typename T>
const Kernels<T>& get_kernels() {
  if constexpr (std::is_same_v<T, float>) {
    return get_selected_form().float32;
  } else {
    return get_selected_form().float64;
  }
}

template <typename T>
Product<T> transpose_product(const Product<T>& p) {
  return {p.column_count, p.row_count,     p.depth,         p.alpha,
          p.beta,         p.b.transpose(), p.a.transpose(), p.c.transpose()};
}

template <typename T>
Product<T> slice_rows(Product<T> p, int64_t first_row, int64_t max_row_count) {
  p.row_count = std::min(max_row_count, p.row_count - first_row);
  p.a = p.a.offset(first_row, 0);
  p.c = p.c.offset(first_row, 0);
  return p;
}

template <typename T>
Product<T> slice_columns(const Product<T>& p, int64_t first_column, int64_t max_column_count) {
  return transpose_product(slice_rows(transpose_product(p), first_column, max_column_count));
}

// Copies `source` into contiguous rows that are `target_stride` apart.
template <typename T, typename Source>
void copy_matrix(Matrix<Source> source, T* target, int64_t target_stride, int64_t row_count,
                 int64_t column_count) {
  if (source.column_stride != 1) {
    get_kernels<T>().transpose(source.data, source.column_stride, target, target_stride, column_count,
                               row_count);
    return;
  }
  for (int64_t i = 0; i < row_count; ++i) {
    std::memcpy(target + i * target_stride, source.data + i * source.row_stride, column_count * sizeof(T));
  }
}

// Packs B into panels of `panel_width` columns, each contiguous.
template <typename T>
void pack_panels(const Product<T>& p, T* target, int64_t panel_width) {
  const int64_t depth_step = p.b.column_stride == 1 ? 8 : p.depth;  // Reads follow the source's layout.
  for (int64_t k = 0; k < p.depth; k += depth_step) {
    for (int64_t j = 0; j < p.column_count; j += panel_width) {
      copy_matrix(p.b.offset(k, j), target + j * p.depth + k * panel_width, panel_width,
                  std::min(depth_step, p.depth - k), std::min(panel_width, p.column_count - j));
    }
  }
}

// Returns a prefetcher that covers a matrix in `iteration_count` steps.
template <typename T>
Prefetcher create_prefetcher(Matrix<const T> matrix, int64_t row_count, int64_t column_count,
                             double iteration_count) {
  if (matrix.column_stride != 1) {
    matrix = matrix.transpose();
    std::swap(row_count, column_count);
  }
  if (row_count <= 0 || column_count <= 0)
    return {reinterpret_cast<uintptr_t>(&selected_form), UINTPTR_MAX, 0, 0, 0};
  const uintptr_t address = reinterpret_cast<uintptr_t>(matrix.data);
  const int64_t row_bytes = column_count * sizeof(T), row_stride_bytes = matrix.row_stride * sizeof(T);
  const int64_t step_bytes = std::ceil(row_count * row_bytes / iteration_count);
  const uintptr_t row_end = row_bytes == row_stride_bytes ? UINTPTR_MAX : address + row_bytes;
  return {address, row_end, row_bytes, row_stride_bytes, std::min({step_bytes, row_bytes, CACHE_LINE_BYTES})};
}

// The tiles of one product, and the state that passes from each tile to the next.
template <typename T>
class TileRunner {
 public:
  explicit TileRunner(const Product<T>& p)
      : vector_count_(
            std::min<int64_t>(kernels_.max_vector_count, divide_up(p.column_count, kernels_.lane_count))),
        max_height_(std::min(kernels_.max_row_count[vector_count_],
                             p.a.row_stride * sizeof(T) % L1_WAY_BYTES ? MAX_TILE_ROWS : MAX_ALIASED_ROWS)) {}

  int64_t get_panel_width() const { return vector_count_ * kernels_.lane_count; }
  int64_t get_max_height() const { return max_height_; }
  void set_prefetcher(int index, const Prefetcher& prefetcher) { tile_.prefetchers[index] = prefetcher; }

  int64_t count_iterations(const Product<T>& p) const {
    return divide_up(p.row_count, get_max_height()) * divide_up(p.column_count, get_panel_width()) * p.depth;
  }

  // Column j of B, the first of a panel, is at `p.b.data + j * panel_scale`.
  // With `source`, the first tile of each panel but the last reads it from there, and writes it to B.
  void run_tiles(const Product<T>& p, int64_t panel_scale, const Matrix<const T>* source = nullptr) {
    const int64_t panel_width = get_panel_width();
    const int64_t last_width = (p.column_count - 1) % panel_width + 1;
    const int last_vector_count = divide_up(last_width, kernels_.lane_count);
    tile_.last_lane_count = last_width - (last_vector_count - 1) * kernels_.lane_count;
    tile_.depth = p.depth;
    tile_.a_row_stride = p.a.row_stride;
    tile_.a_depth_stride = p.a.column_stride;
    tile_.c_row_stride = p.c.row_stride;
    tile_.accumulate = p.beta != 0;
    const int64_t max_height = choose_block_size(p.row_count, get_max_height(), 1);
    for (int64_t i = 0; i < p.row_count; i += max_height) {
      const int64_t height = std::min(max_height, p.row_count - i);
      tile_.a = p.a.offset(i, 0).data;
      for (int64_t j = 0; j < p.column_count; j += panel_width) {
        tile_.b = p.b.data + j * panel_scale;
        tile_.c = p.c.offset(i, j).data;
        tile_.b_row_stride = p.b.row_stride;
        if (j + panel_width >= p.column_count) {
          const TileKind kind = tile_.last_lane_count < kernels_.lane_count ? PARTIAL_TILE : WHOLE_TILE;
          kernels_.tiles[last_vector_count][height][kind](tile_);
        } else if (source != nullptr && i == 0) {
          tile_.packed_b = const_cast<T*>(tile_.b);
          tile_.b = source->data + j;
          tile_.b_row_stride = source->row_stride;
          kernels_.tiles[vector_count_][height][PACKING_TILE](tile_);
        } else {
          kernels_.tiles[vector_count_][height][WHOLE_TILE](tile_);
        }
      }
    }
  }

 private:
  const Kernels<T>& kernels_ = get_kernels<T>();
  const int vector_count_;
  const int max_height_;
  Tile<T> tile_{};
};

template <typename T>
Product<T> slice_depth(Product<T> p, int64_t first_index, int64_t max_depth) {
  p.depth = std::min(max_depth, p.depth - first_index);
  p.a = p.a.offset(0, first_index);
  p.b = p.b.offset(first_index, 0);
  if (first_index > 0) p.beta = 1;  // The chain continues from the value stored in C.
  return p;
}

// Reads the block's B in place, while prefetching the B of `next`.
template <typename T>
void multiply_unpacked_block(Product<T> p, const Product<T>& next, TileRunner<T>& runner) {
  const int64_t half_depth = next.depth / 2, iteration_count = runner.count_iterations(p);
  for (int i = 0; i < 2; ++i) {
    runner.set_prefetcher(
        i, create_prefetcher(next.b.offset(i * half_depth, 0), half_depth, next.column_count, iteration_count));
  }
  runner.run_tiles(p, 1);
}

// Packs the block's B into the L2 cache and passes all rows of A over it, while prefetching the B of `next`.
template <typename T>
void multiply_packed_block(Product<T> p, const Product<T>& next, TileRunner<T>& runner) {
  const int64_t panel_width = runner.get_panel_width();
  T* packed_b = b_buffer.reserve<T>(round_up(p.column_count, panel_width) * p.depth);
  // The first strip's tiles pack the panels that need no transpose, which hides the copy behind arithmetic.
  const Matrix<const T> source = p.b;
  const int64_t first_column = source.column_stride == 1 ? (p.column_count - 1) / panel_width * panel_width : 0;
  pack_panels(slice_columns(p, first_column, p.column_count), packed_b + first_column * p.depth, panel_width);
  p.b = {packed_b, panel_width, 1};
  runner.set_prefetcher(1,
                        create_prefetcher(next.b, next.depth, next.column_count, runner.count_iterations(p)));

  const bool should_pack_a = p.a.column_stride != 1 && p.column_count > panel_width;
  const int64_t strip_height = should_pack_a ? STRIP_ROW_COUNT : runner.get_max_height();
  for (int64_t i = 0; i < p.row_count; i += strip_height) {
    Product<T> strip = slice_rows(p, i, strip_height);
    const Product<T> next_strip = slice_rows(p, i + strip_height, strip_height);
    runner.set_prefetcher(
        0, create_prefetcher(next_strip.a, next_strip.row_count, p.depth, runner.count_iterations(strip)));
    if (should_pack_a) {
      T* packed_a = a_buffer.reserve<T>(strip_height * p.depth);
      copy_matrix(strip.a.transpose(), packed_a, strip_height, p.depth, strip.row_count);
      strip.a = {packed_a, 1, strip_height};
    }
    runner.run_tiles(strip, p.depth, i == 0 && first_column > 0 ? &source : nullptr);
  }
}

// Requires contiguous rows in C, alpha = 1, beta = 0 or 1, and depth > 0.
template <typename T>
void multiply_into_rows(const Product<T>& p) {
  TileRunner<T> runner(p);
  const int64_t panel_width = runner.get_panel_width();
  const int64_t divisor = p.row_count <= MAX_SHORT_ROW_COUNT ? 2 : 1;
  const int64_t block_element_count = PACKED_BLOCK_BYTES / sizeof(T) / divisor;
  const int64_t padded_width = round_up(p.column_count, panel_width);
  const bool should_pack = p.b.column_stride != 1 || p.row_count > MAX_UNPACKED_ROW_COUNT;
  const int64_t max_depth = should_pack
                                ? std::max(PACKED_DEPTH / divisor, block_element_count / padded_width)
                                : std::max<int64_t>(STREAMED_DEPTH, MAX_RESIDENT_BYTES / sizeof(T) / padded_width);
  const auto multiply_block = should_pack ? multiply_packed_block<T> : multiply_unpacked_block<T>;
  const int64_t depth_step = choose_block_size(p.depth, max_depth, 16);
  const int64_t width =
      choose_block_size(p.column_count, std::max(panel_width, block_element_count / depth_step), panel_width);
  const auto get_block = [&](int64_t j, int64_t k) {
    return slice_depth(slice_columns(p, j, width), k, depth_step);
  };
  for (int64_t j = 0; j < p.column_count; j += width) {
    for (int64_t k = 0; k < p.depth; k += depth_step) {
      const bool is_last_depth = k + depth_step >= p.depth;
      const Product<T> next = is_last_depth ? get_block(j + width, 0) : get_block(j, k + depth_step);
      multiply_block(get_block(j, k), next, runner);
    }
  }
}

// Replaces each element c[i][j] with `function(c[i][j], i, j)`.
template <typename T, typename Function>
void update_output(const Product<T>& p, Function function) {
  for (int64_t i = 0; i < p.row_count; ++i) {
    for (int64_t j = 0; j < p.column_count; ++j) {
      T& element = *p.c.offset(i, j).data;
      element = function(element, i, j);
    }
  }
}

// Computes the chains in a scratch buffer, for an alpha other than 1 or a C with contiguous columns.
template <typename T>
void multiply_staged(const Product<T>& p) {
  const int64_t stride = round_up(p.column_count, CACHE_LINE_BYTES / sizeof(T));
  Product<T> staged = p;
  staged.c = {c_buffer.reserve<T>(p.row_count * stride), stride, 1};
  if (p.alpha != 1) {
    staged.beta = 0;
    multiply_into_rows(staged);
    update_output(p, [&](T element, int64_t i, int64_t j) {
      const T sum = p.alpha * staged.c.data[i * stride + j] + (p.beta == 0 ? 0 : element);
      return sum == sum ? sum : T(__builtin_nan(""));
    });
    return;
  }
  if (p.beta != 0) copy_matrix(p.c, staged.c.data, stride, p.row_count, p.column_count);
  multiply_into_rows(staged);
  copy_matrix(staged.c.transpose(), p.c.data, p.c.column_stride, p.column_count, p.row_count);
}

template <typename T>
void multiply_on_thread(Product<T> p) {
  const IeeeModeGuard guard;
  const bool has_terms = p.depth > 0 && p.alpha != 0;
  if (p.beta != 1 && (p.beta != 0 || !has_terms)) {
    update_output(p, [&](T element, int64_t, int64_t) { return p.beta == 0 ? 0 : p.beta * element; });
    p.beta = 1;
  }
  if (!has_terms) return;
  if (p.alpha == 1 && p.c.column_stride == 1) return multiply_into_rows(p);
  const int64_t max_height =
      std::max(STRIP_ROW_COUNT, MAX_STAGED_BYTES / int64_t{sizeof(T)} / p.column_count);
  const int64_t height = choose_block_size(p.row_count, max_height, STRIP_ROW_COUNT);
  for (int64_t i = 0; i < p.row_count; i += height) multiply_staged(slice_rows(p, i, height));
}

// The approximate cycle count of `p` in this orientation: vector FMAs, plus the elements to transpose.
template <typename T>
double estimate_cost(const Product<T>& p) {
  double cost = 0.5 * p.row_count * p.depth * divide_up(p.column_count, get_kernels<T>().lane_count);
  if (p.b.column_stride != 1) cost += 0.5 * p.depth * p.column_count;
  if (p.c.column_stride != 1) cost += 1.0 * p.row_count * p.column_count;
  return cost;
}

}  // namespace

template <typename T>
void compute_product(Product<T> p) {
  if (p.row_count == 0 || p.column_count == 0) return;
  if (estimate_cost(transpose_product(p)) < estimate_cost(p)) p = transpose_product(p);

  // A vector FMA costs the same with one row or one lane in use, as does the memory traffic.
  const double multiply_add_count = 1.0 * round_up(p.row_count, 8) * round_up(p.column_count, 8) * p.depth;
  int task_count = choose_task_count(multiply_add_count);
  if (task_count == 1) return multiply_on_thread(p);
  // With several tasks each, threads on fast cores take over work from those on slow or shared ones.
  task_count *= std::clamp<int64_t>(multiply_add_count / task_count / MIN_MULTIPLY_ADDS_PER_EXTRA_TASK, 1,
                                    MAX_TASKS_PER_THREAD);
  const bool should_split_rows = p.row_count > p.column_count;
  const int64_t total = should_split_rows ? p.row_count : p.column_count;
  const int64_t alignment = total >= task_count * MAX_PANEL_WIDTH ? MAX_PANEL_WIDTH : TASK_ALIGNMENT;
  const int64_t size = round_up(divide_up(total, task_count), alignment);
  run_tasks(divide_up(total, size), [&](int index) {
    multiply_on_thread(should_split_rows ? slice_rows(p, index * size, size)
                                         : slice_columns(p, index * size, size));
  });
}

template void compute_product(Product<float>);
template void compute_product(Product<double>);

int choose_task_count(double multiply_add_count) {
  return std::clamp<double>(multiply_add_count / MIN_MULTIPLY_ADDS_PER_TASK, 1, get_thread_count());
}

const std::vector<KernelForm>& get_supported_forms() {
  static const std::vector<KernelForm> forms = [] {
    __builtin_cpu_init();
    std::vector<KernelForm> supported;
    if (__builtin_cpu_supports("avx512f")) supported.push_back(create_avx512_form());
    if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma"))
      supported.push_back(create_avx2_form());
    supported.push_back(create_portable_form());
    return supported;
  }();
  return forms;
}

const KernelForm& get_selected_form() { return *selected_form; }

void select_form(const KernelForm& form) { selected_form = &form; }

}  // namespace livestage
