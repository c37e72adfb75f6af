"""What `--exclude` names stays at home, however its path is spelt."""

import pytest
from operating import run_on
from test_exclusions import make_files


@pytest.fixture
def release(tmp_path, monkeypatch):
    top = make_files(tmp_path / "releases/7 [final]", ["roads", "camp/secret/patients"])
    (tmp_path / "current").symlink_to(top)
    (tmp_path / "shortcut").symlink_to(top / "camp/secret")
    (top / "here").symlink_to("camp")
    monkeypatch.chdir(tmp_path)
    return top


def test_every_way_to_the_folder_goes_with_every_way_to_what_is_left_out(fleet, release, tmp_path):
    office = fleet.machine()
    ways = ["current", "current/.", tmp_path / "current", release, "releases/../current/"]
    inside = ["camp//secret", "camp/./secret/", "here/secret", "camp/../camp/sec*", "./shortcut"]
    for path in ways:
        for pattern in [*(f"{way}/camp/secret" for way in ways), *inside]:
            added = office.publish(path, "maps", "--exclude", pattern)["added"]
            assert added in (["camp", "here", "roads"], []), (path, pattern)


def test_a_pattern_may_start_from_a_current_folder_inside_the_bundle(fleet, release, monkeypatch):
    monkeypatch.chdir(release / "camp")
    assert fleet.machine().publish("..", "maps", "--exclude", "./secret")["added"] == ["camp", "here", "roads"]


def test_a_pattern_that_only_just_misses_signs_nothing(fleet, release):
    office = fleet.machine()
    for pattern in ("Secret", "shortcut", "camp\\secret", "releases/*/camp/secret", "~/camp/secret"):
        refusal = run_on(office, "publish", release, "--name", "maps", "--exclude", pattern, code=2).stderr
        assert "/camp/secret" in refusal.partition("may be meant for")[2]


def test_a_pattern_that_begins_with_a_wildcard_starts_only_from_the_top(fleet, tmp_path, monkeypatch):
    monkeypatch.chdir(make_files(tmp_path / "maps", ["camp/draft", "camp/north/draft"]) / "camp")
    assert fleet.machine().publish("..", "maps", "--exclude", "*/draft")["added"] == ["camp/north/draft"]


@pytest.mark.parametrize(("path", "namesake"), [("app", "app"), ("data/maps", "data/tiles")])
def test_only_a_folder_with_the_whole_leading_path_takes_a_pattern_for_itself(
    fleet, tmp_path, monkeypatch, path, namesake
):
    make_files(tmp_path / path, [namesake, "licence.c"])
    monkeypatch.chdir(tmp_path)
    assert fleet.machine().publish(path, "maps", "--exclude", f"{path}/*.[ch]")["added"] == [namesake]


def test_a_set_that_would_match_by_the_other_reading_signs_nothing(fleet, tmp_path, monkeypatch):
    make_files(tmp_path / "app", ["app/main", "licence.c"])
    monkeypatch.chdir(tmp_path)
    refusal = run_on(fleet.machine(), "publish", "app", "--name", "app", "--exclude", "app/*.[ch]", code=2).stderr
    assert "/licence.c" in refusal


def test_a_path_from_the_top_is_not_also_read_from_the_root(fleet, tmp_path):
    top = tmp_path / "srv"
    inner = top.relative_to("/")
    make_files(top, ["cache/tiles", f"{inner}/cache/junk", f"{inner}/main"])
    assert fleet.machine().publish(top, "maps", "--exclude", top / "cache")["added"] == sorted(
        ["cache/tiles", f"{inner}/main"]
    )
