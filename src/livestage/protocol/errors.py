"""Error types shared by all packages."""


class LivestageError(Exception):
    """An expected failure whose message is complete enough to show to a user without a traceback."""


class InvalidInputError(LivestageError):
    """A file, argument or request is malformed. The message names the field and the value."""


class CorruptDataError(LivestageError):
    """Stored or received bytes do not match their checksum or digest."""


class InvariantError(Exception):
    """The program's own state is inconsistent. The process must stop."""


def check_invariant(condition: bool, message: str) -> None:
    """Raise `InvariantError` unless `condition` holds. Unlike `assert`, `python -O` keeps this check."""
    if not condition:
        raise InvariantError(message)
