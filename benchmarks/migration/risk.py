"""The exact probability that a random set of crashed servers leaves some stage too few holders."""

from fractions import Fraction
from math import comb

SERVER_COUNT = 240
STAGE_COUNT = 24
CRASH_COUNTS = (2, 5, 10, 20, 40)
HOLDER_COUNTS = (2, 3, 4, 5)


def compute_risk(holder_count: int, crash_count: int, min_survivor_count: int) -> float:
    """Return the probability that some stage keeps fewer than `min_survivor_count` holders."""
    # safe_counts[n] is the number of harmless sets of n servers among the spares and the stages so far.
    safe_counts = [comb(SERVER_COUNT - STAGE_COUNT * holder_count, n) for n in range(crash_count + 1)]
    max_loss = holder_count - min_survivor_count
    for _ in range(STAGE_COUNT):
        safe_counts = [
            sum(comb(holder_count, loss) * safe_counts[n - loss] for loss in range(min(n, max_loss) + 1))
            for n in range(crash_count + 1)
        ]
    return float(1 - Fraction(safe_counts[crash_count], comb(SERVER_COUNT, crash_count)))


def format_risk_table() -> str:
    rows = [["Some stage keeps", "Holders", *(f"{count} crash" for count in CRASH_COUNTS)]]
    rows.append(["---"] * len(rows[0]))
    for title, min_survivor_count in (("fewer than two", 2), ("none", 1)):
        for holder_count in HOLDER_COUNTS:
            risks = [compute_risk(holder_count, count, min_survivor_count) for count in CRASH_COUNTS]
            rows.append([title, str(holder_count), *(f"{100 * risk:.3g}%" for risk in risks)])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)
