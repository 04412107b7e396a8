"""Writes `read_logs/misread-*.jsonl` with the installed release, from files whose times it misread.

python -m tests.feed.write_misread_log OUTPUT.jsonl
"""

import sys
from pathlib import Path

from tests.feed.write_read_log import ROW_FORMATS, write_read_log

MISREAD_FORMATS = {
    "a.csv": ("date,duration,time,load", "2024-10-24,00:{index:02}:07,12:{index:02},{value}"),
    "b.csv": ("time,timezone,load", "2024-10-24 12:{index:02},BST,{value}"),
    "c.csv": ("Time (BST),users", "2024-10-24 13:{index:02},{value}"),
}

if __name__ == "__main__":
    ROW_FORMATS.update(MISREAD_FORMATS)
    write_read_log(Path(sys.argv[1]))
