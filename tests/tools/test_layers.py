"""What each part of src/ may include: the order is that of the lists in the build files."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SRC = ROOT / "src"
AREAS = ["core", "net", "bundle", "store", "swarm", "fleet", "app"]
SYSTEM = re.compile(r"#include <(thread|future|filesystem|[fio]+stream|unistd\.h|fcntl\.h|sys/(?!auxv))|_clock::now")


def listed(build_file, name):
    return re.findall(rf"set\({name}\s([^)]*)\)", build_file.read_text())[0].split()


PARTS = listed(ROOT / "CMakeLists.txt", "parts")
STORE_FOLDERS = listed(SRC / "store/CMakeLists.txt", "folders")
SOURCES = {str(path.relative_to(SRC)): path.read_text() for path in SRC.rglob("*.[ch]pp")}


def part_of(source):
    return max((part for part in PARTS if source.startswith(f"{part}/")), key=len)


def includes(source):
    return [name for name in re.findall(r'#include "([^"]+)"', SOURCES[source]) if not name.startswith("embedded/")]


def test_the_parts_lie_in_the_seven_areas_in_order():
    assert sorted(folder.name for folder in SRC.iterdir()) == sorted(AREAS)
    places = [AREAS.index(part.split("/")[0]) for part in PARTS]
    assert places == sorted(places)


def test_every_folder_with_sources_is_built():
    folders = {str(Path(source).parent) for source in SOURCES}
    assert folders == {*PARTS, "app/cli/main", *(f"store/{folder}" for folder in STORE_FOLDERS)}


def test_dependencies_point_one_way():
    for source in SOURCES:
        for used in includes(source):
            assert PARTS.index(part_of(used)) <= PARTS.index(part_of(source)), f"{source} includes {used}"


def test_the_protocol_and_the_store_do_no_io_of_their_own():
    for source, text in SOURCES.items():
        if PARTS.index(part_of(source)) < PARTS.index("app/host"):
            assert not SYSTEM.search(text), source


def test_the_stores_folders_depend_one_way():
    for place, folder in enumerate(STORE_FOLDERS):
        allowed = {*STORE_FOLDERS[: place + 1], "store.hpp", "messages.hpp"}
        for source in (source for source in SOURCES if source.startswith(f"store/{folder}/")):
            used = {name.split("/")[1] for name in includes(source) if part_of(name) == "store"}
            assert used <= allowed, source
