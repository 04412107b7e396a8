"""Writes `read_logs/notations-*.jsonl` with the installed release. No row of its log awaits a batch.

PYTHONPATH=tests/feed python tests/feed/write_notation_log.py OUTPUT.jsonl
"""

import sys
from pathlib import Path


def append_rows(path: Path, indices: range) -> None:
    """The releases read `day` and `price` as text, and `start` and `count` as times and numbers."""
    lines = [] if path.exists() else ["day,price,start,count,value"]
    lines += [f'{i + 1}. Okt 2024,"1,05,{i:03}.5",{i + 1} Nov 2024,"1,{i:03}.5",{1000 + i}' for i in indices]
    with path.open("a") as file:
        file.writelines(line + "\n" for line in lines)


if __name__ == "__main__":
    import write_row_log

    write_row_log.WRITES, write_row_log.append_rows = [{"a.csv": range(4)}], append_rows
    write_row_log.write_row_log(Path(sys.argv[1]))
