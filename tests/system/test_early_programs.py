"""A program that connects before its database has come gets an empty file from SQLite."""

import sqlite3
from contextlib import closing

import pytest
from databases import make_database, program, tampered
from harness import snapshot, wait_until, write_random
from test_database_readers import WITHOUT_LOG, reader_of
from test_open_databases import HELD, Site

EMPTY = "has the empty file"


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


def publish(site):
    site.version += 1
    write_random(site.top / "readme", 100, seed=site.version)
    site.source.publish(site.top, "maps", "--allow-shrink")
    site.source.wait_for("complete", version=site.version)


def install(site):
    publish(site)
    site.peer.wait_for("complete", version=site.version)


def assert_that_it_is_held(site, why):
    def has_come():
        return site.version in [event["version"] for event in site.peer.events("complete")]

    wait_until(lambda: has_come() or why in site.peer.log())
    assert not has_come(), "the program's next query would delete the new database's log"


@pytest.mark.parametrize("name", ["visits.db", "visits"])
@pytest.mark.parametrize("versions_between", [0, 1, 3])
def test_a_database_waits_for_a_reader_of_an_empty_file_that_has_had_its_name(fleet, name, versions_between):
    site = Site(fleet)
    (site.top / name).touch()
    install(site)
    with reader_of(site.database.with_name(name)) as reader:
        assert not reader.execute("select * from sqlite_master").fetchall()
        (site.top / name).unlink()
        for _ in range(versions_between):
            install(site)
        make_database(site.top / name)
        publish(site)
        assert_that_it_is_held(site, EMPTY if versions_between else WITHOUT_LOG)
    site.peer.wait_for("complete", version=site.version)
    wait_until(lambda: len(list(site.peer.out.glob(".kestrel/*.old"))) == 1)


@pytest.mark.parametrize("restarted", [False, True])
def test_a_database_waits_for_a_program_that_came_two_versions_before(fleet, restarted):
    site = Site(fleet)
    with closing(sqlite3.connect(site.database.with_name("visits"))):
        install(site)
        if restarted:
            site.peer.stop()
            site.start()
        make_database(site.top / "visits")
        publish(site)
        assert_that_it_is_held(site, EMPTY)
    site.peer.wait_for("complete", version=site.version)


def test_a_database_waits_for_a_program_that_comes_just_before_the_switch(fleet):
    site = Site(fleet)
    make_database(site.top / "visits")
    with program(site.database) as commit:
        publish(site)
        site.wait_until_held()
        [staged] = [path.parent for path in site.peer.out.glob(".kestrel/maps@*/visits")]
        with tampered(site.peer, "openat", "delay_enter=100s", f"{staged}.switching") as entered:
            commit.process.stdin.close()
            entered()
            early = sqlite3.connect(site.database.with_name("visits"))
    with closing(early):
        assert_that_it_is_held(site, f'visits" {HELD}')
    site.peer.wait_for("complete", version=site.version)
