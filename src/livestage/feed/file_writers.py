"""Decides whose part a file is, where its name alone fits several writers.

`10.0.0.1.csv` may be a part of `10.0.0.csv`, and `b/old/a.csv.1` one of `a.csv` in any directory.
"""

import posixpath
from collections.abc import Iterable, Sequence

from livestage.feed.file_names import get_stem, get_unrotated_stem, is_rotated, remove_rotation_suffix


class WriterIndex:
    """A writer is identified by the directory and the stem of its current file."""

    def __init__(self, names: Iterable[str]) -> None:
        """`names` are those of the files that are listed or were read."""
        self._directories: dict[str, set[str]] = {}
        """Of the files without a rotation's suffix, by base stem."""
        self._suffixed_stems: set[str] = set()
        """The `a` of each `a.csv.1`."""
        self._numbered_stems: set[str] = set()
        """The `a` of each `a.1.csv`."""
        for directory, base in map(posixpath.split, names):
            if remove_rotation_suffix(base) != base:
                self._suffixed_stems.add(get_stem(base))
            else:
                self._directories.setdefault(get_stem(base), set()).add(directory)
                if is_rotated(base):
                    self._numbered_stems.add(get_unrotated_stem(base))

    def is_current(self, name: str) -> bool:
        """A number is the writer's if the file has parts of its own, or rotations append their numbers."""
        base = posixpath.basename(name)
        return remove_rotation_suffix(base) == base and (
            not is_rotated(base)
            or get_stem(base) in self._numbered_stems
            or not self._suffixed_stems.isdisjoint((get_stem(base), get_unrotated_stem(base)))
        )

    def get_base_stem(self, name: str) -> str:
        """Return the stem of the current file of `name`, without a directory."""
        has_own_stem = remove_rotation_suffix(name) != name or self.is_current(name)
        return posixpath.basename(get_stem(name) if has_own_stem else get_unrotated_stem(name))

    def find_writers(self, names: Sequence[str]) -> set[str]:
        """Return the possible writers of the file that had `names`, or none if no current file is known."""
        return set(map(get_stem, filter(self.is_current, names))) or {
            writer for name in names for writer in self._find_nearest_writers(name)
        }

    def _find_nearest_writers(self, name: str) -> list[str]:
        directory, stem = posixpath.dirname(name), self.get_base_stem(name)
        if directory in (directories := self._directories.get(stem, set())):
            return [posixpath.join(directory, stem)]
        ranks = {other: _compute_proximity(directory, other) for other in directories}
        max_rank = max(ranks.values(), default=None)
        return [posixpath.join(other, stem) for other in directories if ranks[other] == max_rank]


def _compute_proximity(part_directory: str, writer_directory: str) -> tuple[int, int, int]:
    """Prefer more shared components, then a longer common prefix, and then fewer other components."""
    part, writer = (path.split("/") if path else [] for path in (part_directory, writer_directory))
    return len(set(part) & set(writer)), len(posixpath.commonprefix([part, writer])), -len(writer)
