import struct

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from livestage.protocol.errors import InvalidInputError
from livestage.protocol.messages import BatchResponse, CommitRequest, PinResponse, ReadResponse
from livestage.protocol.state import StateDescriptor
from livestage.transport.frames import (
    MAX_ENVELOPE_BYTES,
    MAX_PAYLOAD_BYTES,
    TLS_RECORD_BYTES,
    Frame,
    FrameParser,
    decode_hello,
    decode_message,
    encode_frame,
    list_message_types,
)

SETTINGS = settings(deadline=None, derandomize=True, database=None, max_examples=200)
INTEGERS = st.integers(-(1 << 63), (1 << 63) - 1)
BOUNDED_INTEGERS = st.integers(-1, 1 << 53)
PAYLOADS = st.builds(
    lambda pattern, count: memoryview(pattern * count), st.binary(max_size=40), st.sampled_from([1, 2, 1000])
)
MESSAGES = st.one_of(
    st.builds(CommitRequest, BOUNDED_INTEGERS, BOUNDED_INTEGERS, BOUNDED_INTEGERS),
    st.builds(BatchResponse, INTEGERS, PAYLOADS),
    st.builds(ReadResponse, INTEGERS, st.none() | BOUNDED_INTEGERS, PAYLOADS),
)
VALUES = st.recursive(
    st.none() | st.booleans() | INTEGERS | st.floats() | st.text(max_size=5) | st.binary(max_size=5),
    lambda values: (
        st.lists(values, max_size=6) | st.dictionaries(st.text(max_size=3) | INTEGERS, values, max_size=2)
    ),
    max_leaves=8,
)


def encode_stream(messages):
    return b"".join(frame.head + frame.tail for frame in map(encode_frame, messages))


def parse_stream(stream, piece_size, is_direct=False):
    """Pass the pieces through one reused buffer, as a connection does."""
    parser, frames, scratch = FrameParser(), [], memoryview(bytearray(piece_size))
    stream = memoryview(stream)
    while stream:
        unfilled = parser.get_unfilled_buffer()
        target = unfilled if is_direct and unfilled else scratch
        size = min(piece_size, len(target), len(stream))
        target[:size], stream = stream[:size], stream[size:]
        frames += parser.feed(scratch[:size]) if target is scratch else parser.advance(size)
    return [decode_message(frame) for frame in frames]


@SETTINGS
@given(st.lists(MESSAGES, max_size=5), st.integers(64, 2 * TLS_RECORD_BYTES), st.booleans())
def test_any_split_gives_the_same_messages(messages, piece_size, is_direct):
    assert parse_stream(encode_stream(messages), piece_size, is_direct) == messages


@pytest.mark.parametrize("is_direct", [False, True])
@pytest.mark.parametrize("piece_size", range(1, 10))
def test_a_few_bytes_at_a_time(piece_size, is_direct):
    messages = [
        BatchResponse(1, memoryview(b"abc" * 50)),
        CommitRequest(0, 2, 2),
        BatchResponse(3, memoryview(b"")),
    ]
    assert parse_stream(encode_stream(messages), piece_size, is_direct) == messages


def test_large_payload_is_not_copied_by_the_sender_and_is_writable_for_the_receiver():
    payload = bytearray(b"0123456789abcdef" * (1 << 20) + b"tail")
    frame = encode_frame(BatchResponse(1, memoryview(payload).cast("I")))
    assert frame.tail.obj is payload and len(frame.head) == TLS_RECORD_BYTES
    (message,) = parse_stream(frame.head + frame.tail, TLS_RECORD_BYTES, is_direct=True)
    assert bytes(message.payload) == payload and not message.payload.readonly


@SETTINGS
@given(st.lists(MESSAGES, min_size=1, max_size=3), st.dictionaries(st.integers(0, 99), st.integers(0, 255)))
def test_damaged_stream_raises_only_the_typed_error(messages, changes):
    stream = bytearray(encode_stream(messages))
    for offset, value in changes.items():
        stream[offset % len(stream)] = value
    try:
        decoded = parse_stream(stream, 1000)
    except InvalidInputError as error:
        assert changes and " = " in str(error)
    else:
        assert changes or decoded == messages


@SETTINGS
@given(st.sampled_from(list_message_types()), st.lists(VALUES, max_size=8), st.binary(max_size=20))
def test_any_envelope_decodes_or_raises_the_typed_error(message_type, fields, noise):
    for envelope in (msgspec.msgpack.encode([message_type.__name__, *fields]), noise):
        for decode in (decode_message, decode_hello):
            try:
                assert isinstance(decode(Frame(envelope, memoryview(b""))), msgspec.Struct)
            except InvalidInputError as error:
                assert " = " in str(error)


@pytest.mark.parametrize(
    ("value", "payload", "message"),
    [
        (["CommitRequest", 0, "seven", 7], b"", "CommitRequest.first_step = 'seven': Expected `int`"),
        (["PinResponse", 0, 0, [1.5, b""], 0, 0, 0.0], b"", "PinResponse.descriptor.size = 1.5"),
        (["Unknown", 1], b"", "type = 'Unknown'"),
        (["CommitRequest"], b"", r"CommitRequest = \['CommitRequest'\]: Expected `array` of at least length"),
        (PinResponse(0, 0, StateDescriptor(0, b""), 0, 0, 0.0), b"xy", "payload_size = 2"),
    ],
)
def test_errors_name_the_field_and_the_value(value, payload, message):
    with pytest.raises(InvalidInputError, match=message):
        decode_message(Frame(msgspec.msgpack.encode(value), memoryview(payload)))


def test_deeply_nested_envelope_is_refused():
    with pytest.raises(InvalidInputError):
        decode_message(Frame(b"\x95\xadCommitRequest\x00\x01\x01" + b"\x91" * 100_000, memoryview(b"")))


@pytest.mark.parametrize(
    ("sizes", "field"),
    [
        ((0, 0), "envelope_size"),
        ((MAX_ENVELOPE_BYTES + 1, 0), "envelope_size"),
        ((1, MAX_PAYLOAD_BYTES + 1), "payload_size"),
    ],
)
def test_limits_are_enforced_on_the_header_alone(sizes, field):
    with pytest.raises(InvalidInputError, match=f"{field} = {max(sizes)}"):
        parse_stream(struct.pack("<II", *sizes), 8)
