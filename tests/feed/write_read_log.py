"""Feeds a spool with the installed release, and keeps its read log: how `read_logs/` was written.

    python tests/feed/write_read_log.py OUTPUT.jsonl

Release 0.1 misread each of the files.
"""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from livestage.forecasting.jobs import create_forecaster_job
from livestage.testbed.cluster import LocalCluster

JOB = create_forecaster_job(1, 2, patch_count=2, patch_length=4, batch_rows=16)
ROW_FORMATS = {
    "a.csv": ("time,octets", "2024-10-24 12:{index:02}:00 UTC+02:00,{square}"),
    "b.csv": ("time,host,port,state,rate,users", "{unix_time},b,{parity},up,{value} Mb/s,{value}"),
    "c.csv": ("date,time,site,load,users", "24.10.2024,12:{index:02},acme,{word},{value}"),
}
FED_ROW_COUNT = 42
"""Per file. They give six batches, and the last 14 rows of c.csv await the seventh."""
FED_BATCH_COUNT = 6


def append_rows(path: Path, indices: range) -> None:
    header, row_format = ROW_FORMATS[path.name]
    lines = [] if path.exists() else [header]
    for index in indices:
        value = index * 37 % 101
        fields = {"square": index**2, "unix_time": 1_710_000_000 + 60 * index, "parity": index % 2}
        lines.append(
            row_format.format(index=index, value=value, word="NIL" if index < 3 else value, **fields)
        )
    with path.open("a") as file:
        file.writelines(line + "\n" for line in lines)


def write_read_log(output: Path) -> None:
    with tempfile.TemporaryDirectory() as name, LocalCluster(Path(name, "cluster"), JOB, 2) as cluster:
        (spool := Path(name, "spool")).mkdir()
        for indices in (range(28), range(28, FED_ROW_COUNT)):
            for file_name in ROW_FORMATS:
                append_rows(spool / file_name, indices)
            options = [f"--config={cluster.client_config_path}", f"--state-directory={name}"]
            subprocess.run([sys.executable, "-m", "livestage", "feed", spool, *options], check=True)
        shutil.copy(Path(name, cluster.manifest.job_id, "feed-spool.jsonl"), output)


if __name__ == "__main__":
    write_read_log(Path(sys.argv[1]))
