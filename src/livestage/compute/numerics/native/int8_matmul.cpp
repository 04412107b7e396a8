// Blocking and threading around the int8 tiles.
//
// A strip of A's rows stays in the L2 cache while B streams past it. The tiles that share one part of B
// prefetch the next part at an even rate, so a product of a few tokens reads the weight while it computes.
#include "int8_matmul.h"

#include <atomic>
#include <tuple>
#include <utility>

#include "matmul.h"
#include "thread_pool.h"

namespace livestage {
namespace {

constexpr int64_t TILE_COLUMNS = MAX_TILE_PANELS * PANEL_ROWS;
constexpr int64_t MIN_STRIP_ROWS = 64, MAX_STRIP_ROWS = 256;
constexpr int64_t MIN_MULTIPLY_ADDS_PER_TASK = 1 << 21;
constexpr int64_t MIN_STREAMED_BYTES = 4 << 20;  // Smaller weights may stay cached until the next microbatch.
constexpr float ZEROS[TILE_COLUMNS] = {};

thread_local ScratchBuffer operand_buffer;

// The part of C that one task computes: up to TILE_COLUMNS columns from `column` on.
struct Region {
  uint64_t product_id;
  int64_t first_row, stop_row, column;
};

uint64_t create_product_id() {
  static std::atomic<uint64_t> count{0};
  return ++count;
}

// The `a_cache` of each tile of a region, in order. A thread's next region usually has the same rows.
class StripCache {
 public:
  StripCache(const std::vector<Int8Term>& terms, const Region& region) {
    thread_local ScratchBuffer buffer;
    thread_local std::tuple<uint64_t, int64_t> cached_strip;
    int64_t block_count = 0;
    for (const Int8Term& term : terms) block_count += term.a.block_count;
    const int64_t tile_count = block_count * divide_up(region.stop_row - region.first_row, INT8_TILE_ROWS);
    next_ = buffer.reserve<uint8_t>(tile_count * tile_bytes_);
    const std::tuple strip{region.product_id, region.first_row};
    is_filled_ = std::exchange(cached_strip, strip) == strip;
  }

  void bind_next_tile(Int8Tile& tile) {
    tile.a_cache = std::exchange(next_, next_ + tile_bytes_);
    tile.is_a_cached = is_filled_;
  }

 private:
  const int64_t tile_bytes_ = get_selected_form().int8.a_cache_bytes;
  uint8_t* next_;
  bool is_filled_;
};

// Starts at a region's first element.
template <typename T>
struct RegionView {
  T* data;
  int64_t row_stride;
};

// The TILE_COLUMNS rows of B from `column` on, in one block.
struct OperandPart {
  const PackedMatrix& matrix;
  int64_t block, column;
};

// Runs a tile of which only `height` rows and `width` columns are inside C.
void multiply_partial_tile(const Int8Tile& tile, int64_t height, int64_t width) {
  float values[INT8_TILE_ROWS * TILE_COLUMNS] = {};
  Int8Tile staged = tile;
  staged.addend = staged.c = values;
  staged.addend_row_stride = staged.c_row_stride = TILE_COLUMNS;
  for (int64_t i = 0; i < height; ++i) {
    std::copy_n(tile.addend + i * tile.addend_row_stride, width, values + i * TILE_COLUMNS);
  }
  get_selected_form().int8.multiply_tile(staged);
  for (int64_t i = 0; i < height; ++i)
    std::copy_n(values + i * TILE_COLUMNS, width, tile.c + i * tile.c_row_stride);
}

// Stores in `c` the sum of `addend` and one block's terms, and prefetches `next`.
void multiply_block(const Int8Term& p, const Region& region, int64_t block, RegionView<const float> addend,
                    RegionView<float> c, const OperandPart& next, StripCache& cache) {
  const auto multiply_tile = get_selected_form().int8.multiply_tile;
  const int64_t height = region.stop_row - region.first_row;
  const int64_t width = std::min(TILE_COLUMNS, p.b.row_count - region.column);
  Int8Tile tile;
  tile.group_count = p.b.get_padded_depth(block) / GROUP_DEPTH;
  tile.panel_count = divide_up(width, PANEL_ROWS);
  tile.b = p.b.get_panel(block, region.column / PANEL_ROWS);
  tile.b_scales = p.b.get_scales(block) + region.column;
  tile.addend_row_stride = addend.row_stride;
  tile.c_row_stride = c.row_stride;
  tile.is_b_read_once = height == p.a.row_count && p.b.count_bytes() >= MIN_STREAMED_BYTES;

  const int64_t prefetch_count = divide_up(height, INT8_TILE_ROWS) * 2 * tile.group_count;
  const int64_t next_bytes = TILE_COLUMNS * next.matrix.get_padded_depth(next.block);
  tile.prefetch_address =
      reinterpret_cast<uintptr_t>(next.matrix.get_panel(next.block, next.column / PANEL_ROWS));
  tile.prefetch_step_bytes = std::min(CACHE_LINE_BYTES, divide_up(next_bytes, prefetch_count));
  for (int64_t j = 0; j < TILE_COLUMNS; j += PANEL_ROWS)
    __builtin_prefetch(next.matrix.get_scales(next.block) + next.column + j);

  for (int64_t i = 0, row = region.first_row; i < height; i += INT8_TILE_ROWS, row += INT8_TILE_ROWS) {
    tile.a = p.a.get_panel(block, row / PANEL_ROWS) + row % PANEL_ROWS * GROUP_DEPTH;
    tile.a_scales = p.a.get_scales(block) + row;
    tile.a_sums = p.a.get_sums(block) + row;
    tile.addend = addend.data + i * addend.row_stride;
    tile.c = c.data + i * c.row_stride;
    cache.bind_next_tile(tile);
    if (i + INT8_TILE_ROWS <= height && width % PANEL_ROWS == 0) {
      multiply_tile(tile);
    } else {
      multiply_partial_tile(tile, std::min(INT8_TILE_ROWS, height - i), width);
    }
    tile.prefetch_address += 2 * tile.group_count * tile.prefetch_step_bytes;
  }
}

// Partial sums stay on the stack, so `c` gets only final values.
void multiply_region(const std::vector<Int8Term>& terms, const Region& region, RegionView<const float> addend,
                     RegionView<float> c) {
  alignas(CACHE_LINE_BYTES) float sums[MAX_STRIP_ROWS * TILE_COLUMNS];
  StripCache cache(terms, region);
  const int64_t next_column = region.column + TILE_COLUMNS;
  const OperandPart next_region{terms[0].b, 0, next_column < terms[0].b.row_count ? next_column : 0};
  for (const Int8Term& term : terms) {
    for (int64_t block = 0; block < term.b.block_count; ++block) {
      const bool ends_term = block + 1 == term.b.block_count;
      if (ends_term && &term == &terms.back())
        return multiply_block(term, region, block, addend, c, next_region, cache);
      const OperandPart next{(&term)[ends_term].b, ends_term ? 0 : block + 1, region.column};
      multiply_block(term, region, block, addend, {sums, TILE_COLUMNS}, next, cache);
      addend = {sums, TILE_COLUMNS};
    }
  }
}

}  // namespace

TaskList plan_product(std::vector<Int8Term> terms, const float* addend, int64_t addend_row_stride, float* c) {
  const int64_t row_count = terms[0].a.row_count, column_count = terms[0].b.row_count;
  int64_t depth = 0;
  for (const Int8Term& term : terms) depth += term.a.padded_depth;
  const int64_t max_height = std::clamp(PACKED_BLOCK_BYTES / depth, MIN_STRIP_ROWS, MAX_STRIP_ROWS);
  const int64_t height = choose_block_size(terms[0].a.padded_row_count, max_height, PANEL_ROWS);
  const int64_t regions_per_strip = divide_up(column_count, TILE_COLUMNS);
  const int64_t size = divide_up(MIN_MULTIPLY_ADDS_PER_TASK, height * TILE_COLUMNS * depth);
  const uint64_t id = create_product_id();
  return divide_range(
      divide_up(row_count, height) * regions_per_strip, size, [=](int64_t start, int64_t stop) {
        for (int64_t index = start; index < stop; ++index) {
          const int64_t row = index / regions_per_strip * height,
                        column = index % regions_per_strip * TILE_COLUMNS;
          const float* first_addend = addend == nullptr ? ZEROS : addend + row * addend_row_stride + column;
          multiply_region(terms, {id, row, std::min(row + height, row_count), column},
                          {first_addend, addend == nullptr ? 0 : addend_row_stride},
                          {c + row * column_count + column, column_count});
        }
      });
}

void compute_int8_product(const float* inputs, int64_t row_count, const PackedWeight& weight,
                          bool is_transposed, bool refines_outliers, const float* bias, float* outputs) {
  const PackedMatrix& b = is_transposed ? weight.transposed : weight.matrix;
  PackedMatrix a(row_count, b.depth);
  a.data = operand_buffer.reserve<uint8_t>(a.count_bytes());
  const float* factors = is_transposed ? weight.matrix.get_scales(0) : nullptr;
  run_phases({{plan_row_packing(inputs, factors, a)}, {plan_product({{a, b}}, bias, 0, outputs)}});
  if (!refines_outliers) return;
  const std::vector<int64_t> rows = find_outlier_rows(a);
  if (rows.empty()) return;
  PackedMatrix residuals(rows.size(), b.depth);
  residuals.data = a.data;
  // The rows are gathered for the product, unless they are all rows.
  const int64_t width = b.row_count, gathered_count = residuals.row_count < row_count ? rows.size() : 0;
  const std::unique_ptr<float[]> gathered(new float[gathered_count * width]);
  float* sums = gathered_count > 0 ? gathered.get() : outputs;
  for (int64_t i = 0; i < gathered_count; ++i)
    std::copy_n(outputs + rows[i] * width, width, sums + i * width);
  run_phases({{plan_residual_packing(inputs, factors, rows.data(), residuals)},
              {plan_product({{residuals, b}}, sums, width, sums)}});
  for (int64_t i = 0; i < gathered_count; ++i)
    std::copy_n(sums + i * width, width, outputs + rows[i] * width);
}

WeightGradient::WeightGradient(const RowList& output_gradients, const RowList& inputs, bool is_transposed,
                               float* bias_gradient)
    : row_count((is_transposed ? inputs : output_gradients).column_count),
      column_count((is_transposed ? output_gradients : inputs).column_count),
      a_(row_count, inputs.rows.size()),
      b_(column_count, inputs.rows.size()) {
  a_.data = memory_.get_data();
  b_.data = a_.data + a_.count_bytes();
  pack_columns(output_gradients.rows, is_transposed ? UNSIGNED_OFFSET : 0, is_transposed ? b_ : a_,
               bias_gradient);
  pack_columns(inputs.rows, is_transposed ? 0 : UNSIGNED_OFFSET, is_transposed ? a_ : b_, nullptr);
}

void WeightGradient::write_values(bool accumulate, float* target) const {
  run_phases({{plan_product({{a_, b_}}, accumulate ? target : nullptr, column_count, target)}});
}

void WeightGradient::encode_values(const GradientRange& range, int64_t start, int shard,
                                   uint8_t* output) const {
  // A task's part of the product stays in the L2 cache. Its width is whole tiles and codec blocks.
  constexpr int64_t MAX_HEIGHT = 128, WIDTH = 768;
  static_assert(WIDTH % TILE_COLUMNS == 0 && WIDTH % CODEC_BLOCK_ELEMENTS == 0);
  // The padding keeps the rows in different cache sets.
  constexpr int64_t STRIDE = WIDTH + CACHE_LINE_BYTES / sizeof(float);
  const int64_t stop = start + range.element_count;
  const int64_t first_row = start / column_count / INT8_TILE_ROWS * INT8_TILE_ROWS;
  const int64_t stop_row = std::min(row_count, round_up(divide_up(stop, column_count), INT8_TILE_ROWS));
  const int64_t height = choose_block_size(stop_row - first_row, MAX_HEIGHT, INT8_TILE_ROWS);
  const int64_t strip_count = divide_up(stop_row - first_row, height);
  const std::vector<Int8Term> terms{{a_, b_}};
  const uint64_t id = create_product_id();
  const auto encode_part = [=](int64_t task) {
    const int64_t top = first_row + task % strip_count * height, bottom = std::min(stop_row, top + height);
    const int64_t left = task / strip_count * WIDTH, right = std::min(column_count, left + WIDTH);
    float* origin = operand_buffer.reserve<float>(height * STRIDE) - (top * STRIDE + left);
    for (int64_t column = left; column < right; column += TILE_COLUMNS)
      multiply_region(terms, {id, top, bottom, column}, {ZEROS, 0}, {origin + top * STRIDE + column, STRIDE});
    for (int64_t row = top; row < bottom; ++row) {
      const int64_t row_start = row * column_count, first = std::max(start, row_start + left);
      const int64_t count = std::min(stop, row_start + right) - first;
      if (count <= 0) continue;
      encode_gradient_part({range.bits, range.seed, range.offset + first - start, count},
                           origin + row * STRIDE + first - row_start, shard,
                           output + get_encoded_size(range.bits, first - start));
    }
  };
  run_detached_phases({{{strip_count * divide_up(column_count, WIDTH), encode_part}}}, nullptr);
}

}  // namespace livestage
