"""Writes `read_logs/rows-*.jsonl` with the installed release, for a model that takes rows.

PYTHONPATH=tests/feed python tests/feed/write_row_log.py OUTPUT.jsonl
"""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
from torch import nn

from livestage.compute.model import PipelineModel
from livestage.protocol.job import JobConfig
from livestage.testbed.cluster import LocalCluster

ROWS_PER_BATCH = 4
WRITES = [{"a.csv": range(5), "b.csv": range(5, 10)}, {"a.csv": range(10, 14), "c.csv": range(14, 19)}]
"""Each is followed by a run. Rows 16 to 18, the last of c.csv, await a fifth batch."""


class RowModel(PipelineModel):
    def build_stage(self, stage, stage_count):
        return nn.Linear(1, 1)

    def create_example_batch(self):
        return {"value": np.zeros(ROWS_PER_BATCH, np.int64)}

    def get_inputs(self, batch):
        return batch["value"].float().tanh()[:, None]

    def compute_loss(self, output, batch):
        return output.square().mean()


def append_rows(path: Path, indices: range) -> None:
    lines = [] if path.exists() else ["Time,site,value,load"]
    lines += [f"2024-10-24 12:{i:02},site {i % 3},{1000 + i},{i / 4 if i % 7 != 6 else ''}" for i in indices]
    with path.open("a") as file:
        file.writelines(line + "\n" for line in lines)


def write_row_log(output: Path) -> None:
    job = JobConfig(name="rows", model="write_row_log:RowModel", stage_count=1, holders_per_stage=2)
    with tempfile.TemporaryDirectory() as name, LocalCluster(Path(name, "cluster"), job, 2) as cluster:
        (spool := Path(name, "spool")).mkdir()
        for writes in WRITES:
            for file_name, indices in writes.items():
                append_rows(spool / file_name, indices)
            options = [f"--config={cluster.client_config_path}", f"--state-directory={name}"]
            subprocess.run([sys.executable, "-m", "livestage", "feed", spool, *options], check=True)
        shutil.copy(Path(name, cluster.manifest.job_id, "feed-spool.jsonl"), output)


if __name__ == "__main__":
    write_row_log(Path(sys.argv[1]))
