"""The links, the generated pages and the indexes of the documentation."""

import re
from pathlib import Path

import pytest

from testbed.reference_pages import GENERATORS, REFERENCE_DIRECTORY, generate_page

ROOT = Path(__file__).parents[2]
PAGES = [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("journal/**/*.md")]


def read_prose(path):
    return re.sub(r"^ *```.*?^ *```", "", path.read_text(), flags=re.DOTALL | re.MULTILINE)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", re.sub(r"\]\([^)]*\)", "", read_prose(path)), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_links(page):
    links = re.findall(r"\]\((?!\w+:)([^)\s#]*)#?([^)\s]*)\)", re.sub(r"`[^`\n]*`", "", read_prose(page)))
    return [((page.parent / path).resolve() if path else page, anchor) for path, anchor in links]


def test_every_link_has_its_target():
    broken = [
        f"{page.relative_to(ROOT)}: {target.name}#{anchor}"
        for page in PAGES
        for target, anchor in list_links(page)
        if not target.exists() or (anchor and anchor not in list_anchors(target))
    ]
    assert broken == []


def test_source_names_only_existing_pages():
    names = {
        name
        for path in ROOT.glob("src/**/*.py")
        for name in re.findall(r"(?:docs|journal)/[\w/-]+\.md", path.read_text())
    }
    assert [name for name in names if not (ROOT / name).exists()] == []


@pytest.mark.parametrize("directory", ["docs", "journal"])
def test_index_lists_every_page(directory):
    index = ROOT / directory / "README.md"
    listed = {index, *(target for target, _ in list_links(index))}
    assert set((ROOT / directory).rglob("*.md")) - listed == set()


@pytest.mark.parametrize("name", GENERATORS)
def test_generated_page_is_current(name):
    assert (REFERENCE_DIRECTORY / name).read_text() == generate_page(name), "run scripts/generate-reference"
