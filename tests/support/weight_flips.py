"""Flips bits in the weights of running holders."""

import json
from pathlib import Path

from tests.faults.harness import flip_bit

_MANTISSA_OFFSET = 2


def flip_weight(arrival):
    """The executor maps its image read-only, so this writes to the image's memory file."""
    fields = json.loads(arrival.read_text())
    directory, address = Path(f"/proc/{fields['pid']}"), fields["address"] + _MANTISSA_OFFSET
    for line in (directory / "maps").read_text().splitlines():
        addresses, _, offset, _, inode, *_ = line.split()
        start, stop = (int(value, 16) for value in addresses.split("-"))
        if start <= address < stop:
            break
    (path,) = (path for path in (directory / "fd").iterdir() if path.stat().st_ino == int(inode))
    flip_bit(path, int(offset, 16) + address - start)


def flip_weight_in_each_stage(run):
    for stage, phase in [(0, "forward"), (1, "backward")]:
        run.wait_for_steady_state()
        target = run.get_holders(stage)[0]
        with run.hold_at_gate(run.get_holders(stage), phase) as arrivals:
            flip_weight(arrivals[0])
        run.wait_for_commits()
        run.wait_for_incident("corruption", target)
        run.wait_for_commits()
        run.client.uncordon_workers([target])
    run.wait_for_steady_state()
