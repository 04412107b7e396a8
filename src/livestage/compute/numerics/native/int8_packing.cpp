// The byte shuffles use SSE2 in every form: they handle a quarter of the bytes that rounding reads.
#include "int8_packing.h"

#include <cmath>
#include <cstring>

#include "matmul.h"
#include "thread_pool.h"

namespace livestage {
namespace {

constexpr float MAX_INTEGER = 127;
constexpr float MIN_MAXIMUM = 0x1p-100f;  // Keeps a scale and its reciprocal normal.
constexpr int64_t STRIP_COLUMNS =
    512;  // `pack_columns` reads a block of this width twice, once from the cache.
constexpr int64_t PREFETCH_ROW_DISTANCE = 4;
constexpr int64_t MIN_ELEMENTS_PER_TASK = 1 << 14;
// Below this mean magnitude of a block's integers, the mean rounding error of 1/4 is more than 1/16 of it.
// Logged steps depend on this value.
constexpr int64_t MIN_MEAN_MAGNITUDE = 4;

thread_local ScratchBuffer row_buffer;

struct Scaling {
  float scale, factor;
};

Scaling compute_scaling(uint32_t max_magnitude) {
  float maximum;
  std::memcpy(&maximum, &max_magnitude, sizeof(maximum));
  if (!std::isfinite(maximum)) return {NAN, 0};
  if (maximum < MIN_MAXIMUM) return {0, 0};
  return {maximum / MAX_INTEGER, MAX_INTEGER / maximum};
}

__m128i load_bytes(const uint8_t* source) {
  return _mm_loadu_si128(reinterpret_cast<const __m128i*>(source));
}

// A streaming store does not read the line from memory first, and does not leave it in the cache.
template <bool IsStreaming>
void store_group(uint8_t* target, const __m128i (&parts)[4]) {
  for (int i = 0; i < 4; ++i) {
    __m128i* address = reinterpret_cast<__m128i*>(target) + i;
    IsStreaming ? _mm_stream_si128(address, parts[i]) : _mm_store_si128(address, parts[i]);
  }
}

// Writes a panel from its PANEL_ROWS rows, which are `stride` apart. `depth` is a multiple of 16.
template <bool IsStreaming>
void interleave_rows(const uint8_t* source, int64_t stride, int64_t depth, uint8_t* panel) {
  for (int64_t k = 0; k < depth; k += sizeof(__m128i)) {
    __m128i groups[4][4];
    for (int part = 0; part < 4; ++part) {
      __m128 rows[4];
      for (int i = 0; i < 4; ++i)
        rows[i] = _mm_castsi128_ps(load_bytes(source + (4 * part + i) * stride + k));
      _MM_TRANSPOSE4_PS(rows[0], rows[1], rows[2], rows[3]);
      for (int i = 0; i < 4; ++i) groups[i][part] = _mm_castps_si128(rows[i]);
    }
    for (int i = 0; i < 4; ++i) store_group<IsStreaming>(panel + k * PANEL_ROWS + i * GROUP_BYTES, groups[i]);
  }
}

// Writes PANEL_ROWS units of depth, from `depth_index` on, to `panel_count` panels from `first_panel` on.
// `source` has one row for each unit of depth.
void interleave_columns(const uint8_t* source, int64_t stride, int64_t depth_index, int64_t first_panel,
                        int64_t panel_count, const PackedMatrix& target) {
  for (int64_t panel = 0; panel < panel_count; ++panel) {
    uint8_t* groups = target.get_panel(depth_index / BLOCK_DEPTH, first_panel + panel) +
                      depth_index % BLOCK_DEPTH * PANEL_ROWS;
    for (int64_t k = 0; k < PANEL_ROWS; k += GROUP_DEPTH) {
      __m128i rows[GROUP_DEPTH];
      for (int i = 0; i < GROUP_DEPTH; ++i)
        rows[i] = load_bytes(source + (k + i) * stride + panel * PANEL_ROWS);
      const __m128i low[] = {_mm_unpacklo_epi8(rows[0], rows[1]), _mm_unpacklo_epi8(rows[2], rows[3])};
      const __m128i high[] = {_mm_unpackhi_epi8(rows[0], rows[1]), _mm_unpackhi_epi8(rows[2], rows[3])};
      store_group<true>(groups + k * PANEL_ROWS,
                        {_mm_unpacklo_epi16(low[0], low[1]), _mm_unpackhi_epi16(low[0], low[1]),
                         _mm_unpacklo_epi16(high[0], high[1]), _mm_unpackhi_epi16(high[0], high[1])});
    }
  }
}

__attribute__((target("avx2"))) void multiply_elements(const float* values, const float* factors,
                                                       int64_t count, float* __restrict products) {
  for (int64_t k = 0; k < count; ++k) products[k] = values[k] * factors[k];
}

// Returns one block of a row, multiplied by `factors` in `buffer` unless that is null.
const float* scale_row_block(const float* values, const float* factors, int64_t block, int64_t count,
                             float* buffer) {
  if (factors == nullptr) return values;
  multiply_elements(values, factors + block * BLOCK_DEPTH, count, buffer);
  return buffer;
}

// `residuals` may be `values`.
__attribute__((target("avx2"))) void compute_residuals(const float* values, int64_t count, float* residuals) {
  const Int8Kernels& kernels = get_selected_form().int8;
  alignas(CACHE_LINE_BYTES) uint8_t integers[BLOCK_DEPTH];
  const Scaling scaling = compute_scaling(kernels.find_max_magnitude(values, count));
  kernels.round_row(values, count, scaling.factor, 0, integers);
  for (int64_t k = 0; k < count; ++k) residuals[k] = values[k] - int8_t(integers[k]) * scaling.scale;
}

// `read_block(row, block, buffer)` returns the values of one block of a row, which it may store in `buffer`.
template <typename BlockReader>
void pack_row_panel(const BlockReader& read_block, int64_t block, int64_t panel, const PackedMatrix& target) {
  const Int8Kernels& kernels = get_selected_form().int8;
  const int64_t depth = target.get_depth(block), padded_depth = target.get_padded_depth(block);
  alignas(CACHE_LINE_BYTES) uint8_t integers[PANEL_ROWS][BLOCK_DEPTH];
  alignas(CACHE_LINE_BYTES) float buffer[BLOCK_DEPTH];
  for (int64_t i = 0, row = panel * PANEL_ROWS; i < PANEL_ROWS; ++i, ++row) {
    const int64_t count = row < target.row_count ? depth : 0;
    const float* source = count > 0 ? read_block(row, block, buffer) : buffer;
    const Scaling scaling = compute_scaling(kernels.find_max_magnitude(source, count));
    target.get_scales(block)[row] = scaling.scale;
    target.get_sums(block)[row] = kernels.round_row(source, count, scaling.factor, 0, integers[i]);
    std::fill(integers[i] + count, integers[i] + padded_depth, 0);
  }
  interleave_rows<false>(&integers[0][0], BLOCK_DEPTH, padded_depth, target.get_panel(block, panel));
}

template <typename BlockReader>
TaskList plan_row_panels(const PackedMatrix& target, BlockReader read_block) {
  const int64_t size = divide_up(MIN_ELEMENTS_PER_TASK, PANEL_ROWS * target.get_depth(0));
  return divide_range(target.panel_count * target.block_count, size, [=](int64_t start, int64_t stop) {
    for (int64_t index = start; index < stop; ++index)
      pack_row_panel(read_block, index % target.block_count, index / target.block_count, target);
  });
}

// Stores, for each row of a panel of operand A, the sum of its integers' absolute values.
__attribute__((target("avx2"))) void sum_magnitudes(const uint8_t* panel, int64_t depth, int32_t* sums) {
  const __m256i byte_ones = _mm256_set1_epi8(1), word_ones = _mm256_set1_epi16(1);
  for (int half = 0; half < 2; ++half) {
    __m256i total = _mm256_setzero_si256();
    for (int64_t k = 0; k < depth; k += GROUP_DEPTH) {
      const __m256i group = reinterpret_cast<const __m256i*>(panel + k * PANEL_ROWS)[half];
      const __m256i pairs = _mm256_maddubs_epi16(_mm256_abs_epi8(group), byte_ones);
      total = _mm256_add_epi32(total, _mm256_madd_epi16(pairs, word_ones));
    }
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(sums) + half, total);
  }
}

// Packs one block of up to STRIP_COLUMNS columns, and adds each column to its element of `column_sums`.
void pack_column_strip(const float* const* rows, int offset, bool is_dithered, int64_t block,
                       int64_t first_column, const PackedMatrix& target, float* column_sums) {
  const Int8Kernels& kernels = get_selected_form().int8;
  const int64_t depth = target.get_depth(block),
                width = std::min(STRIP_COLUMNS, target.row_count - first_column);
  const int64_t padded_width = round_up(width, PANEL_ROWS);
  alignas(CACHE_LINE_BYTES) uint32_t magnitudes[STRIP_COLUMNS] = {}, sums[STRIP_COLUMNS] = {};
  alignas(CACHE_LINE_BYTES) float factors[STRIP_COLUMNS];
  alignas(CACHE_LINE_BYTES) uint8_t integers[PANEL_ROWS][STRIP_COLUMNS];
  const auto read_row = [&](int64_t k) {
    const float* later_row = rows[std::min(k + PREFETCH_ROW_DISTANCE, depth - 1)] + first_column;
    for (int64_t j = 0; j < width; j += CACHE_LINE_BYTES / sizeof(float)) __builtin_prefetch(later_row + j);
    return rows[k] + first_column;
  };
  for (int64_t k = 0; k < depth; ++k) kernels.scan_columns(read_row(k), width, magnitudes, column_sums);
  for (int64_t j = 0; j < padded_width; ++j) {
    const Scaling scaling = compute_scaling(magnitudes[j]);
    target.get_scales(block)[first_column + j] = scaling.scale;
    factors[j] = scaling.factor;
  }
  for (int64_t k = 0; k < depth; k += PANEL_ROWS) {
    for (int64_t i = 0; i < PANEL_ROWS; ++i) {
      const int64_t count = k + i < depth ? width : 0;
      if (count > 0)
        kernels.round_columns(read_row(k + i), count, factors, offset, is_dithered, integers[i], sums);
      std::fill(integers[i] + count, integers[i] + padded_width, offset);
    }
    interleave_columns(&integers[0][0], STRIP_COLUMNS, block * BLOCK_DEPTH + k, first_column / PANEL_ROWS,
                       padded_width / PANEL_ROWS, target);
  }
  std::copy_n(sums, padded_width, target.get_sums(block) + first_column);
  _mm_sfence();
}

// `write_row(i, integers)` stores the panel's row `i`, and returns its scale.
template <typename RowWriter>
void pack_panel(const RowWriter& write_row, int64_t panel, const PackedWeight& target) {
  const PackedMatrix &matrix = target.matrix, &transposed = target.transposed;
  // An odd number of cache lines keeps the rows in different cache sets.
  const int64_t stride = round_up(matrix.depth, CACHE_LINE_BYTES) | CACHE_LINE_BYTES;
  uint8_t* integers = row_buffer.reserve<uint8_t>(PANEL_ROWS * stride);
  for (int64_t i = 0, row = panel * PANEL_ROWS; i < PANEL_ROWS; ++i, ++row) {
    const int64_t count = row < matrix.row_count ? matrix.depth : 0;
    const float scale = count > 0 ? write_row(i, integers + i * stride) : 0;
    std::fill_n(integers + i * stride + count, matrix.padded_depth - count, UNSIGNED_OFFSET);
    for (int64_t block = 0; block < matrix.block_count; ++block) matrix.get_scales(block)[row] = scale;
  }
  for (int64_t block = 0; block < matrix.block_count; ++block) {
    interleave_rows<true>(integers + block * BLOCK_DEPTH, stride, matrix.get_padded_depth(block),
                          matrix.get_panel(block, panel));
  }
  interleave_columns(integers, stride, panel * PANEL_ROWS, 0, transposed.panel_count, transposed);
  if (panel == 0) std::fill(transposed.get_scales(0), transposed.get_scales(transposed.block_count), 1.0f);
  _mm_sfence();
}

float quantize_weight_row(const float* values, int64_t depth, uint8_t* integers) {
  const Int8Kernels& kernels = get_selected_form().int8;
  const Scaling scaling = compute_scaling(kernels.find_max_magnitude(values, depth));
  kernels.round_row(values, depth, scaling.factor, UNSIGNED_OFFSET, integers);
  return scaling.scale;
}

}  // namespace

void pack_weight_panel(const float* values, int64_t panel, const PackedWeight& target) {
  const int64_t depth = target.matrix.depth;
  pack_panel([&](int64_t i, uint8_t* row) { return quantize_weight_row(values + i * depth, depth, row); },
             panel, target);
}

void pack_transposed_weight(const float* values, const PackedWeight& target) {
  constexpr int64_t HEIGHT = 4 * PANEL_ROWS;  // A task reads so many adjacent values from each page.
  const int64_t row_count = target.matrix.row_count, depth = target.matrix.depth;
  run_ranges(divide_up(row_count, HEIGHT), 1, [&](int64_t start, int64_t stop) {
    thread_local ScratchBuffer buffer;
    float* rows = buffer.reserve<float>(HEIGHT * depth);
    for (int64_t top = start * HEIGHT; top < stop * HEIGHT; top += HEIGHT) {
      const int64_t height = std::min(HEIGHT, row_count - top);
      for (int64_t k = 0; k < depth; k += PANEL_ROWS) {
        for (int64_t later = k + PANEL_ROWS; later < std::min(depth, k + 2 * PANEL_ROWS); ++later) {
          for (int64_t i = 0; i < height; i += PANEL_ROWS)
            __builtin_prefetch(values + later * row_count + top + i);
        }
        get_selected_form().float32.transpose(values + k * row_count + top, row_count, rows + k, depth,
                                              std::min(PANEL_ROWS, depth - k), height);
      }
      for (int64_t i = 0; i < height; i += PANEL_ROWS)
        pack_weight_panel(rows + i * depth, (top + i) / PANEL_ROWS, target);
    }
  });
}

void quantize_weight_rows(const float* values, int64_t row_count, int64_t depth, uint8_t* integers,
                          float* scales) {
  for (int64_t i = 0; i < row_count; ++i) {
    scales[i] = quantize_weight_row(values + i * depth, depth, integers + i * depth);
    // The low bits of a NaN's product depend on the instruction set.
    if (std::isnan(scales[i])) std::fill_n(integers + i * depth, depth, UNSIGNED_OFFSET);
  }
}

void pack_quantized_panel(const uint8_t* integers, const float* scales, int64_t panel,
                          const PackedWeight& target) {
  const int64_t depth = target.matrix.depth;
  const auto copy_row = [&](int64_t i, uint8_t* row) {
    std::copy_n(integers + i * depth, depth, row);
    return scales[i];
  };
  pack_panel(copy_row, panel, target);
}

TaskList plan_row_packing(const float* values, const float* factors, const PackedMatrix& target,
                          ValueWriter write_values) {
  return plan_row_panels(target, [=](int64_t row, int64_t block, float* buffer) {
    const int64_t offset = row * target.depth + block * BLOCK_DEPTH, count = target.get_depth(block);
    if (write_values) write_values(offset, count);
    return scale_row_block(values + offset, factors, block, count, buffer);
  });
}

std::vector<int64_t> find_outlier_rows(const PackedMatrix& operand) {
  std::vector<int64_t> rows;
  for (int64_t panel = 0, first_row = 0; panel < operand.panel_count; ++panel, first_row += PANEL_ROWS) {
    bool has_outliers[PANEL_ROWS] = {};
    for (int64_t block = 0; block < operand.block_count; ++block) {
      int32_t sums[PANEL_ROWS];
      sum_magnitudes(operand.get_panel(block, panel), operand.get_padded_depth(block), sums);
      for (int64_t i = 0; i < PANEL_ROWS; ++i) {
        const bool has_values = operand.get_scales(block)[first_row + i] > 0;  // False for NaN and padding.
        has_outliers[i] |= has_values && sums[i] < MIN_MEAN_MAGNITUDE * operand.get_depth(block);
      }
    }
    for (int64_t i = 0; i < PANEL_ROWS; ++i) {
      if (has_outliers[i]) rows.push_back(first_row + i);
    }
  }
  return rows;
}

TaskList plan_residual_packing(const float* values, const float* factors, const int64_t* rows,
                               const PackedMatrix& target) {
  return plan_row_panels(target, [=](int64_t row, int64_t block, float* buffer) {
    const int64_t offset = rows[row] * target.depth + block * BLOCK_DEPTH, count = target.get_depth(block);
    compute_residuals(scale_row_block(values + offset, factors, block, count, buffer), count, buffer);
    return buffer;
  });
}

void pack_columns(const std::vector<const float*>& rows, int offset, const PackedMatrix& target,
                  float* column_sums) {
  const int64_t column_count = target.row_count, strip_count = divide_up(column_count, STRIP_COLUMNS);
  const int64_t strip_size = std::min(STRIP_COLUMNS, column_count) * target.get_depth(0);
  std::vector<float> block_sums(target.block_count * column_count);
  const auto pack_strips = [&](int64_t start, int64_t stop) {
    for (int64_t index = start; index < stop; ++index) {
      const int64_t block = index / strip_count, first_column = index % strip_count * STRIP_COLUMNS;
      pack_column_strip(&rows[block * BLOCK_DEPTH], offset, column_sums != nullptr, block, first_column,
                        target, &block_sums[block * column_count + first_column]);
    }
  };
  run_ranges(target.block_count * strip_count, divide_up(MIN_ELEMENTS_PER_TASK, strip_size), pack_strips);
  if (column_sums == nullptr) return;
  const IeeeModeGuard guard;
  for (int64_t j = 0; j < column_count; ++j) {
    float sum = 0;
    for (int64_t block = 0; block < target.block_count; ++block) sum += block_sums[block * column_count + j];
    column_sums[j] = std::isnan(sum) ? NAN : sum;
  }
}

}  // namespace livestage
