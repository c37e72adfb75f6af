"""Programs that have an empty file open for reading, and what the peer does to find them. Some are open bugs."""

import shutil
import sqlite3
import subprocess
from contextlib import closing

import pytest
from databases import make_database, program, rows_under, tampered
from harness import expect, known_bug, wait_until, write_random
from mounted import mounted
from test_database_readers import WITHOUT_LOG, reader_of
from test_early_programs import EMPTY, install, publish
from test_open_databases import HELD, Site

QUERY = "select * from sqlite_master"


def expect_no_loss(site, path, early):
    """The latest version has a database at `path`. It either waits for the connection, or is safe from it."""

    def has_come():
        return site.version in [event["version"] for event in site.peer.events("complete")]

    wait_until(lambda: has_come() or any(why in site.peer.log() for why in (EMPTY, WITHOUT_LOG, HELD)))
    if not has_come():
        return
    site.peer.stop()
    early.commit()
    with program(path) as commit:
        commit("new")
        early.execute(QUERY).fetchall()
        commit.process.kill()
    expect("new" in rows_under(site.peer.out), "a committed row is lost")


@pytest.mark.parametrize("versions_between", [0, 2])
def test_a_database_waits_for_a_reader_of_an_empty_file_that_is_in_a_transaction(fleet, versions_between):
    site = Site(fleet)
    signed, path = site.top / "visits.db", site.database.with_name("visits.db")
    signed.touch()
    install(site)
    with reader_of(path) as reader:
        reader.execute("begin")
        reader.execute(QUERY).fetchall()
        signed.unlink()
        for _ in range(versions_between):
            install(site)
        make_database(signed)
        publish(site)
        expect_no_loss(site, path, reader)


@known_bug("an empty file goes to _aside with a user's folder, though it is open for reading")
def test_a_database_waits_for_a_reader_of_an_empty_file_in_a_users_folder(fleet):
    site = Site(fleet)
    path = site.database.parent / "own/visits"
    path.parent.mkdir()
    path.touch()
    site.database.with_name("work").write_text("goes aside after that folder")
    with reader_of(path) as reader:
        install(site)
        wait_until(lambda: list(site.peer.out.glob("_aside/*/work")))
        make_database(site.top / "own/visits")
        publish(site)
        expect_no_loss(site, path, reader)


def test_work_goes_aside_though_an_empty_file_in_its_folder_is_being_read(fleet):
    site = Site(fleet)
    own = write_random(site.database.parent / "own/survey", 100).parent
    (own / "app.log").touch()
    with (own / "app.log").open():  # as flock(1) and `tail -f` do
        install(site)
        wait_until(lambda: list(site.peer.out.glob("_aside/*/own/survey")))


@known_bug("an empty file that is made between the last look and the exchange is not seen")
def test_a_database_waits_for_a_program_that_makes_an_empty_file_in_the_moment_of_the_switch(fleet):
    site = Site(fleet)
    make_database(site.top / "visits")
    path = site.database.with_name("visits")
    with tampered(site.peer, "renameat2", "delay_enter=100s:when=1", path.parent) as entered:
        publish(site)
        entered()
        early = sqlite3.connect(path)
    with closing(early):
        expect_no_loss(site, path, early)


def test_the_processes_are_not_examined_anew_for_each_empty_file(fleet, tmp_path):
    files, tree, trace = 500, write_random(tmp_path / "tree/readme", 100).parent, tmp_path / "trace"
    (tree / "package").mkdir()
    for number in range(files):
        (tree / f"package/{number}").touch()
    source, peer = fleet.source(tree), fleet.machine()
    container = ["unshare", "--pid", "--kill-child", "--mount-proc"]  # in which the peer may examine every process
    strace = ["strace", "-f", "--seccomp-bpf", "-o", trace, "-e", "trace=openat"]
    with mounted("overlay", peer.out):
        peer.launch([*container, *strace, *peer.command(peers=[source])])
        peer.wait_for("complete")
        shutil.rmtree(tree / "package")
        source.publish(tree, "maps", "--allow-shrink")
        peer.wait_for("complete", version=2)
        source.publish(write_random(tree / "readme", 100, seed=3).parent)
        peer.wait_for("complete", version=3)
        wait_until(lambda: not list(peer.out.glob(".kestrel/*.old/package")))
        peer.kill()
    readings = trace.read_text().count('"/proc", ')
    assert readings < files


def test_an_update_that_fits_is_not_called_too_large_for_an_open_empty_file(fleet, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "v1/map", 60 << 20).parent), fleet.machine()
    with mounted("tmpfs", peer.out):  # of 200 MiB
        peer.start(peers=[source]).wait_for("complete")
        (peer.out / "maps/lock").touch()
        with (peer.out / "maps/lock").open():  # as flock(1) and `tail -f` do
            for version, megabytes in ((2, 60), (3, 100)):
                source.publish(write_random(tmp_path / f"v{version}/map", megabytes << 20, version).parent)
                peer.wait_for("complete", version=version)
        peer.stop()
    assert "too full" not in peer.log()


def test_the_reader_of_an_empty_text_file_gets_no_old_database_set_aside(fleet):
    site = Site(fleet)
    site.database.with_name("app.log").touch()
    with site.database.with_name("app.log").open():
        site.update()
        site.peer.wait_for("complete", version=2)
        wait_until(lambda: list(site.peer.out.glob(".kestrel/*.closed")), "the replaced tree to count as closed")
        site.peer.stop()
        with program(site.database) as commit:
            commit("new")
            site.start().wait_for_log("a program still has it open")
            with pytest.raises(subprocess.TimeoutExpired):
                site.peer.process.wait(2)
            assert not list(site.peer.out.glob("_aside/*/*.with-later-log"))


@known_bug("a signed link that is spelled like a stopper is removed at each install")
def test_a_bundle_that_was_published_with_a_stopper_in_it_becomes_complete(fleet, tmp_path):
    tree = make_database(tmp_path / "tree/notes").parent
    (tree / "notes-wal").symlink_to(".kestrel-stopper/log")
    source, peer = fleet.source(tree), fleet.machine()
    peer.start(peers=[source])
    trees = set()

    def is_repaired_again_and_again():
        trees.update(path.name for path in peer.out.glob(".kestrel/*.damaged"))
        return len(trees) > 1 or "keeps being changed" in peer.log()

    wait_until(lambda: peer.events("complete") or is_repaired_again_and_again())
    expect(peer.events("complete"), "each repair removes the link again")
