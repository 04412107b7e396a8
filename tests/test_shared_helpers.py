"""Helpers that several modules use are in `tests/support/`, or in a module without tests."""

import ast
import re
from pathlib import Path

ROOT = Path(__file__).parents[1]


def list_imported_modules(source):
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            yield from (f"{node.module}.{alias.name}" for alias in node.names)


def test_no_module_imports_a_test_module():
    paths = [path for directory in ("tests", "benchmarks") for path in (ROOT / directory).rglob("*.py")]
    assert paths
    imports = [(path, name) for path in paths for name in list_imported_modules(path.read_text())]
    assert [(path, name) for path, name in imports if re.match(r"tests\.(\w+\.)*test_", name)] == []
