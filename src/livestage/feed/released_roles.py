"""Finds the columns that the first four releases passed to a model with another type than is inferred now."""

from collections.abc import Mapping, Sequence

from livestage.feed.csv_reader.dates import has_non_english_month
from livestage.feed.csv_reader.numbers import has_indian_groups
from livestage.feed.proposer.proposal import infer_row_role
from livestage.feed.proposer.samples import LayoutSample, SampleFile, Sampler
from livestage.feed.schema import Role, Schema

_TYPED_ROW_COUNT = 3
"""Those releases took a column's type from so many rows at the start of each file."""


def find_released_roles(
    files: Sequence[SampleFile], schema: Schema, logged_roles: Mapping[str, Role]
) -> dict[str, Role]:
    """`logged_roles` are those of the rows in the read log, which not every version has."""
    (sampler := Sampler(schema)).read_files(files)
    return {
        name: role
        for sample in sampler.samples.values()
        for name, title in zip(sample.layout.names, sample.layout.header, strict=True)
        if title
        and (role := logged_roles.get(name) or _infer_released_role(sample, name))
        and role is not infer_row_role(sample, name)
    }


def _infer_released_role(sample: LayoutSample, name: str) -> Role | None:
    starts = (list(filter(None, cells[:_TYPED_ROW_COUNT].to_pylist())) for cells in sample.list_columns(name))
    is_text = any(
        cells and all(has_non_english_month(c) or has_indian_groups(c) for c in cells) for cells in starts
    )
    return Role.TEXT if is_text else None
