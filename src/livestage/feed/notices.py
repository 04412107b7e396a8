"""Tells the user about input that is not used."""

import sys
from collections.abc import Callable, Hashable, Sequence

MAX_REMEMBERED_NOTICES = 100_000
MAX_LISTED_NAMES = 8

Reporter = Callable[[str], None]


def print_notice(message: str) -> None:
    print(message, file=sys.stderr, flush=True)


class Notices:
    """Reports each subject once, so that a directory of similar files does not repeat it."""

    def __init__(self, report: Reporter = print_notice) -> None:
        self._report = report
        self._subjects: set[Hashable] = set()

    def report_once(self, message: str, subject: Hashable = None) -> None:
        """`subject` defaults to `message`."""
        if self._add_subject(subject or message):
            self._report(message)

    def report_names(
        self, description: str, names: Sequence[str], max_name_count: int = MAX_LISTED_NAMES
    ) -> None:
        """Report those `names` that have not been reported with this `description`."""
        if new_names := [name for name in names if self._add_subject((description, name))]:
            extra_count = len(new_names) - max_name_count
            suffix = f" and {extra_count} more" if extra_count > 0 else ""
            self._report(f"{description}: {', '.join(new_names[:max_name_count])}{suffix}")

    def _add_subject(self, subject: Hashable) -> bool:
        if subject in self._subjects:
            return False
        if len(self._subjects) >= MAX_REMEMBERED_NOTICES:
            self._subjects.clear()
        self._subjects.add(subject)
        return True
