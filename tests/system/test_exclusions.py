"""`publish --exclude` leaves out exactly what its pattern says."""

import itertools
import random
import subprocess

import pytest
from harness import events_in, kestrel


def signed_files(fleet, top, pattern):
    places = ["--config", "/dev/null", "--fleet", fleet.file, "--key", fleet.key, "--state", fleet.folder / "state"]
    done = kestrel("publish", top, "--name", "maps", *places, "--json", "--dry-run", "--exclude", pattern)
    added = events_in(done.stdout, "dry_run")[0]["added"]
    return {path for path in added if (top / path).is_file()}


def make_files(top, paths):
    for path in paths:
        (top / path).parent.mkdir(parents=True, exist_ok=True)
        (top / path).write_text(path)
    return top


@pytest.mark.parametrize(
    ("pattern", "dropped", "kept"),
    [
        ("**/private/**/*.csv", ["private/a.csv", "camp/private/b.csv", "c/private/d/e.csv"], ["unprivate/f.csv"]),
        ("**/test_*.py", ["test_a.py", "app/test_b.py"], ["app/test_kits/malaria.py"]),
        ("private/**.csv", ["private/a.csv", "private/old/b.csv"], ["private/c.txt"]),
        ("secret-?.txt", ["secret-a.txt", "secret-ä.txt", "secret-语.txt"], ["secret-ab.txt", "secret-.txt"]),
        ("secret-??.txt", ["secret-ab.txt"], ["secret-ä.txt"]),
        ("[ÜÄ]bersicht", ["Übersicht", "Äbersicht"], ["Öbersicht"]),
        ("[[:upper:]]*", ["Élise", "Bob", "Жанна"], ["élise", "语"]),
        ("[![:alpha:]]", ["€", "1"], ["é", "语"]),
        ("[à-ö]", ["ä"], ["ü", "a"]),
        ("*a" * 30 + "b", ["a" * 200 + "b"], ["a" * 200]),
    ],
)
def test_a_pattern(fleet, tmp_path, pattern, dropped, kept):
    assert signed_files(fleet, make_files(tmp_path / "in", dropped + kept), pattern) == set(kept)


def test_generated_patterns_agree_with_git(fleet, tmp_path):
    folders = [path for depth in range(4) for path in itertools.product(["a", "ab", "b"], repeat=depth)]
    paths = {"/".join([*folder, name]) for folder in folders for name in ["a.x", "b1", "ba", "-"]}
    top = make_files(tmp_path / "in", paths)
    repository = tmp_path / "git"
    subprocess.run(["git", "init", "-q", "--bare", repository], check=True)
    parts = ["**", "**", "*", "a", "b", "a*", "*b", "?", "??", "*.x", "[ab]", "[!a]*", "[a-b]?", "?[[:digit:]]", "[b-]"]
    chance = random.Random(1)
    for _ in range(150):
        pattern = "/".join(chance.choices(parts, k=chance.randint(1, 4)))
        pattern = chance.choice(["", "", "/"]) + pattern + chance.choice(["", "", "", "/"])
        git = ["git", "--git-dir", repository, "--work-tree", top, "ls-files", "--others", "--exclude", pattern]
        kept = subprocess.run(git, cwd=top, capture_output=True, text=True, check=True).stdout.split()
        assert signed_files(fleet, top, pattern) == set(kept), pattern


@pytest.mark.parametrize(("path", "pattern"), [("./maps", "maps/private"), ("maps", "./maps/private")])
def test_a_pattern_may_spell_the_folder_another_way(fleet, tmp_path, monkeypatch, path, pattern):
    make_files(tmp_path / "maps", ["ok", "private/names"])
    monkeypatch.chdir(tmp_path)
    assert fleet.machine().publish(path, "maps", "--exclude", pattern)["added"] == ["ok"]


def test_a_pattern_may_start_from_the_current_folder_though_the_path_does_not(fleet, tmp_path, monkeypatch):
    make_files(tmp_path / "maps", ["ok", "private/names"])
    monkeypatch.chdir(tmp_path)
    assert fleet.machine().publish(tmp_path / "maps", "maps", "--exclude", "maps/private")["added"] == ["ok"]
