"""Rules of the source tree that the compiler and the linker do not check."""

import re
from collections import defaultdict
from graphlib import TopologicalSorter
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
SOURCE_DIRECTORY = REPOSITORY_DIRECTORY / "src"
SOURCE_PATHS = [path for path in sorted(SOURCE_DIRECTORY.rglob("*")) if path.suffix in (".h", ".cc")]


def list_external_types(text):
    """Yield the qualified name of each type that `text` defines directly in a named namespace."""
    namespaces = []
    for line in text.splitlines():
        if match := re.match(r"(?:inline )?namespace ?([\w:]*) ?\{", line):
            namespaces.append(match[1])
        elif line.startswith("}  // namespace"):
            namespaces.pop()
        elif all(namespaces) and (match := re.match(r"(?:class|struct|enum class) (?:alignas\S* )?([\w:]+) .*{", line)):
            yield "::".join([*namespaces, match[1]])


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def test_each_type_has_one_definition():
    # The linker silently merges the inline members, such as the destructors, of two types with one name.
    paths_by_type = defaultdict(list)
    for path in SOURCE_PATHS:
        for name in list_external_types(path.read_text()):
            paths_by_type[name].append(path)
    assert "paulimesh::PauliString" in paths_by_type
    assert {name: paths for name, paths in paths_by_type.items() if len(paths) > 1} == {}


def test_includes_follow_the_order_of_the_design_page():
    rows = re.findall(r"^\| `src/[^|]*", (REPOSITORY_DIRECTORY / "docs/design.md").read_text(), re.MULTILINE)
    components = ["reference", *re.findall(r"`src/(\w+)`", "".join(rows))]
    assert sorted(components) == sorted(path.name for path in SOURCE_DIRECTORY.iterdir())
    upward_includes = [
        (path, included)
        for path in SOURCE_PATHS
        if not path.name.endswith("_test.cc")
        for included in re.findall(r'^#include "(\w+)/', path.read_text(), re.MULTILINE)
        if components.index(included) < components.index(path.relative_to(SOURCE_DIRECTORY).parts[0])
    ]
    assert upward_includes == []


def test_directories_have_no_include_cycle():
    # A directory below a component's subdirectory counts as part of that subdirectory.
    dependencies = defaultdict(set)
    for path in SOURCE_PATHS:
        if "_test." not in path.name:
            directory = path.relative_to(SOURCE_DIRECTORY).parent.parts[:2]
            includes = re.findall(r'^#include "(.*)"', path.read_text(), re.MULTILINE)
            dependencies[directory] |= {Path(included).parent.parts[:2] for included in includes} - {directory}
    order = list(TopologicalSorter(dependencies).static_order())  # Raises CycleError with the directories of a cycle.
    assert order.index(("engine", "terms")) < order.index(("engine", "steps")) < order.index(("engine",))
    assert order.index(("coordinator", "state")) < order.index(("coordinator", "scheduler"))


def test_components_that_thread_sanitizer_omits_start_no_thread():
    paths = [path for path in SOURCE_PATHS if path.parent.match("coordinator/s*")]
    assert {path.parent.name for path in paths} == {"scheduler", "state"}
    assert [path for path in paths if re.search(r"std::(j?thread|async)\b|Thread(Pool|Group)", path.read_text())] == []


def test_links_in_the_manual_have_targets():
    patterns = ("*.md", "docs/*.md", "benchmarks/**/*.md", "journal/*.md")
    broken_links = []
    for page in (page for pattern in patterns for page in REPOSITORY_DIRECTORY.glob(pattern)):
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", page.read_text()):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append((page.name, path, anchor))
    assert broken_links == []
