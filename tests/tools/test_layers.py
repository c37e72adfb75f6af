"""The rules of docs/architecture.md for what each part of src/ may include."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PARTS = re.findall(r"foreach\(part ([^)]*)\)", (ROOT / "CMakeLists.txt").read_text())[0].split()
SYSTEM = re.compile(r"#include <(thread|future|filesystem|[fio]+stream|unistd\.h|fcntl\.h|sys/(?!auxv))|_clock::now")


def sources(part):
    return {path.name: path.read_text() for path in (ROOT / "src" / part).rglob("*.[ch]pp")}


def test_the_architecture_lists_every_part_in_order():
    assert sorted(PARTS) == sorted(folder.name for folder in (ROOT / "src").iterdir())
    assert re.findall(r"^\| `(\w+)` \|", (ROOT / "docs/architecture.md").read_text(), re.MULTILINE) == PARTS


def test_dependencies_point_one_way():
    for place, part in enumerate(PARTS):
        for name, text in sources(part).items():
            used = set(re.findall(r'#include "(\w+)/', text))
            assert not used & set(PARTS[place + 1 :]), f"{part}/{name}"


def test_the_protocol_and_the_store_do_no_io_of_their_own():
    for part in PARTS[: PARTS.index("host")]:
        for name, text in sources(part).items():
            assert not SYSTEM.search(text), f"{part}/{name}"


def test_the_stores_folders_depend_one_way():
    folders = re.findall(r"^\| `(\w+)/` \|", (ROOT / "docs/architecture.md").read_text(), re.MULTILINE)
    assert sorted(folders) == sorted(path.name for path in (ROOT / "src/store").iterdir() if path.is_dir())
    for place, folder in enumerate(folders):
        for name, text in sources(f"store/{folder}").items():
            used = set(re.findall(r'#include "store/(\w+)', text))
            assert used <= {*folders[: place + 1], "store", "messages"}, f"{folder}/{name}"
