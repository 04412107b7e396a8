"""An executor faults in the heap for a layout's largest shard before it gets that shard."""

import subprocess
import sys

import pytest

from livestage.executor import activation_reserve
from livestage.protocol.records import LossMode, StepPlan, StepSpec
from livestage.storage.heap_reserve import read_used_heap_bytes

_FAULT_SCRIPT = """
import resource, sys, threading
from livestage.storage.heap_reserve import reserve_heap
from livestage.storage.memory import retain_freed_memory
retain_freed_memory()
reserve_heap(int(sys.argv[1]))
blocks = [bytearray(b"x") * (1 << 16) for _ in range(64)]
for thread in set(threading.enumerate()) - {threading.main_thread()}:
    thread.join()
assert all(block == b"x" * (1 << 16) for block in blocks)
start_count = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
blocks += [bytearray(b"x") * (1 << 16) for _ in range(512)]
print(resource.getrusage(resource.RUSAGE_THREAD).ru_minflt - start_count)
"""


@pytest.mark.skipif(not read_used_heap_bytes(), reason="needs glibc 2.33")
def test_reserved_heap_needs_no_page_faults() -> None:
    def count_faults(size: int) -> int:
        return int(subprocess.check_output([sys.executable, "-c", _FAULT_SCRIPT, str(size)]))

    assert count_faults(48 << 20) <= count_faults(0) / 10


def test_reserve_faults_few_pages_in_the_calling_thread() -> None:
    """With transparent huge pages, each of these faults clears 2 MB during a forward pass."""
    script = _FAULT_SCRIPT.partition("reserve_heap(int")[0] + (
        "start_count = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt\n"
        "reserve_heap(600 << 20)\n"
        "print(resource.getrusage(resource.RUSAGE_THREAD).ru_minflt - start_count)"
    )
    assert int(subprocess.check_output([sys.executable, "-c", script])) < 100


def test_reserve_follows_the_largest_shard_and_ignores_a_cache(monkeypatch: pytest.MonkeyPatch) -> None:
    used_bytes, sizes = 5000, []
    monkeypatch.setattr(activation_reserve, "read_used_heap_bytes", lambda: used_bytes)
    monkeypatch.setattr(activation_reserve, "reserve_heap", sizes.append)
    reserve = activation_reserve.ActivationReserve(open_step_count=2)

    def run_step(shard_sizes: tuple[int, ...], cache_bytes: int = 0) -> None:
        nonlocal used_bytes
        plan = StepPlan(40, LossMode.WHOLE_BATCH, shard_count=2, shard_sizes=shard_sizes)
        reserve.record_step(StepSpec(1, b"", 80, plan))
        for pass_bytes in (100 + cache_bytes, 100, 100, 100, 100):
            with reserve.measure_forward_pass():
                used_bytes += pass_bytes
        used_bytes -= 500

    run_step(())
    assert sizes == []
    run_step((30, 10), cache_bytes=1000)
    run_step((25, 15))
    assert sizes == [2 * 30 * 100 - 1400]
    run_step((35, 5))
    assert sizes[1:] == [2 * 35 * 100 - 1400]
