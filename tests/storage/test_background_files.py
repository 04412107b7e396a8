"""A checkpoint's writes wait for an idle executor, but keep a minimum rate."""

import threading
import time

from livestage.storage import background_files


def write_blocks(tmp_path, executor_idle):
    """Return the duration of three writes of 1,000 bytes."""
    file_system, start_time = background_files.BackgroundFileSystem(tmp_path, executor_idle), time.monotonic()
    blocks = [bytes([index]) * 1000 for index in range(3)]
    for index, block in enumerate(blocks):
        file_system.write("file", index * 1000, [block])
    assert file_system.read("file") == b"".join(blocks)
    return time.monotonic() - start_time


def test_busy_executor_lowers_the_rate_to_the_minimum(tmp_path, monkeypatch):
    monkeypatch.setattr(background_files, "MIN_BYTES_PER_S", 10_000)
    assert 0.2 <= write_blocks(tmp_path, threading.Event()) < 10


def test_write_continues_when_the_executor_becomes_idle(tmp_path, monkeypatch):
    monkeypatch.setattr(background_files, "MIN_BYTES_PER_S", 50)
    executor_idle = threading.Event()
    threading.Timer(0.2, executor_idle.set).start()
    assert write_blocks(tmp_path, executor_idle) < 10 and executor_idle.is_set()
