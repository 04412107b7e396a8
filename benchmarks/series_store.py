"""Measures how fast a stream stores rows, and builds batches from them. One cell rises for 72 polls.

python -m benchmarks.series_store --cells 50000 --polls 96
"""

import argparse
import time

import numpy as np
import pyarrow as pa

from livestage.feed.batcher import SeriesCursor
from livestage.feed.notices import Notices
from livestage.feed.rows import Rows
from livestage.feed.schema import Role, Schema
from livestage.forecasting.batcher import WindowBatcher
from livestage.forecasting.options import ForecasterOptions

SCHEMA = Schema(columns={"cell": Role.ID, "load": Role.VALUE})


def create_polls(cell_count: int, poll_count: int) -> list[Rows]:
    values = np.random.default_rng(0).uniform(1, 100, (poll_count, cell_count))
    values[:72, 0] = values[:72, 0].cumsum()
    cells = pa.array([f"cell{index}" for index in range(cell_count)])
    return [
        Rows(
            "a.csv",
            np.arange(cell_count),
            pa.table({"cell": cells, "load": row}),
            np.full(cell_count, 1.7e9 + 300 * poll),
        )
        for poll, row in enumerate(values)
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cells", type=int, default=50_000)
    parser.add_argument("--polls", type=int, default=96)
    parser.add_argument("--rows-per-batch", type=int, default=50_000)
    arguments = parser.parse_args()
    polls = create_polls(arguments.cells, arguments.polls)
    batcher = WindowBatcher(ForecasterOptions(), arguments.rows_per_batch, 0, Notices())
    batcher.resume_stream(SeriesCursor(), (), SCHEMA)
    for description in ("new", "repeated"):
        start_time = time.perf_counter()
        sizes = [len(build()) for rows in polls for build, _ in batcher.add_rows(rows, SCHEMA)]
        rate = arguments.cells * arguments.polls / (time.perf_counter() - start_time)
        print(f"{description} rows: {rate:,.0f} a second, {len(sizes)} batches")
    print(f"state: {sum(map(len, batcher.encode_state())) / 1e6:.1f} MB")


if __name__ == "__main__":
    main()
