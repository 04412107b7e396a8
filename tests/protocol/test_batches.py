import json
import subprocess
import sys

import numpy as np
import pytest
import safetensors.numpy
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra import numpy as numpy_strategies

from livestage.protocol.batches import (
    CURSOR_KEY,
    MAX_BATCH_BYTES,
    MAX_CURSOR_BYTES,
    attach_cursor,
    decode_batch,
    encode_batch,
    read_cursor,
    validate_batch,
)
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import TensorSchema

DTYPE_NAMES = {"float32": "F32", "float16": "F16", "int64": "I64", "uint8": "U8", "bool": "BOOL"}
SCHEMA = {"x": TensorSchema("F32", (3, None)), "y": TensorSchema("I64", ())}
VALID = {"x": np.ones((2, 3, 5), np.float32), "y": np.zeros(2, np.int64)}
seeded = settings(derandomize=True, deadline=None, database=None)


@st.composite
def generate_arrays(draw):
    row_count = draw(st.integers(1, 5))
    row_shapes = st.lists(st.integers(1, 4), max_size=3)
    return {
        name: draw(
            numpy_strategies.arrays(draw(st.sampled_from(list(DTYPE_NAMES))), (row_count, *draw(row_shapes)))
        )
        for name in draw(st.sets(st.text("abc.é", min_size=1, max_size=4), min_size=1, max_size=4))
    }


def build_payload(header, data):
    encoded = json.dumps(header).encode()
    return len(encoded).to_bytes(8, "little") + encoded + data


@seeded
@given(generate_arrays())
def test_encoded_batch_is_valid_and_round_trips(arrays):
    schema = {name: TensorSchema(DTYPE_NAMES[str(a.dtype)], a.shape[1:]) for name, a in arrays.items()}
    payload = encode_batch(arrays)
    assert validate_batch(memoryview(payload), schema) == len(next(iter(arrays.values())))
    assert {name: array.tobytes() for name, array in decode_batch(payload).items()} == {
        name: array.tobytes() for name, array in arrays.items()
    }
    assert encode_batch({name: np.asfortranarray(arrays[name]) for name in reversed(arrays)}) == payload


@settings(seeded, max_examples=1000)
@given(st.integers(0, 300), st.integers(0, 4), st.binary(max_size=4))
def test_mutated_payload_is_refused_or_decodes_to_the_schema(offset, removed_count, inserted):
    payload = encode_batch(VALID)
    payload = payload[:offset] + inserted + payload[offset + removed_count :]
    try:
        row_count = validate_batch(payload, SCHEMA)
    except InvalidInputError as error:
        assert str(error).startswith("batch")
    else:
        arrays = decode_batch(payload)
        assert arrays["x"].shape[:2] == (row_count, 3)
        assert (arrays["y"].shape, arrays["y"].dtype) == ((row_count,), np.int64)


@pytest.mark.parametrize(
    ("arrays", "message"),
    [
        ({"x": VALID["x"]}, r"names are \['x'\], expected \['x', 'y'\]"),
        ({**VALID, "z": VALID["y"]}, r"names are \['x', 'y', 'z'\]"),
        ({**VALID, "y": np.zeros(2, np.int32)}, "'y': dtype is I32, expected I64"),
        (
            {**VALID, "x": np.ones((2, 4, 5), np.float32)},
            r"'x': shape is \[2, 4, 5\], expected \[rows, 3, any\]",
        ),
        ({**VALID, "x": np.ones((2, 3), np.float32)}, r"'x': shape is \[2, 3\]"),
    ],
)
def test_schema_mismatch_names_the_tensor_and_the_value(arrays, message):
    with pytest.raises(InvalidInputError, match=message):
        validate_batch(encode_batch(arrays), SCHEMA)


@pytest.mark.parametrize(
    ("shapes", "data", "message"),
    [
        ({"a": [1], "b": [2]}, b"\0\0\0", "row counts are {'a': 1, 'b': 2}"),
        ({"a": [0]}, b"", r"'a': shape is \[0\]"),
        ({"a": [10**12, 0]}, b"", r"'a': shape is \[1000000000000, 0\]"),
        ({"a": [2]}, b"\1\7", "'a': a BOOL element is 7"),
        ({"a": [2]}, b"\1", "not valid safetensors"),
    ],
)
def test_payload_from_another_encoder_is_checked(shapes, data, message):
    header, offset = {}, 0
    for name, shape in shapes.items():
        header[name] = {
            "dtype": "BOOL",
            "shape": shape,
            "data_offsets": [offset, offset := offset + int(np.prod(shape))],
        }
    schema = {name: TensorSchema("BOOL", (None,) * (len(shape) - 1)) for name, shape in shapes.items()}
    with pytest.raises(InvalidInputError, match=message):
        validate_batch(build_payload(header, data), schema)


def test_oversized_payload_is_refused():
    with pytest.raises(InvalidInputError, match=f"size is {MAX_BATCH_BYTES + 1} bytes"):
        validate_batch(bytes(MAX_BATCH_BYTES + 1), SCHEMA)


@pytest.mark.parametrize(
    "arrays", [{}, {"a": np.array(["text"])}, {"a": np.float32(1)}, {"a": np.ones(2), "b": np.ones(3)}]
)
def test_encoder_refuses_what_is_not_a_batch(arrays):
    with pytest.raises(InvalidInputError, match="batch"):
        encode_batch(arrays)


def test_validation_imports_no_tensor_library():
    script = (
        "import sys; from livestage.protocol.batches import *;"
        "print(validate_batch(sys.stdin.buffer.read(), {'y': TensorSchema('I64', ())}),"
        "{'numpy', 'torch'} & set(sys.modules))"
    )
    payload = encode_batch({"y": VALID["y"]})
    assert subprocess.check_output([sys.executable, "-c", script], input=payload).strip() == b"2 set()"


def test_array_with_masked_elements_is_refused():
    values = np.array([1.0, -999.0])
    assert encode_batch({"load": np.ma.masked_equal(values, 0)}) == encode_batch({"load": values})
    with pytest.raises(InvalidInputError, match="'load' has masked elements"):
        encode_batch({"load": np.ma.masked_equal(values, -999)})


@seeded
@given(st.text(max_size=MAX_CURSOR_BYTES // 4))
def test_cursor_round_trips_and_changes_no_tensor(cursor):
    payload = encode_batch(VALID, cursor)
    assert (read_cursor(payload), validate_batch(payload, SCHEMA)) == (cursor, 2)
    assert encode_batch(decode_batch(payload)) == encode_batch(VALID)
    assert attach_cursor(encode_batch(VALID, "earlier"), cursor) == payload


def test_attached_cursor_keeps_other_metadata(tmp_path):
    payload = safetensors.numpy.save(VALID, {"source": "a.csv"})
    assert read_cursor(payload) is None
    (path := tmp_path / "batch").write_bytes(attach_cursor(payload, "7"))
    with safetensors.safe_open(path, "numpy") as file:
        assert file.metadata() == {"source": "a.csv", CURSOR_KEY: "7"}


def test_cursor_limit_counts_bytes():
    assert validate_batch(encode_batch(VALID, "\0" * MAX_CURSOR_BYTES), SCHEMA) == 2
    cursor = "é" * (MAX_CURSOR_BYTES // 2) + "x"
    with pytest.raises(InvalidInputError, match="cursor has 4097 bytes"):
        encode_batch(VALID, cursor)
    with pytest.raises(InvalidInputError, match="cursor has 4097 bytes"):
        validate_batch(safetensors.numpy.save(VALID, {CURSOR_KEY: cursor}), SCHEMA)


@pytest.mark.parametrize(("payload", "cursor"), [(None, b"1"), (None, "\udcff"), (b"", "1"), (bytes(9), "1")])
def test_invalid_cursor_or_payload_is_refused(payload, cursor):
    with pytest.raises(InvalidInputError, match=r"cursor|header"):
        attach_cursor(encode_batch(VALID) if payload is None else payload, cursor)
