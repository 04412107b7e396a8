"""The import rules that let the simulator run production code."""

import ast
import pkgutil
import re
import subprocess
import sys
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]
SOURCE = REPOSITORY / "src" / "livestage"
IMPURE_MODULES = {"asyncio", "socket", "time", "torch", "threading", "datetime", "secrets", "uuid"}
PROTOCOL_PACKAGES = ("protocol", "transfer", "worker", "coordinator")
PROCESS_SHELLS = ("process", "api", "dashboard", "stores", "snapshots")
"""Modules of the protocol packages that connect them to the real environment."""


def list_imports(path: Path) -> list[str]:
    modules = []
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import):
            modules += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            assert node.level == 0, f"{path} has a relative import"
            modules += [f"{node.module}.{alias.name}" for alias in node.names]
    return modules


def read_package_order() -> list[str]:
    layout = (REPOSITORY / "docs" / "architecture.md").read_text().partition("## Code layout")[2]
    return re.findall(r"^\| `(\w+)` \|", layout, re.MULTILINE)


@pytest.mark.parametrize("package", PROTOCOL_PACKAGES)
def test_protocol_logic_imports_no_clock_socket_thread_or_torch(package: str) -> None:
    paths = [
        path
        for path in (SOURCE / package).rglob("*.py")
        if path.relative_to(SOURCE / package).with_suffix("").parts[0] not in PROCESS_SHELLS
    ]
    assert len(paths) > 1
    imports = [(path.name, module) for path in paths for module in list_imports(path)]
    assert [item for item in imports if item[1].partition(".")[0] in IMPURE_MODULES] == []


def test_simulator_loads_no_event_loop_or_torch() -> None:
    program = "import sys, tests.simulation.profiles; print(*sys.modules)"
    output = subprocess.check_output([sys.executable, "-c", program], cwd=REPOSITORY, text=True)
    assert "livestage.worker.machine" in output.split()
    assert {"asyncio", "torch", "numpy", "aiohttp"}.intersection(output.split()) == set()


def test_imports_point_up_the_package_table() -> None:
    order = read_package_order()
    assert sorted(order) == sorted(path.parent.name for path in SOURCE.glob("*/__init__.py"))
    forbidden = []
    for index, package in enumerate(order):
        allowed = set(order[: index + 1]) - ({"worker"} if package == "coordinator" else set())
        for path in (SOURCE / package).rglob("*.py"):
            for module in list_imports(path):
                root, _, rest = module.partition(".")
                target = rest.partition(".")[0]
                if root == "livestage" and target in order and target not in allowed:
                    forbidden.append((str(path.relative_to(SOURCE)), module))
    assert forbidden == []


@pytest.mark.parametrize(
    ("pattern", "forbidden"),
    [
        ("coordinator/placement/*.py", r"coordinator\.(?!members\.|placement\.|schema\.|votes\.)"),
        ("coordinator/log/*.py", r"coordinator\.(placement|leader|node|machine|api)\b"),
        ("coordinator/leader/*.py", r"coordinator\.(node|machine|api|stores)\b"),
        ("feed/csv_reader/*.py", r"feed\.(?!(csv_reader|column_names|notices|rows|schema)\.)"),
        ("feed/proposer/*.py", r"(feed\.files|forecasting)\b"),
        ("testbed/*.py", r"testbed\.(checking|scenarios)\b"),
        ("testbed/checking/*.py", r"(testbed\.scenarios|testbed\.cluster|coordinator|worker)\b"),
    ],
)
def test_imports_between_subpackages_point_one_way(pattern: str, forbidden: str) -> None:
    modules = [module for path in SOURCE.glob(pattern) for module in list_imports(path)]
    assert modules
    assert [module for module in modules if re.match(rf"livestage\.{forbidden}", module)] == []


def test_benchmarks_import_only_names_that_exist() -> None:
    """No test runs the benchmarks, so a renamed module or function would otherwise break them unnoticed."""
    names = {name for path in (REPOSITORY / "benchmarks").rglob("*.py") for name in list_imports(path)}
    names = {name for name in names if name.startswith(("livestage.", "tests."))}
    assert names
    for name in sorted(names):
        pkgutil.resolve_name(name)
