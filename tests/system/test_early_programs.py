"""A program that connects before its database has come gets an empty file from SQLite."""

import sqlite3
from contextlib import closing

import pytest
from databases import make_database
from harness import snapshot, wait_until, write_random
from test_open_databases import HELD


@pytest.mark.parametrize("lone", [False, True])
def test_a_database_waits_for_a_program_that_has_an_empty_file_of_its_name(fleet, tmp_path, lone):
    signed = make_database(tmp_path / "tree/notes")
    source, laptop = fleet.source(signed if lone else signed.parent), fleet.machine()
    path = laptop.out / ("maps" if lone else "maps/notes")
    path.parent.mkdir(parents=True)
    with closing(sqlite3.connect(path)) as early:
        assert not early.execute("select * from sqlite_master").fetchall()  # which deletes any log beside it
        laptop.start(peers=[source])
        wait_until(lambda: laptop.events("complete") or HELD in laptop.log())
        assert not laptop.events("complete")
    laptop.wait_for("complete")
    assert snapshot(path) == snapshot(signed)


def test_no_other_file_waits_for_that(fleet, tmp_path):
    make_database(tmp_path / "tree/notes")
    source, laptop = fleet.source(write_random(tmp_path / "tree/readme", 512).parent), fleet.machine()
    (laptop.out / "maps").mkdir(parents=True)
    with (laptop.out / "maps/readme").open("w"), (laptop.out / "maps/lock").open("w"):
        laptop.start(peers=[source]).wait_for("complete")
