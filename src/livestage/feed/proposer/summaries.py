"""Decides whether the rows with a label such as `Average` are summaries, for a model that takes rows."""

import re
from typing import Literal

import numpy as np
import pyarrow as pa

from livestage.feed.csv_reader.headers import SUMMARY_LABEL, TOTAL_CELL
from livestage.feed.csv_reader.records import Mask, match_cells
from livestage.feed.proposer.names import TIME_NAME
from livestage.feed.proposer.samples import LayoutSample


def select_required_column(sample: LayoutSample, names: list[str]) -> str | None:
    """Return the first of `names` that only rows with a label leave empty."""
    labels, indices = _find_labels(sample)
    is_label = match_cells(labels, SUMMARY_LABEL) | (is_total := match_cells(sample.texts, TOTAL_CELL))
    for name in names:
        is_empty = match_cells(sample.get_cells(name), "^$")
        # A `Total` both with and without the cell may be a category.
        is_other = (indices != sample.layout.names.index(name)).any() and len(set(is_empty[is_total])) < 2
        if (is_other or TIME_NAME.fullmatch(name)) and not (is_empty & ~is_label).any():
            return name
    return None


def propose_summary_rows(sample: LayoutSample, required_name: str | None) -> Literal["skip", "keep"] | None:
    """Return `None` if the sample does not decide. The reader then refuses a row that has two readings."""
    labels, _ = _find_labels(sample)
    is_label = is_open = match_cells(labels, SUMMARY_LABEL)
    if required_name:
        is_open = is_label & match_cells(sample.get_cells(required_name), "^$")
        if TIME_NAME.fullmatch(required_name) and not required_name.startswith("end"):
            untimed, timed = (set(labels.filter(mask).to_pylist()) for mask in (is_open, is_label & ~is_open))
            return None if untimed & timed else "skip"
    return "keep" if is_open.any() and _are_categories(sample, labels.to_pylist(), is_open) else None


def _find_labels(sample: LayoutSample) -> tuple[pa.Array, np.ndarray]:
    labels, indices = zip(*(item.table.records.find_first_cells() for item in sample.tables), strict=True)
    return pa.concat_arrays(labels), np.concatenate(indices)


def _are_categories(sample: LayoutSample, labels: list[str], is_open: Mask) -> bool:
    """A subtotal names another row's group, or is last. A summary follows several rows, or repeats one."""
    numeric = [sample.get_cells(n) for n in sample.layout.names if sample.count_kinds(n)["number"]]
    may_be_summary, last_indices, groups = False, dict[str, int](), set(labels)
    for index in np.flatnonzero(is_open).tolist():
        label, match = labels[index], re.match(SUMMARY_LABEL, labels[index])
        if group := match and (match[1] or match[2]):
            may_be_summary |= group in groups or index == len(labels) - 1 == labels.index(label)
            continue
        distance = index - last_indices.get(label, -3)
        if distance == 1 or (distance == 2 and any(cells[index] != cells[index - 1] for cells in numeric)):
            return True
        may_be_summary, last_indices[label] = True, index
    return not may_be_summary
