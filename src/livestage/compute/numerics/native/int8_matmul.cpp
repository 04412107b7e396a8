// Blocking and threading around the int8 tiles.
//
// A strip of A's rows stays in the L2 cache while B streams past it. The tiles that share one part of B
// prefetch the next part at an even rate, so a product of a few tokens reads the weight while it computes.
#include "int8_matmul.h"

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

// C = A B^T + addend. The addend is null, one row with a stride of 0, or C itself.
struct Int8Product {
  const PackedMatrix &a, &b;
  const float* addend;
  int64_t addend_row_stride;
  float* c;
  int64_t c_row_stride = b.row_count;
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

// Adds one block's terms to the TILE_COLUMNS columns from `column` on, in the rows of one strip.
void multiply_block(const Int8Product& p, int64_t first_row, int64_t stop_row, int64_t column,
                    int64_t block) {
  const auto multiply_tile = get_selected_form().int8.multiply_tile;
  const int64_t column_count = p.b.row_count, width = std::min(TILE_COLUMNS, column_count - column);
  Int8Tile tile;
  tile.group_count = p.b.get_padded_depth(block) / GROUP_DEPTH;
  tile.panel_count = divide_up(width, PANEL_ROWS);
  tile.b = p.b.get_panel(block, column / PANEL_ROWS);
  tile.b_scales = p.b.get_scales(block) + column;
  tile.c_row_stride = p.c_row_stride;
  tile.is_b_read_once = stop_row - first_row == p.a.row_count && p.b.count_bytes() >= MIN_STREAMED_BYTES;
  const float* addend = block > 0 ? p.c : p.addend;
  tile.addend_row_stride = block > 0 ? p.c_row_stride : p.addend_row_stride;

  const int64_t next_block = (block + 1) % p.b.block_count;
  const int64_t next_column = next_block > 0 ? column : (column + width) % column_count;
  const int64_t prefetch_count = divide_up(stop_row - first_row, INT8_TILE_ROWS) * 2 * tile.group_count;
  tile.prefetch_address = reinterpret_cast<uintptr_t>(p.b.get_panel(next_block, next_column / PANEL_ROWS));
  tile.prefetch_step_bytes =
      std::min(CACHE_LINE_BYTES, divide_up(TILE_COLUMNS * p.b.get_padded_depth(next_block), prefetch_count));
  for (int64_t j = 0; j < TILE_COLUMNS; j += PANEL_ROWS)
    __builtin_prefetch(p.b.get_scales(next_block) + next_column + j);

  for (int64_t row = first_row; row < stop_row; row += INT8_TILE_ROWS) {
    tile.a = p.a.get_panel(block, row / PANEL_ROWS) + row % PANEL_ROWS * GROUP_DEPTH;
    tile.a_scales = p.a.get_scales(block) + row;
    tile.a_sums = p.a.get_sums(block) + row;
    tile.addend = addend == nullptr ? ZEROS : addend + row * tile.addend_row_stride + column;
    tile.c = p.c + row * p.c_row_stride + column;
    if (row + INT8_TILE_ROWS <= stop_row && width % PANEL_ROWS == 0) {
      multiply_tile(tile);
    } else {
      multiply_partial_tile(tile, std::min(INT8_TILE_ROWS, stop_row - row), width);
    }
    tile.prefetch_address += 2 * tile.group_count * tile.prefetch_step_bytes;
  }
}

void multiply_packed(const Int8Product& p) {
  const int64_t max_height =
      std::clamp(PACKED_BLOCK_BYTES / p.a.padded_depth, MIN_STRIP_ROWS, MAX_STRIP_ROWS);
  const int64_t height = choose_block_size(p.a.padded_row_count, max_height, PANEL_ROWS);
  const int64_t tiles_per_row = divide_up(p.b.row_count, TILE_COLUMNS);
  const int64_t min_count = divide_up(MIN_MULTIPLY_ADDS_PER_TASK, height * TILE_COLUMNS * p.a.padded_depth);
  run_ranges(divide_up(p.a.row_count, height) * tiles_per_row, min_count, [&](int64_t start, int64_t stop) {
    for (int64_t index = start; index < stop; ++index) {
      const int64_t row = index / tiles_per_row * height, column = index % tiles_per_row * TILE_COLUMNS;
      for (int64_t block = 0; block < p.a.block_count; ++block) {
        multiply_block(p, row, std::min(row + height, p.a.row_count), column, block);
      }
    }
  });
}

void multiply_rows(const float* rows, int64_t row_count, const float* factors, const PackedMatrix& b,
                   const float* addend, int64_t addend_row_stride, float* c) {
  PackedMatrix a(row_count, b.depth);
  a.data = operand_buffer.reserve<uint8_t>(a.count_bytes());
  pack_rows(rows, factors, a);
  multiply_packed({a, b, addend, addend_row_stride, c});
}

}  // namespace

void compute_int8_output(const float* inputs, int64_t row_count, const PackedWeight& weight,
                         const float* addend, float* outputs, int64_t addend_row_stride) {
  multiply_rows(inputs, row_count, nullptr, weight.matrix, addend, addend_row_stride, outputs);
}

void compute_int8_input_gradient(const float* output_gradients, int64_t row_count, const PackedWeight& weight,
                                 float* input_gradients, bool accumulate) {
  multiply_rows(output_gradients, row_count, weight.matrix.get_scales(0), weight.transposed,
                accumulate ? input_gradients : nullptr, accumulate ? weight.matrix.depth : 0,
                input_gradients);
}

WeightGradient::WeightGradient(const RowList& output_gradients, const RowList& inputs, float* bias_gradient)
    : row_count(output_gradients.column_count),
      column_count(inputs.column_count),
      a_(row_count, inputs.rows.size()),
      b_(column_count, inputs.rows.size()) {
  a_.data = memory_.reserve<uint8_t>(a_.count_bytes() + b_.count_bytes());
  b_.data = a_.data + a_.count_bytes();
  pack_columns(output_gradients.rows, 0, a_, bias_gradient);
  pack_columns(inputs.rows, UNSIGNED_OFFSET, b_, nullptr);
}

void WeightGradient::write_values(bool accumulate, float* target) const {
  multiply_packed({a_, b_, accumulate ? target : nullptr, accumulate ? column_count : 0, target});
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
  run_tasks(strip_count * divide_up(column_count, WIDTH), [&](int task) {
    const IeeeModeGuard guard;
    const int64_t top = first_row + task % strip_count * height, bottom = std::min(stop_row, top + height);
    const int64_t left = task / strip_count * WIDTH, right = std::min(column_count, left + WIDTH);
    float* origin = operand_buffer.reserve<float>(height * STRIDE) - (top * STRIDE + left);
    for (int64_t column = left; column < right; column += TILE_COLUMNS) {
      for (int64_t block = 0; block < a_.block_count; ++block) {
        multiply_block({a_, b_, nullptr, 0, origin, STRIDE}, top, bottom, column, block);
      }
    }
    for (int64_t row = top; row < bottom; ++row) {
      const int64_t row_start = row * column_count, first = std::max(start, row_start + left);
      const int64_t count = std::min(stop, row_start + right) - first;
      if (count <= 0) continue;
      encode_gradient_part({range.bits, range.seed, range.offset + first - start, count},
                           origin + row * STRIDE + first - row_start, shard,
                           output + get_encoded_size(range.bits, first - start));
    }
  });
}

}  // namespace livestage
