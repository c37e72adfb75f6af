"""Every link in the documentation leads somewhere, and every page can be reached from the README."""

import os
import re
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
MANUAL = sorted(ROOT.glob("docs/**/*.md"))
BESIDE_THE_CODE = sorted(page for folder in ("bench", "sim", "tests") for page in ROOT.glob(f"{folder}/**/*.md"))
FENCE = re.compile(r"^ *```.*?^ *```$", re.MULTILINE | re.DOTALL)


def prose(page):
    return FENCE.sub("", page.read_text())


def links(page):
    """The target and the anchor of each relative link."""
    for address in re.findall(r"]\(([^)]+)\)", re.sub(r"`[^`]*`", "", prose(page))):
        path, _, anchor = address.partition("#")
        if "://" not in path:
            yield Path(os.path.normpath(page.parent / path)) if path else page, anchor


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links(page):
    return [
        (target, anchor)
        for target, anchor in links(page)
        if not target.exists() or (anchor and anchor not in anchors(target))
    ]


@pytest.mark.parametrize(
    "page",
    [ROOT / "README.md", ROOT / "CHANGELOG.md", *MANUAL, *BESIDE_THE_CODE],
    ids=lambda page: str(page.relative_to(ROOT)),
)
def test_every_link_and_anchor_resolves(page):
    assert broken_links(page) == []


def test_a_broken_link_would_be_noticed(tmp_path):
    page = tmp_path / "page.md"
    page.write_text("# The fleet's view\n[sound](#the-fleets-view), [no anchor](#view) and [no page](other.md)\n")
    assert broken_links(page) == [(page, "view"), (tmp_path / "other.md", "")]


def test_every_page_of_the_manual_is_reached_from_the_readme():
    unreached, to_read = set(MANUAL), [ROOT / "README.md"]
    while to_read:
        found = unreached & {target for target, _ in links(to_read.pop())}
        unreached -= found
        to_read += found
    assert unreached == set()


def test_every_page_that_the_code_names_exists():
    folders = ("bench", "cmake", "packaging", "scripts", "sim", "src", "tests")
    files = (path for folder in folders for path in (ROOT / folder).rglob("*") if path.suffix != ".pyc")
    missing = [
        f"{path.relative_to(ROOT)}: {page}"
        for path in files
        if path.is_file()
        for page in re.findall(r"\bdocs/[\w/-]+\.md\b", path.read_text(errors="replace"))
        if not (ROOT / page).exists()
    ]
    assert missing == []
