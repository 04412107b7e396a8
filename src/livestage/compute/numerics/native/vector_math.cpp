// MKL's element-wise functions and the C library's scalar ones, on the AVX2 build of SLEEF inside PyTorch.
// SLEEF needs only instructions whose results IEEE 754 defines, and does not change with the operating
// system.
#include <dlfcn.h>
#include <immintrin.h>

#include <cmath>
#include <cstring>
#include <stdexcept>
#include <type_traits>

#include "replacements.h"

#define AVX2_TARGET __attribute__((target("avx2,fma")))

namespace livestage {
namespace {

template <typename T>
using Vector [[gnu::vector_size(32)]] = T;

struct FunctionNames {
  const char* c;    // Also SLEEF's name. Null for a function that this file implements.
  const char* mkl;  // Null if PyTorch does not call it in MKL.
  bool is_binary = false;
};

enum FunctionIndex { SQRT, TRUNC, ERF_INV, ERF, ERFC, EXP, LN, SIN, COS, TANH };

// The first entries are in the order of `FunctionIndex`.
constexpr FunctionNames NAMES[] = {
    {{}, "Sqrt"},      {{}, "Trunc"},       {{}, "ErfInv"},      {"erf", "Erf"},     {"erfc", "Erfc"},
    {"exp", "Exp"},    {"log", "Ln"},       {"sin", "Sin"},      {"cos", "Cos"},     {"tanh", "Tanh"},
    {"tan", "Tan"},    {"asin", "Asin"},    {"atan", "Atan"},    {"log10", "Log10"}, {"log2", "Log2"},
    {"cosh", {}},      {"sinh", {}},        {"acos", "Acos"},    {"acosh", {}},      {"asinh", {}},
    {"atanh", {}},     {"exp2", {}},        {"expm1", {}},       {"lgamma", {}},     {"log1p", {}},
    {"pow", {}, true}, {"atan2", {}, true}, {"hypot", {}, true},
};
constexpr int FUNCTION_COUNT = sizeof(NAMES) / sizeof(NAMES[0]);

void* sleef_functions[FUNCTION_COUNT][2];  // For float32 and float64.

template <int F, typename V, typename... Rest>
AVX2_TARGET V evaluate_sleef(V values, Rest... rest) {
  return reinterpret_cast<V (*)(V, Rest...)>(sleef_functions[F][sizeof(values[0]) == sizeof(double)])(
      values, rest...);
}

AVX2_TARGET __m256d evaluate_erfinv(__m256d values) {
  constexpr int ITERATION_COUNT = 3;  // Each triples the digits of the first estimate, which has two.
  constexpr double WINITZKI_CONSTANT = 0.147;
  const __m256d sign = _mm256_and_pd(values, _mm256_set1_pd(-0.0));
  const __m256d y = _mm256_xor_pd(values, sign);
  const __m256d logarithm = evaluate_sleef<LN>((1 - y) * (1 + y));
  const __m256d offset = 2 / (M_PI * WINITZKI_CONSTANT) + logarithm / 2;
  const __m256d estimate =
      _mm256_sqrt_pd(_mm256_sqrt_pd(offset * offset - logarithm / WINITZKI_CONSTANT) - offset);
  __m256d x = y < 0.01 ? y / M_2_SQRTPI : estimate;
  for (int iteration = 0; iteration < ITERATION_COUNT; ++iteration) {  // Halley's method on erf(x) = y.
    const __m256d residual = y < 0.5 ? evaluate_sleef<ERF>(x) - y : (1 - y) - evaluate_sleef<ERFC>(x);
    x -= residual / (M_2_SQRTPI * evaluate_sleef<EXP>(-x * x) + x * residual);
  }
  x = y == 1 ? _mm256_set1_pd(INFINITY) : _mm256_andnot_pd(_mm256_set1_pd(-0.0), x);
  return y <= 1 ? _mm256_or_pd(x, sign) : _mm256_set1_pd(NAN);
}

template <int F>
AVX2_TARGET __m256d evaluate_function(__m256d values) {
  if (F == SQRT) return _mm256_sqrt_pd(values);
  if (F == TRUNC) return _mm256_round_pd(values, _MM_FROUND_TO_ZERO | _MM_FROUND_NO_EXC);
  if (F == ERF_INV) return evaluate_erfinv(values);
  return evaluate_sleef<F>(values);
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
  return evaluate_sleef<F>(values);
}

// Has the signature of MKL's `vsLn`. The `vmsLn` variant passes an accuracy mode too, which is ignored.
template <typename T, int F>
AVX2_TARGET void map_function(int count, const T* input, T* output) {
  constexpr int LANE_COUNT = sizeof(Vector<T>) / sizeof(T);
  for (; count >= LANE_COUNT; count -= LANE_COUNT, input += LANE_COUNT, output += LANE_COUNT) {
    Vector<T> values;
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

// Subtracting a zero vector broadcasts a scalar, and keeps the sign of a zero.
template <int F, typename T, typename... Rest>
AVX2_TARGET T evaluate_scalar(T value, Rest... rest) {
  return evaluate_sleef<F>(value - Vector<T>{}, rest - Vector<T>{}...)[0];
}

template <typename T>
void compute_sincos(T angle, T* sine, T* cosine) {
  *sine = evaluate_scalar<SIN>(angle);
  *cosine = evaluate_scalar<COS>(angle);
}

void* load_sleef_function(void* library, const std::string& function, const char* vector_type) {
  const char* accuracy = function == "erfc" ? "_u15" : function == "hypot" ? "_u05" : "_u10";
  const std::string name = "Sleef_" + function + vector_type + accuracy + "avx2";
  void* address = dlsym(library, name.c_str());
  if (address == nullptr) throw std::runtime_error("the library does not export " + name);
  return address;
}

template <typename T, int F = 0>
void add_replacements(Replacements& replacements, void* library) {
  constexpr bool IS_DOUBLE = std::is_same_v<T, double>;
  const std::string mkl_type = IS_DOUBLE ? "d" : "s", c_suffix = IS_DOUBLE ? "" : "f";
  if constexpr (NAMES[F].c != nullptr) {
    sleef_functions[F][IS_DOUBLE] = load_sleef_function(library, NAMES[F].c, IS_DOUBLE ? "d4" : "f8");
    replacements[NAMES[F].c + c_suffix] =
        NAMES[F].is_binary ? reinterpret_cast<void*>(static_cast<T (*)(T, T)>(evaluate_scalar<F>))
                           : reinterpret_cast<void*>(static_cast<T (*)(T)>(evaluate_scalar<F>));
  }
  if constexpr (NAMES[F].mkl != nullptr) {
    replacements["vm" + mkl_type + NAMES[F].mkl] = reinterpret_cast<void*>(map_function<T, F>);
  }
  if constexpr (F + 1 < FUNCTION_COUNT) {
    add_replacements<T, F + 1>(replacements, library);
  } else {
    replacements["v" + mkl_type + "Ln"] = reinterpret_cast<void*>(map_function<T, LN>);
    replacements["sincos" + c_suffix] = reinterpret_cast<void*>(compute_sincos<T>);
  }
}

}  // namespace

void compute_exp(int count, float* values) { map_function<float, EXP>(count, values, values); }
void compute_tanh(int count, float* values) { map_function<float, TANH>(count, values, values); }

void add_vector_math_replacements(Replacements& replacements, void* library) {
  add_replacements<float>(replacements, library);
  add_replacements<double>(replacements, library);
}

}  // namespace livestage
