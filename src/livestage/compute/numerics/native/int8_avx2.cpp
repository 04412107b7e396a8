// The int8 tile for CPUs without AVX-512 VNNI. journal/avx2-products.md has the alternatives.
//
// Multiplications limit it, so two groups share one widening: four products are added in a 16-bit lane, with
// a correction that cancels UNSIGNED_OFFSET modulo 2^16. That is exact for every B if the four values of A
// are small enough. The few that are not are split into two small terms. A tile with many uses `vpsignb`.
#include <immintrin.h>

#include <cmath>

#include "int8_packing.h"

#define KERNEL_TARGET __attribute__((target("avx2,fma")))
#define VECTOR_BYTES 32
#include "int8_rounding.h"

#define UNROLLED _Pragma("GCC unroll 8")

namespace livestage {
namespace {

constexpr int64_t PAIR_BYTES = 2 * GROUP_BYTES, MAX_PAIR_COUNT = BLOCK_DEPTH / (2 * GROUP_DEPTH);
constexpr int ROWS_PER_LOOP = 4, MAX_REMAINDER_PERCENT = 20;
constexpr int MAX_PRODUCT_SUM = INT16_MAX / 255;  // Of two adjacent values, or `vpmaddubsw` can saturate.
constexpr int MAX_LANE_NORM = INT16_MAX / 127;    // Of four values' magnitudes, or their lane can overflow.
constexpr int SPLIT_MAGNITUDE = 63;               // It and the remainder, of at most 64, meet both limits.

// Two consecutive groups of each row of A.
struct alignas(VECTOR_BYTES) GroupPair {
  int32_t first[INT8_TILE_ROWS], second[INT8_TILE_ROWS], corrections[INT8_TILE_ROWS];
};

// The second term of one row's pair.
struct Remainder {
  int32_t first, second, correction;
  uint16_t row, pair;
};

KERNEL_TARGET inline __m256i load_vector(const void* address) {
  return _mm256_load_si256(static_cast<const __m256i*>(address));
}

KERNEL_TARGET inline void store_vector(void* address, __m256i value) {
  _mm256_store_si256(static_cast<__m256i*>(address), value);
}

KERNEL_TARGET inline __m256i add_adjacent_values(__m256i values) {
  return _mm256_maddubs_epi16(_mm256_set1_epi8(1), values);
}

KERNEL_TARGET inline __m256i compute_corrections(__m256i first_sums, __m256i second_sums) {
  static_assert(UNSIGNED_OFFSET == 1 << 7);
  return _mm256_slli_epi16(_mm256_add_epi16(first_sums, second_sums), 7);
}

// Stores the pairs of A, and for each a bit mask of the rows that exceed a limit.
KERNEL_TARGET void copy_pairs(const uint8_t* a, int64_t pair_count, GroupPair* pairs, uint8_t* row_masks) {
  for (int64_t k = 0; k < pair_count; ++k, a += PAIR_BYTES) {
    const __m256i first = load_vector(a), second = load_vector(a + GROUP_BYTES);
    const __m256i first_sums = add_adjacent_values(first), second_sums = add_adjacent_values(second);
    const __m256i norms = _mm256_maddubs_epi16(
        _mm256_add_epi8(_mm256_abs_epi8(first), _mm256_abs_epi8(second)), _mm256_set1_epi8(1));
    const __m256i sums = _mm256_max_epi16(_mm256_abs_epi16(first_sums), _mm256_abs_epi16(second_sums));
    const __m256i exceeds = _mm256_or_si256(_mm256_cmpgt_epi16(sums, _mm256_set1_epi16(MAX_PRODUCT_SUM)),
                                            _mm256_cmpgt_epi16(norms, _mm256_set1_epi16(MAX_LANE_NORM)));
    row_masks[k] = ~_mm256_movemask_ps(__m256(_mm256_cmpeq_epi32(exceeds, _mm256_setzero_si256())));
    store_vector(pairs[k].first, first);
    store_vector(pairs[k].second, second);
    store_vector(pairs[k].corrections, compute_corrections(first_sums, second_sums));
  }
}

// Clamps one row of a pair, and returns what that has removed.
KERNEL_TARGET inline Remainder split_pair(GroupPair* pairs, uint16_t index, uint16_t row) {
  GroupPair& pair = pairs[index];
  const __m128i values = _mm_setr_epi32(pair.first[row], pair.second[row], 0, 0);
  const __m128i clamped =
      _mm_max_epi8(_mm_min_epi8(values, _mm_set1_epi8(SPLIT_MAGNITUDE)), _mm_set1_epi8(-SPLIT_MAGNITUDE));
  const __m256i terms = _mm256_zextsi128_si256(_mm_unpacklo_epi32(clamped, _mm_sub_epi8(values, clamped)));
  const __m256i sums = add_adjacent_values(terms);
  const __v8si groups = __v8si(terms),
               corrections = __v8si(compute_corrections(sums, _mm256_srli_si256(sums, 8)));
  pair.first[row] = groups[0], pair.second[row] = groups[2], pair.corrections[row] = corrections[0];
  return {groups[1], groups[3], corrections[1], row, index};
}

// Adds the products of one row's pair with a panel, whose four vectors are `b`. GCC 12 would spill the sums.
[[gnu::always_inline]] KERNEL_TARGET inline void add_products(const __m256i (&b)[4], const int32_t& first,
                                                              const int32_t& second,
                                                              const int32_t& correction, __m256i (&sums)[2]) {
  static constexpr __v16hi ONES = {1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1};
  __m256i left, right, a, product;
  asm("vpbroadcastd %[first], %[a]\n"
      "vpmaddubsw %[a], %[b0], %[left]\n"
      "vpmaddubsw %[a], %[b1], %[right]\n"
      "vpbroadcastd %[second], %[a]\n"
      "vpmaddubsw %[a], %[b2], %[product]\n"
      "vpmaddubsw %[a], %[b3], %[a]\n"
      "vpaddw %[product], %[left], %[left]\n"
      "vpaddw %[a], %[right], %[right]\n"
      "vpbroadcastd %[correction], %[a]\n"
      "vpsubw %[a], %[left], %[left]\n"
      "vpsubw %[a], %[right], %[right]\n"
      "vpmaddwd %[ones], %[left], %[left]\n"
      "vpmaddwd %[ones], %[right], %[right]\n"
      : [left] "=&x"(left), [right] "=&x"(right), [a] "=&x"(a), [product] "=&x"(product)
      : [b0] "x"(b[0]), [b1] "x"(b[1]), [b2] "x"(b[2]), [b3] "x"(b[3]), [first] "m"(first),
        [second] "m"(second), [correction] "m"(correction), [ones] "m"(ONES));
  asm("vpaddd %1, %0, %0" : "+x"(sums[0]) : "x"(left));
  asm("vpaddd %1, %0, %0" : "+x"(sums[1]) : "x"(right));
}

// Stores the sums of ROWS_PER_LOOP rows from `first_row` on. Returns the next address to prefetch.
[[gnu::noinline]] KERNEL_TARGET uintptr_t multiply_rows(const GroupPair* pairs, int64_t pair_count,
                                                        int first_row, const uint8_t* panel,
                                                        __m256i (*results)[2], uintptr_t prefetch_address,
                                                        int64_t prefetch_step_bytes) {
  __m256i sums[ROWS_PER_LOOP][2] = {};
  const int32_t* a = pairs->first + first_row;
  for (const uint8_t* end = panel + pair_count * PAIR_BYTES; panel != end; panel += PAIR_BYTES) {
    __m256i b[4];
    UNROLLED for (int j = 0; j < 4; ++j) b[j] = load_vector(panel + j * VECTOR_BYTES);
    _mm_prefetch(reinterpret_cast<const char*>(prefetch_address += prefetch_step_bytes), _MM_HINT_T1);
    UNROLLED for (int i = 0; i < ROWS_PER_LOOP; ++i)
        add_products(b, a[i], a[INT8_TILE_ROWS + i], a[2 * INT8_TILE_ROWS + i], sums[i]);
    a += sizeof(GroupPair) / sizeof(int32_t);
  }
  UNROLLED for (int i = 0; i < ROWS_PER_LOOP; ++i) results[first_row + i][0] = sums[i][0],
                                                                       results[first_row + i][1] = sums[i][1];
  return prefetch_address;
}

// Takes |b| and a * sign(b), whose two products never saturate. Returns the next address to prefetch.
KERNEL_TARGET uintptr_t multiply_large_values(const Int8Tile& t, const uint8_t* panel, __m256i (*results)[2],
                                              uintptr_t prefetch_address, int64_t prefetch_step_bytes) {
  const __m256i ones = _mm256_set1_epi16(1), offsets = _mm256_set1_epi8(static_cast<char>(UNSIGNED_OFFSET));
  for (int half = 0; half < 2; ++half) {
    __m256i sums[INT8_TILE_ROWS] = {};
    for (int64_t k = 0; k < t.group_count * GROUP_BYTES; k += GROUP_BYTES) {
      const __m256i values = load_vector(panel + k + half * VECTOR_BYTES) ^ offsets;
      const __m256i magnitudes = _mm256_abs_epi8(values);
      _mm_prefetch(reinterpret_cast<const char*>(prefetch_address += prefetch_step_bytes), _MM_HINT_T1);
      UNROLLED for (int i = 0; i < INT8_TILE_ROWS; ++i) {
        int32_t group;
        std::memcpy(&group, t.a + k + i * GROUP_DEPTH, sizeof(group));
        const __m256i products =
            _mm256_maddubs_epi16(magnitudes, _mm256_sign_epi8(_mm256_set1_epi32(group), values));
        asm("vpaddd %1, %0, %0" : "+x"(sums[i]) : "x"(_mm256_madd_epi16(products, ones)));
      }
    }
    UNROLLED for (int i = 0; i < INT8_TILE_ROWS; ++i) results[i][half] = sums[i];
  }
  return prefetch_address;
}

// A tile's rows of A, as small terms.
struct alignas(CACHE_LINE_BYTES) SplitRows {
  KERNEL_TARGET explicit SplitRows(const Int8Tile& tile) : pair_count(tile.group_count / 2) {
    uint64_t masks[MAX_PAIR_COUNT * INT8_TILE_ROWS / 64] = {};
    copy_pairs(tile.a, pair_count, pairs, reinterpret_cast<uint8_t*>(masks));
    for (int64_t word = 0; word * 64 < pair_count * INT8_TILE_ROWS; ++word) {
      for (uint64_t mask = masks[word]; mask != 0; mask &= mask - 1) {
        if (100 * (remainder_count + 1) > MAX_REMAINDER_PERCENT * INT8_TILE_ROWS * pair_count) return;
        const uint32_t bit = word * 64 + __builtin_ctzll(mask);
        remainders[remainder_count++] = split_pair(pairs, bit / INT8_TILE_ROWS, bit % INT8_TILE_ROWS);
      }
    }
    is_complete = true;
  }

  KERNEL_TARGET void add_remainders(const uint8_t* panel, __m256i (*sums)[2]) const {
    for (const Remainder* item = remainders; item != remainders + remainder_count; ++item) {
      __m256i b[4];
      UNROLLED for (int j = 0; j < 4; ++j) b[j] =
          load_vector(panel + item->pair * PAIR_BYTES + j * VECTOR_BYTES);
      add_products(b, item->first, item->second, item->correction, sums[item->row]);
    }
  }

  const int64_t pair_count;
  int64_t remainder_count = 0;
  bool is_complete = false;  // It stays false if too many values are large.
  GroupPair pairs[MAX_PAIR_COUNT];
  Remainder remainders[MAX_PAIR_COUNT * INT8_TILE_ROWS * MAX_REMAINDER_PERCENT / 100];
};

KERNEL_TARGET void multiply_tile(const Int8Tile& t) {
  const SplitRows& a = *(t.is_a_cached ? static_cast<SplitRows*>(t.a_cache) : new (t.a_cache) SplitRows(t));
  uintptr_t address = t.prefetch_address;
  const int64_t step_bytes = divide_up(t.prefetch_step_bytes, t.panel_count);
  for (int64_t column = 0; column < t.panel_count * PANEL_ROWS; column += PANEL_ROWS) {
    const uint8_t* panel = t.b + column / PANEL_ROWS * t.group_count * GROUP_BYTES;
    __m256i sums[INT8_TILE_ROWS][2];
    if (a.is_complete) {
      for (int row = 0; row < INT8_TILE_ROWS; row += ROWS_PER_LOOP)
        address = multiply_rows(a.pairs, a.pair_count, row, panel, sums, address, 2 * step_bytes);
      a.add_remainders(panel, sums);
    } else {
      address = multiply_large_values(t, panel, sums, address, step_bytes);
    }
    for (int i = 0; i < INT8_TILE_ROWS; ++i) {
      UNROLLED for (int half = 0; half < 2; ++half) {
        const int64_t j = column + half * PANEL_ROWS / 2;
        const __m256 value = _mm256_fmadd_ps(
            _mm256_cvtepi32_ps(sums[i][half]) * _mm256_loadu_ps(t.b_scales + j),
            _mm256_set1_ps(t.a_scales[i]), _mm256_loadu_ps(t.addend + i * t.addend_row_stride + j));
        _mm256_storeu_ps(
            t.c + i * t.c_row_stride + j,
            _mm256_blendv_ps(value, _mm256_set1_ps(NAN), _mm256_cmp_ps(value, value, _CMP_UNORD_Q)));
      }
    }
  }
}

}  // namespace

Int8Kernels create_avx2_int8_kernels() { return create_int8_kernels(multiply_tile, sizeof(SplitRows)); }

}  // namespace livestage
