from typing import Any

import numpy as np
from numpy.typing import NDArray

from livestage.compute.state.adam import ParameterUpdate
from livestage.protocol.digests import Buffer

_Floats = NDArray[np.float32]

def replace_library_functions() -> None:
    """Redirect libtorch_cpu.so's BLAS, vector-math and OpenMP calls to this module. Needs AVX2 and FMA."""

def set_thread_count(thread_count: int, /) -> None:
    """Set the number of threads that one matrix product may use."""

def set_part_count(part_count: int, /) -> None:
    """Make PyTorch split the calling thread's operators into parts for the native threads. 0 ends that."""

def set_operator_splitting(is_enabled: bool, /) -> bool:
    """See `native/split_operators.cpp`. Applies to the calling thread, and returns the previous setting."""

def encode_item_identities(containers: list[Any], /) -> bytes:
    """Return each container's length, and the addresses of its items, or of its keys and values."""

def create_attribute_getter(owner_type: type, get_attribute: object, tables: list[Any], /) -> object:
    """Return a function of an object and a name. It reports the read to the object's `AttributeObserver`
    in each of `tables`, and then calls `get_attribute`."""

def encode_boundary(address: int, count: int, payload: memoryview, /) -> bool:
    """Encode `count` float32 values at `address`. Return false for a NaN or a magnitude above 8192."""

def decode_boundary(address: int, count: int, payload: memoryview, /) -> bool:
    """The inverse of `encode_boundary`. Return false for a scale that it cannot have written."""

def list_kernel_forms() -> list[str]:
    """Return the kernel forms that this CPU supports. The first is the fastest, and the default."""

def select_kernel_form(name: str, /) -> None:
    """Use another kernel form, for tests and benchmarks. No product may be running."""

def encode_gradient(
    bits: int, seed: int, offset: int, values: _Floats, shard: int, output: Buffer, /
) -> None:
    """See `GradientCodec.encode`."""

def decode_gradient(bits: int, seed: int, offset: int, payload: Buffer, output: _Floats, /) -> None:
    """See `GradientCodec.decode`."""

def add_gradients(
    bits: int, seed: int, offset: int, element_count: int, pieces: tuple[Buffer, ...], output: Buffer, /
) -> float:
    """See `GradientCodec.add`."""

def run_fma_loop(iteration_count: int, /) -> float:
    """Run register-only FMA chains in the selected form, and return the float32 operation count."""

def update_parameters(
    updates: list[ParameterUpdate],
    target: memoryview,
    chunk_size: int,
    written_sizes: NDArray[np.int64],
    digests: NDArray[np.uint8],
    /,
) -> None:
    """Write `updates` to an image. See `TargetImage` in `native/image_writer.h`. Releases the GIL."""

def compute_squared_norm(values: _Floats, /) -> float:
    """Return the sum of the squares of a contiguous array, in a fixed order. Releases the GIL."""

# In the int8 functions, `shape` is the weight's, arrays are contiguous, and the GIL is released.

def wake_threads() -> None:
    """Make the sleeping pool threads spin, so that they are ready for work that follows within 2 ms."""

def compute_gelu(results: _Floats, inputs: _Floats, gradients: _Floats = ..., /) -> None:
    """Store GELU of `inputs` or, with `gradients`, its derivative times those."""

def compute_activation(
    coefficients: tuple[float, float], results: _Floats, inputs: _Floats, factors: _Floats, /, *rest: _Floats
) -> None:
    """Store `x * sigmoid(coefficients[0] * x + coefficients[1] * x**3)`, times `factors` if not empty.

    `rest` is the output's gradient and an array for that of `factors`. `results` then gets that of `inputs`.
    """

def compute_rms_norm(
    epsilon: float, results: _Floats, inputs: _Floats, weight: _Floats, /, *rest: _Floats
) -> None:
    """`rest` is the output's gradient and an array for that of `weight`, as in `compute_activation`."""

def rotate_halves(
    results: _Floats, inputs: _Floats, cos: _Floats, sin: _Floats, is_backward: bool, /
) -> None:
    """Apply a rotary embedding, or its transpose, to `inputs` of shape [rows, heads, tokens, width].

    `results` has the tokens before the heads. `cos` and `sin` have the shape [rows or 1, tokens, width].
    """

def draw_mask(results: _Floats, seed: int, probability: float, /) -> None:
    """Store 1 with `probability`, and otherwise 0. Each element is a hash of `seed` and its index."""

def compute_attention(arrays: list[_Floats], log_sums: _Floats, scale: float, is_causal: bool, /) -> None:
    """Each array has the shape [rows, heads, tokens, width]. The first three are the query, key and value.

    With four arrays, store the output in the last, and store `log_sums`. With seven, the fourth is the
    output's gradient, and the last three get the gradients of the first three. The key and the value may
    have fewer heads than the other arrays.
    """

def compute_dense_block(
    packed_weights: list[NDArray[np.uint8]],
    arrays: list[tuple[int, int]],
    shape: tuple[int, ...],
    attention_width: int,
    hidden_width: int,
    head_count: int,
    epsilon: float,
    owner: object,
    /,
) -> None:
    """Run a pass of a block whose input has `shape`.

    `arrays` are those of `DenseBlock` in `native/dense_block.h`, followed by those of `DenseBlockOutputs`
    for a forward pass, or of `DenseBlockGradients` for a backward pass. Each is an address and a byte count,
    because NumPy's code is not in the caches. `owner` must keep them allocated. A preempted thread may store
    the results again after the call, so only the normalization's arrays may be written to afterwards.
    """

def count_int8_weight_bytes(shape: tuple[int, int], /) -> int:
    """Return the size of `packed`."""

def pack_int8_weight(shape: tuple[int, int], packed: NDArray[np.uint8], values: _Floats, /) -> None:
    """Quantize the weight `values`."""

def quantize_int8_weight(
    shape: tuple[int, int], values: _Floats, integers: NDArray[np.uint8], scales: _Floats, /
) -> None:
    """Write the integers of `pack_int8_weight`, plus 128 and in row-major order, and the rows' scales."""

def dequantize_int8_weight(
    shape: tuple[int, int], values: _Floats, integers: NDArray[np.uint8], scales: _Floats, /
) -> None:
    """Write the `values` that the results of `quantize_int8_weight` stand for."""

def pack_quantized_weight(
    shape: tuple[int, int], packed: NDArray[np.uint8], integers: NDArray[np.uint8], scales: _Floats, /
) -> None:
    """After `quantize_int8_weight`, this gives the result of `pack_int8_weight`."""

def pack_transposed_int8_weight(
    shape: tuple[int, int], packed: NDArray[np.uint8], values: _Floats, /
) -> None:
    """Quantize the weight `values.T`."""

def compute_int8_product(
    shape: tuple[int, int],
    packed: NDArray[np.uint8],
    is_transposed: bool,
    refines_outliers: bool,
    inputs: _Floats,
    bias: _Floats,
    outputs: _Floats,
    /,
) -> None:
    """Write `inputs @ (weight if is_transposed else weight.T) + bias` to `outputs`. `bias` may be empty."""

def pack_int8_weight_gradient(
    shape: tuple[int, int],
    output_gradients: list[_Floats],
    inputs: list[_Floats],
    is_transposed: bool,
    bias_gradient: _Floats,
    /,
) -> object:
    """Quantize the rows in two lists, and return them as `operands`. Write `bias_gradient`."""

def write_int8_weight_gradient(operands: object, accumulate: bool, target: _Floats, /) -> None:
    """See `WeightGradient.write_values`."""

def encode_int8_weight_gradient(
    operands: object, bits: int, seed: int, offset: int, start: int, count: int, shard: int, output: Buffer, /
) -> None:
    """See `GradientCodec.encode_product`."""

def convolve(target: int, shape: tuple[int, ...], input: int, weight: int, output: int) -> None:
    """Add to one operand of a convolution: `target` is 0 or 1 for the input's or weight's gradient, or 2.

    `shape` has the fields of `Convolution` in `native/convolution_module.cpp`. The others are addresses.
    """

def run_recurrence(*fields: int) -> None:
    """Run one layer's time loop. `fields` are those of `Recurrence` in `native/recurrence_module.cpp`.

    Without the four addresses of gradients, this is the forward pass.
    """
