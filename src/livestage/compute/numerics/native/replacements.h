// Replacements for the Intel MKL functions that PyTorch calls. MKL chooses its code by CPU model, and its
// vector math uses approximate-reciprocal instructions whose results differ between CPU vendors.
#pragma once

#include <map>
#include <string>
#include <vector>

namespace livestage {

// Function addresses by symbol name.
using Replacements = std::map<std::string, void*>;

void add_blas_replacements(Replacements& replacements);

// `library` is the `dlopen` handle of libtorch_cpu.so, which exports SLEEF.
void add_vector_math_replacements(Replacements& replacements, void* library);

// Redirects the calls that `library` makes to the named functions. No other library is affected.
// Throws `std::runtime_error`, with nothing changed, if `library` does not call one through its linkage
// table.
void rebind_functions(void* library, const Replacements& replacements);

// Returns, for each prefix, a symbol that starts with it and that `library` calls through its linkage table.
std::vector<std::string> find_linked_symbols(void* library, const std::vector<std::string>& prefixes);

// In place, with the bits of PyTorch under the profile. They need `add_vector_math_replacements`.
void compute_exp(int count, float* values);
void compute_tanh(int count, float* values);

void add_openmp_replacements(Replacements& replacements, void* library);

// Makes PyTorch split the calling thread's operators into `count` parts. 0 restores OpenMP. Returns the
// previous count.
int set_part_count(int count);

void add_split_operator_replacements(Replacements& replacements, void* library);

// Makes the calling thread split the operators of `split_operators.cpp`. Returns the previous setting.
bool set_operator_splitting(bool is_enabled);

}  // namespace livestage
