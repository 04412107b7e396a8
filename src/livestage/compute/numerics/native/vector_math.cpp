// MKL's element-wise functions, on the AVX2 build of SLEEF inside PyTorch. PyTorch uses SLEEF for these
// functions on platforms without MKL. It needs only instructions whose results IEEE 754 defines.
#include <dlfcn.h>
#include <immintrin.h>

#include <cmath>
#include <cstring>
#include <stdexcept>
#include <utility>

#include "replacements.h"

#define AVX2_TARGET __attribute__((target("avx2,fma")))

namespace livestage {
namespace {

enum Function { ACOS, ASIN, ATAN, COS, ERF, ERFC, EXP, LN, LOG10, LOG2, SIN, TAN, TANH, SQRT, TRUNC, ERF_INV, COUNT };

struct FunctionNames {
  const char* mkl;
  const char* sleef;  // Null for the functions that this file implements.
  const char* accuracy;
};

constexpr FunctionNames NAMES[COUNT] = {
    {"Acos", "acos", "u10"},   {"Asin", "asin", "u10"}, {"Atan", "atan", "u10"}, {"Cos", "cos", "u10"},
    {"Erf", "erf", "u10"},     {"Erfc", "erfc", "u15"}, {"Exp", "exp", "u10"},   {"Ln", "log", "u10"},
    {"Log10", "log10", "u10"}, {"Log2", "log2", "u10"}, {"Sin", "sin", "u10"},   {"Tan", "tan", "u10"},
    {"Tanh", "tanh", "u10"},   {"Sqrt", {}, {}},        {"Trunc", {}, {}},       {"ErfInv", {}, {}},
};

__m256 (*float32_functions[COUNT])(__m256);
__m256d (*float64_functions[COUNT])(__m256d);

AVX2_TARGET __m256d evaluate_erfinv(__m256d values) {
  constexpr int ITERATION_COUNT = 3;  // Each triples the digits of the first estimate, which has two.
  constexpr double WINITZKI_CONSTANT = 0.147;
  const __m256d sign = _mm256_and_pd(values, _mm256_set1_pd(-0.0));
  const __m256d y = _mm256_xor_pd(values, sign);
  const __m256d logarithm = float64_functions[LN]((1 - y) * (1 + y));
  const __m256d offset = 2 / (M_PI * WINITZKI_CONSTANT) + logarithm / 2;
  const __m256d estimate = _mm256_sqrt_pd(_mm256_sqrt_pd(offset * offset - logarithm / WINITZKI_CONSTANT) - offset);
  __m256d x = y < 0.01 ? y / M_2_SQRTPI : estimate;
  for (int iteration = 0; iteration < ITERATION_COUNT; ++iteration) {  // Halley's method on erf(x) = y.
    const __m256d residual = y < 0.5 ? float64_functions[ERF](x) - y : (1 - y) - float64_functions[ERFC](x);
    x -= residual / (M_2_SQRTPI * float64_functions[EXP](-x * x) + x * residual);
  }
  x = y == 1 ? _mm256_set1_pd(INFINITY) : _mm256_andnot_pd(_mm256_set1_pd(-0.0), x);
  return y <= 1 ? _mm256_or_pd(x, sign) : _mm256_set1_pd(NAN);
}

template <int F>
AVX2_TARGET __m256d evaluate_function(__m256d values) {
  if (F == SQRT) return _mm256_sqrt_pd(values);
  if (F == TRUNC) return _mm256_round_pd(values, _MM_FROUND_TO_ZERO | _MM_FROUND_NO_EXC);
  if (F == ERF_INV) return evaluate_erfinv(values);
  return float64_functions[F](values);
}

template <int F>
AVX2_TARGET __m256 evaluate_function(__m256 values) {
  if (F == SQRT) return _mm256_sqrt_ps(values);
  if (F == TRUNC) return _mm256_round_ps(values, _MM_FROUND_TO_ZERO | _MM_FROUND_NO_EXC);
  if (F == ERF_INV) {
    const __m128 low = _mm256_cvtpd_ps(evaluate_erfinv(_mm256_cvtps_pd(_mm256_castps256_ps128(values))));
    const __m128 high = _mm256_cvtpd_ps(evaluate_erfinv(_mm256_cvtps_pd(_mm256_extractf128_ps(values, 1))));
    return _mm256_set_m128(high, low);
  }
  return float32_functions[F](values);
}

// Has the signature of MKL's `vsLn`. The `vmsLn` variant passes an accuracy mode too, which is ignored.
template <typename T, int F>
AVX2_TARGET void map_function(int count, const T* input, T* output) {
  typedef T Vector __attribute__((vector_size(32)));
  constexpr int LANE_COUNT = sizeof(Vector) / sizeof(T);
  for (; count >= LANE_COUNT; count -= LANE_COUNT, input += LANE_COUNT, output += LANE_COUNT) {
    Vector values;
    std::memcpy(&values, input, sizeof(values));
    values = evaluate_function<F>(values);
    std::memcpy(output, &values, sizeof(values));
  }
  if (count > 0) {
    T padded[LANE_COUNT] = {};
    std::memcpy(padded, input, count * sizeof(T));
    map_function<T, F>(LANE_COUNT, padded, padded);
    std::memcpy(output, padded, count * sizeof(T));
  }
}

template <typename Pointer>
void load_sleef_function(void* library, const FunctionNames& names, const char* vector_type, Pointer& function) {
  const std::string name = std::string("Sleef_") + names.sleef + vector_type + "_" + names.accuracy + "avx2";
  function = reinterpret_cast<Pointer>(dlsym(library, name.c_str()));
  if (function == nullptr) throw std::runtime_error("the library does not export " + name);
}

template <int F = 0>
void add_replacements(Replacements& replacements, void* library) {
  if (NAMES[F].sleef != nullptr) {
    load_sleef_function(library, NAMES[F], "f8", float32_functions[F]);
    load_sleef_function(library, NAMES[F], "d4", float64_functions[F]);
  }
  replacements[std::string("vms") + NAMES[F].mkl] = reinterpret_cast<void*>(map_function<float, F>);
  replacements[std::string("vmd") + NAMES[F].mkl] = reinterpret_cast<void*>(map_function<double, F>);
  if constexpr (F + 1 < COUNT) add_replacements<F + 1>(replacements, library);
}

}  // namespace

void add_vector_math_replacements(Replacements& replacements, void* library) {
  add_replacements(replacements, library);
  replacements["vsLn"] = replacements["vmsLn"];
  replacements["vdLn"] = replacements["vmdLn"];
}

}  // namespace livestage
