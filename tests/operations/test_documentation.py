"""The manual's links, command lines and format versions agree with the repository."""

import importlib
import re
import shlex

import pytest
import typer.main

from livestage.cli.main import COMMANDS
from livestage.compute.numerics.profile import NUMERICS_PROFILE
from tests.commands import ROOT

PAGE_PATTERNS = ("*.md", "docs/*.md", "journal/README.md", "tests/README.md")
PAGES = sorted(str(path.relative_to(ROOT)) for pattern in PAGE_PATTERNS for path in ROOT.glob(pattern))
CODE_BLOCK = re.compile(r"^```\w*\n(.*?)^```", re.MULTILINE | re.DOTALL)


def list_anchors(path):
    headings = re.findall(r"^#+ (.+)", CODE_BLOCK.sub("", path.read_text()), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def parse_command_line(line):
    """Raise a usage error for an unknown command or option. No value is converted, so no file is read."""
    name, *arguments = shlex.split(line, comments=True)
    assert name in COMMANDS, line
    command = typer.main.get_command(importlib.import_module(f"livestage.cli.{name.replace('-', '_')}").app)
    if hasattr(command, "commands"):
        command = command.commands[arguments.pop(0)]
    context = command.make_context(name, [], resilient_parsing=True)
    context.resilient_parsing = False
    _, extra_arguments, _ = command.make_parser(context).parse_args(arguments)
    assert extra_arguments == [], line


@pytest.mark.parametrize("page", PAGES)
def test_links_resolve(page):
    path, broken_links = ROOT / page, []
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", CODE_BLOCK.sub("", path.read_text())):
        file_name, _, anchor = link.partition("#")
        target = path.parent / file_name if file_name else path
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(link)
    assert broken_links == []


def test_command_lines_parse():
    code = "\n".join(block for page in PAGES for block in CODE_BLOCK.findall((ROOT / page).read_text()))
    lines = re.findall(r"(?:^|\| |^\$ )livestage ([^|>&\n]+)", code.replace("\\\n", " "), re.MULTILINE)
    assert len(lines) > 30
    for line in lines:
        parse_command_line(line)
    with pytest.raises(Exception, match="No such option"):
        parse_command_line("export --output weights.safetensors")


def test_known_issues_name_existing_tests_and_every_file_with_an_expected_failure():
    page = (ROOT / "docs" / "known-issues.md").read_text()
    references = re.findall(r"`(\w+)::(\w+)", page.partition("## ")[2])
    sources = [(path.stem, path.read_text()) for path in (ROOT / "tests").rglob("test_*.py")]
    for module, test in references:
        assert any(stem == f"test_{module}" and f"def test_{test}(" in text for stem, text in sources), test
    marked = {stem for stem, text in sources if re.search(r"mark\.xfail|known_bugs\.triggers", text)}
    assert marked <= {f"test_{module}" for module, _ in references}


def test_formats_page_has_each_version_that_the_source_defines():
    page = (ROOT / "docs" / "formats.md").read_text()
    rows = re.findall(r"^\| \[.+?\]\(#.+?\) \| (\S+) \| .+ \| `(.+\.py)` \|$", page, re.MULTILINE)
    defined = {"compute/numerics/profile.py": NUMERICS_PROFILE}
    package = ROOT / "src" / "livestage"
    pattern = re.compile(r'(?:^\w*(?:FORMAT|PROTOCOL)_VERSION = |HeaderFormat\(b"\w+", )(\d+)', re.MULTILINE)
    for path in package.rglob("*.py"):
        if match := pattern.search(path.read_text()):
            defined[str(path.relative_to(package))] = match[1]
    assert {source: version for version, source in rows} == defined
