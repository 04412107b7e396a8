// Runs PyTorch's elementwise operators, copies and normalizations on the thread pool. A wrapper in Python
// would cost as much as a small operator, so these replace the calls from autograd's layer to the kernels.
//
// A split changes how sums and the last elements of a part are rounded. So the part count is a constant, and
// the bits do not depend on the thread count. Only operators that write to a new tensor are split: the parts
// of an in-place operator on overlapping views would race.
#include <dlfcn.h>

#include <array>
#include <utility>

#include "replacements.h"

namespace livestage {
namespace {

constexpr int PART_COUNT = 4;  // Logged steps depend on this value, and on the two lists.

// clang-format off
constexpr const char* OPERATOR_NAMES[] = {
    "add_Tensor", "sub_Tensor", "mul_Tensor", "mul_Scalar", "div_Tensor", "div_Scalar", "neg", "where_self",
    "pow_Tensor_Scalar", "relu", "threshold_backward", "sigmoid", "sigmoid_backward", "tanh", "tanh_backward",
    "clone", "_to_copy", "cat", "slice_backward", "select_backward", "sum_dim_IntList", "mean_dim",
    "native_layer_norm", "native_layer_norm_backward",
    "_softmax", "_safe_softmax", "_softmax_backward_data", "_log_softmax", "_log_softmax_backward_data"};
// clang-format on
// Autograd adds two gradients in place only if nothing else refers to the first one's memory.
constexpr char GRADIENT_ADDITION_PREFIX[] = "_ZN5torch8autograd11InputBuffer3addE";
constexpr size_t FUNCTION_COUNT = std::size(OPERATOR_NAMES) + 1;

// In the System V ABI, these cover the arguments of each function: six integer registers, one floating-point
// register, and up to eight words on the stack. A result is returned by address.
using Word = uintptr_t;
struct StackWords {
  Word words[8];
};
using Function = Word(Word, Word, Word, Word, Word, Word, double, StackWords);

Function* originals[FUNCTION_COUNT];
thread_local bool is_splitting = false;

struct SplitGuard {
  const int saved_count = set_part_count(PART_COUNT);
  ~SplitGuard() { set_part_count(saved_count); }
};

template <size_t Index>
Word call_in_parts(Word a, Word b, Word c, Word d, Word e, Word f, double real, StackWords stack) {
  if (!is_splitting) return originals[Index](a, b, c, d, e, f, real, stack);
  const SplitGuard guard;
  return originals[Index](a, b, c, d, e, f, real, stack);
}

template <size_t... Indexes>
std::array<Function*, FUNCTION_COUNT> list_wrappers(std::index_sequence<Indexes...>) {
  return {call_in_parts<Indexes>...};
}

}  // namespace

bool set_operator_splitting(bool is_enabled) { return std::exchange(is_splitting, is_enabled); }

void add_split_operator_replacements(Replacements& replacements, void* library) {
  std::vector<std::string> prefixes{GRADIENT_ADDITION_PREFIX};
  for (const std::string name : OPERATOR_NAMES)
    prefixes.push_back("_ZN2at4_ops" + std::to_string(name.size()) + name + "10redispatchE");
  const std::vector<std::string> symbols = find_linked_symbols(library, prefixes);
  const auto wrappers = list_wrappers(std::make_index_sequence<FUNCTION_COUNT>());
  for (size_t index = 0; index < FUNCTION_COUNT; ++index) {
    originals[index] = reinterpret_cast<Function*>(dlsym(library, symbols[index].c_str()));
    replacements[symbols[index]] = reinterpret_cast<void*>(wrappers[index]);
  }
}

}  // namespace livestage
