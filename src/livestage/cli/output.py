"""Terminal output that several commands share. Importing it does not import rich."""

import contextlib
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from rich.progress import Progress, ProgressColumn

_PLAIN_PROGRESS_INTERVAL_S = 5.0


def print_json(value: object) -> None:
    """Print `value`, which may contain msgspec structs, as one line."""
    import msgspec

    sys.stdout.write(msgspec.json.encode(value).decode() + "\n")
    sys.stdout.flush()


def escape_text(text: str) -> str:
    """Return `text` with control characters escaped, so that a node's report cannot drive the terminal."""
    return "".join(c if c.isprintable() or c == "\n" else repr(c)[1:-1] for c in text)


def format_table(header: Sequence[str], rows: Sequence[Sequence[object]]) -> str:
    lines = [list(header), *([escape_text(str(cell)) for cell in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    return "\n".join("  ".join(map(str.ljust, line, widths)).rstrip() for line in lines)


def create_progress_bar(*extra_columns: "ProgressColumn", auto_refresh: bool = True) -> "Progress":
    """Return a bar that is visible only if standard error is a terminal.

    A caller that forks passes `auto_refresh=False`, so that no thread holds the console's lock.
    """
    from rich.console import Console
    from rich.progress import Progress

    console = Console(stderr=True)
    return Progress(
        *Progress.get_default_columns(),
        *extra_columns,
        console=console,
        auto_refresh=auto_refresh,
        transient=True,
        disable=not console.is_terminal,
    )


@contextlib.contextmanager
def show_phases() -> Iterator[Callable[[str, int, int], None]]:
    """Yield `update(phase, completed, total)`, for a caller that forks."""
    with create_progress_bar(auto_refresh=False) as progress:
        task = progress.add_task("Connecting", total=None)
        yield lambda phase, completed, total: progress.update(
            task, description=phase, completed=completed, total=total, refresh=True
        )


@contextlib.contextmanager
def show_progress(description: str) -> Iterator[Callable[[int, int], None]]:
    """Yield `update(completed, total)`: a bar on a terminal, and otherwise a line every few seconds."""
    if sys.stderr.isatty():
        from rich.progress import MofNCompleteColumn

        with create_progress_bar(MofNCompleteColumn()) as progress:
            task = progress.add_task(description, total=None)
            yield lambda completed, total: progress.update(task, completed=completed, total=total)
        return
    last_print_time = time.monotonic()

    def print_line(completed: int, total: int) -> None:
        nonlocal last_print_time
        if time.monotonic() - last_print_time >= _PLAIN_PROGRESS_INTERVAL_S:
            last_print_time = time.monotonic()
            print(f"{description}: {completed}/{total}", file=sys.stderr)

    yield print_line
