"""Reading and writing TOML configuration files and the JSON manifest."""

import os
import re
import reprlib
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import tomli_w
from msgspec import Struct

from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import MANIFEST_FORMAT_VERSION, JobConfig, JobManifest
from livestage.protocol.manifest_file import check_manifest_checksum, encode_manifest
from livestage.protocol.nodes import NodeConfig, StoreConfig, TlsConfig
from livestage.protocol.paths import parse_local_path

T = TypeVar("T")

MAX_CONFIG_BYTES = 16 << 20

_PATH_FIELDS: dict[type, tuple[str, ...]] = {
    JobConfig: ("initial_snapshot",),
    NodeConfig: ("manifest", "data_directory"),
    StoreConfig: ("path",),
    TlsConfig: ("authority", "certificate", "key"),
}
_ERROR_LOCATION = re.compile(r"(?P<problem>.*) - at (?:`key` in )?`\$(?P<path>[^`]*)`", re.DOTALL)
_PATH_COMPONENT = re.compile(r"\.(\w+)|\[(\d+)\]")
_UNKNOWN_FIELD = re.compile(r"Object contains unknown field `(.*)`", re.DOTALL)
_VALUE_FORMATTER = reprlib.Repr()
_VALUE_FORMATTER.maxstring = _VALUE_FORMATTER.maxother = 120


def load_config(path: Path | str, config_type: type[T]) -> T:
    """Read the TOML file `path`. Relative paths in it are resolved against its directory."""
    path = Path(path)
    document = _parse_file(path, "TOML", lambda content: tomllib.loads(content.decode("utf-8-sig")))
    config: T = _resolve_paths(convert_document(document, config_type, str(path)), path.absolute().parent)
    return config


def save_config(path: Path | str, value: object) -> None:
    """Write `value` as TOML. Fields that are `None` are omitted, since TOML has no null."""
    replace_file(Path(path), tomli_w.dumps(_remove_nulls(msgspec.to_builtins(value))).encode())


def load_manifest(path: Path | str) -> JobManifest:
    """Read a manifest, and refuse one that is damaged or of another format version."""
    document = _parse_file(Path(path), "JSON", msgspec.json.decode)
    version = document.get("format_version") if isinstance(document, dict) else None
    if version != MANIFEST_FORMAT_VERSION:
        raise InvalidInputError(
            f"{path}: format_version = {format_value(version)}: "
            f"this release reads manifests of version {MANIFEST_FORMAT_VERSION}"
        )
    check_manifest_checksum(document, str(path))
    return convert_document(document, JobManifest, str(path))


def save_manifest(path: Path | str, manifest: JobManifest) -> None:
    replace_file(Path(path), encode_manifest(manifest) + b"\n")


def replace_file(path: Path, content: bytes, mode: int = 0o666) -> None:
    """Write `path` atomically, since a running node can read it. The file is not synced."""
    temporary_path = path.with_name(f".{path.name}.{os.getpid()}.tmp")
    try:
        temporary_path.touch(mode)
        temporary_path.write_bytes(content)
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)


def convert_document(document: object, target_type: type[T], source: str) -> T:
    """Validate parsed TOML or JSON. An error names `source`, the field and the value."""
    try:
        return msgspec.convert(document, target_type)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"{source}: {_describe_validation_error(error, document)}") from None


def format_value(value: object) -> str:
    """Return the `repr` of `value`, shortened for an error message."""
    return _VALUE_FORMATTER.repr(value)


def split_validation_error(error: msgspec.ValidationError) -> tuple[str, list[str | int]]:
    """Return the problem, and the field names and indices that lead to it, up to the first mapping."""
    match = _ERROR_LOCATION.fullmatch(str(error))
    if match is None:
        return str(error), []
    components = _PATH_COMPONENT.findall(match["path"].partition("[...]")[0])
    return match["problem"], [name or int(index) for name, index in components]


def _describe_validation_error(error: msgspec.ValidationError, document: Any) -> str:
    problem, components = split_validation_error(error)
    if unknown_field := _UNKNOWN_FIELD.fullmatch(problem):
        problem, components = "unknown field", [*components, unknown_field[1]]
    if not components:
        return problem
    field = "".join(f"[{part}]" if isinstance(part, int) else f".{part}" for part in components)
    try:
        for component in components:
            document = document[component]
    except (LookupError, TypeError):
        pass  # The error is inside a mapping: report the innermost value that was found.
    return f"{field.removeprefix('.')} = {format_value(document)}: {problem}"


def _parse_file(path: Path, format_name: str, parse: Callable[[bytes], Any]) -> Any:
    try:
        with path.open("rb") as file:
            content = file.read(MAX_CONFIG_BYTES + 1)
    except OSError as error:
        raise InvalidInputError(f"{path}: cannot read the file: {error.strerror}") from None
    if len(content) > MAX_CONFIG_BYTES:
        raise InvalidInputError(f"{path}: the file exceeds the limit of {MAX_CONFIG_BYTES} bytes")
    try:
        return parse(content)
    except (ValueError, msgspec.DecodeError, RecursionError) as error:
        raise InvalidInputError(f"{path}: invalid {format_name}: {error}") from None


def _resolve_paths(value: Any, directory: Path) -> Any:
    if isinstance(value, tuple):
        return tuple(_resolve_paths(item, directory) for item in value)
    if not isinstance(value, Struct):
        return value
    fields = {name: _resolve_paths(getattr(value, name), directory) for name in value.__struct_fields__}
    for config_type, names in _PATH_FIELDS.items():
        if isinstance(value, config_type):
            paths = {name: fields[name] for name in names if fields[name] is not None}
            fields |= {name: str(directory / parse_local_path(path, name)) for name, path in paths.items()}
    return msgspec.structs.replace(value, **fields)


def _remove_nulls(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _remove_nulls(item) for key, item in value.items() if item is not None}
    if isinstance(value, list | tuple):
        return [_remove_nulls(item) for item in value]
    return value
