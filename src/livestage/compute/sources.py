"""What identifies a model's code: a digest of its files, and the version of each library that it uses."""

import ast
import contextlib
import functools
import importlib.metadata
import importlib.util
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path

from livestage.compute.model import PipelineModel
from livestage.protocol.digests import compute_secure_digest
from livestage.protocol.errors import InvalidInputError

MODEL_CODE_PROBE = "model_code"
"""The key of the code digest in a manifest's fingerprint."""
_UNLISTED_PACKAGES = frozenset({"torch", "livestage", "__main__", *sys.stdlib_module_names})
"""The fingerprint covers these with probes of its own."""
_BUILT_IN_FILE_DIGESTS = {
    f"livestage.forecasting.{name}": bytes.fromhex(digest)
    for name, digest in {
        "layers": "8614d5df994a97c6492df394a4cf2f800d473b3d9fa3f27ed95e09119d01893d",
        "losses": "752c7687e41a9f4398a0efd4dcdacd605020a84aff6f416531e6cb2fbbfc4a48",
        "model": "80b855fe38ed8021472f4c55c60149766f1426fbaaf4198e34ca89b4ed4c0823",
        "options": "c53a92d558e4b7121161ee7a68d5c182ada8a8af652653ae90fef28ea82d0679",
        "planning_model": "c517bca5833a64672352905d740ba772bcf1418578859d0e70d763be2fc4f0bf",
    }.items()
}
"""The released digests of the built-in model's files, which the fingerprints of jobs contain.

An edit of these files must keep the bits of every released job. The logs in tests/fixtures check that.
"""


def list_source_modules(model_class: type[PipelineModel]) -> list[str]:
    return sorted(model_class.source_modules or [_find_top_level_package(model_class.__module__)])


@functools.cache
def compute_code_digest(model_class: type[PipelineModel]) -> str:
    """Hash the model's Python files and their paths within their package, wherever it is installed."""
    names = list_source_modules(model_class)
    for name in names:
        if _find_origin(name) is None:
            raise InvalidInputError(f"source_modules has {name!r}, which is not a module with a source file")
    return _hash_files(names)


def _find_top_level_package(module_name: str) -> str:
    """Return the outermost package with an `__init__.py` around `module_name`, or else the module itself."""
    parts = module_name.split(".")
    names = (".".join(parts[:length]) for length in range(1, len(parts)))
    return next((name for name in names if getattr(sys.modules.get(name), "__file__", None)), module_name)


def _find_origin(name: str) -> Path | None:
    try:
        spec = importlib.util.find_spec(name)
    except ImportError:  # The parent package is absent.
        return None
    return None if spec is None or spec.origin is None or not spec.has_location else Path(spec.origin)


def _list_files(name: str) -> Iterator[tuple[Path, Path]]:
    """Yield each file of a module or package, and its path within that."""
    if (origin := _find_origin(name)) is not None:
        for path in sorted(origin.parent.rglob("*.py")) if origin.stem == "__init__" else [origin]:
            relative_path = path.relative_to(origin.parent)
            # Editors and notebooks keep copies under names that cannot be imported.
            if all(part.partition(".")[0].isidentifier() for part in relative_path.parts):
                yield path, relative_path


def _hash_files(names: Iterable[str]) -> str:
    digests = [
        f"{name}/{relative_path}:".encode()
        + (_BUILT_IN_FILE_DIGESTS.get(name) or compute_secure_digest(path.read_bytes()))
        for name in names
        for path, relative_path in _list_files(name)
    ]
    return compute_secure_digest(b"".join(digests)).hex()[:32]


def _is_listed(name: str) -> bool:
    return name.partition(".")[0] not in _UNLISTED_PACKAGES


def _find_version(name: str) -> str:
    """Return the version of the distribution that provides package `name`, or an empty string."""
    try:
        return importlib.metadata.version(name)
    except importlib.metadata.PackageNotFoundError:
        distributions = sorted(set(importlib.metadata.packages_distributions().get(name, ())))
        return ", ".join(map(importlib.metadata.version, distributions))


def is_unversioned_library(name: str) -> bool:
    """Return whether `name` is installed and is the user's own code, such as a file beside the model."""
    return _find_origin(name) is not None and not _find_version(name)


def _list_imports(name: str) -> Iterator[str]:
    for path, _ in _list_files(name):
        with contextlib.suppress(SyntaxError, ValueError):  # Such a file was not imported.
            for node in ast.walk(ast.parse(path.read_bytes())):
                if isinstance(node, ast.Import):
                    yield from (alias.name for alias in node.names)
                elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
                    yield from (node.module, *(f"{node.module}.{alias.name}" for alias in node.names))


def find_libraries(model_class: type[PipelineModel], used_modules: Iterable[str]) -> list[str]:
    """Return the packages of `used_modules`, and the loaded ones that the model's files import.

    The imports of a library without a version, such as a file beside the model, count too. A class that
    inherits the built-in model's `source_modules` is not in the code digest, so its own package is a library.
    """
    sources = [name for name in list_source_modules(model_class) if _is_listed(name)]
    own_packages = {_find_top_level_package(name) for name in (model_class.__module__, *sources)}
    pending = [*used_modules, *(imported for name in sources for imported in _list_imports(name))]
    libraries: set[str] = set()
    if not sources:
        libraries = set(filter(_is_listed, own_packages))
        pending += (imported for name in libraries for imported in _list_imports(name))
    while pending:
        name = _find_top_level_package(pending.pop())
        is_loaded = getattr(sys.modules.get(name), "__file__", None) is not None
        if is_loaded and _is_listed(name) and name not in libraries | own_packages:
            libraries.add(name)
            if not _find_version(name):
                pending.extend(_list_imports(name))
    return sorted(libraries)


@functools.cache
def describe_library(name: str) -> str:
    """Return a library's version and a digest of its files. Builds with native code differ in those."""
    if (origin := _find_origin(name)) is None:
        return "absent"
    version = _find_version(name)
    is_native = any(origin.parent.rglob("*.so")) if origin.stem == "__init__" else origin.suffix == ".so"
    return version if version and is_native else f"{version} (files {_hash_files([name])})".lstrip()
