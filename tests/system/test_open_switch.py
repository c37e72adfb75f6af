"""Open bugs of the switch, and of finding a file's writers."""

import sqlite3
import subprocess
import sys
from contextlib import ExitStack, closing, suppress

from databases import Stayer, kill_children, make_database, program, tampered, unfinished_work
from harness import KESTREL, expect, known_bug, wait_until, write_random
from mounted import BLIND, mounted
from test_database_readers import WITHOUT_LOG, late_reader, reader_of, version_in
from test_hidden_writers import another_users_old_file
from test_lone_logs import kill_between_the_swap_and_the_exchange, withdrawal_on_full_exfat
from test_open_databases import HELD, Site
from test_shared_databases import update_another_file
from test_two_programs import (
    has_log,
    killed_in_the_exchange,
    made_anew_in_a_withdrawal,
    waits_at_a_lease,
    withdraw_and_wait,
)


@known_bug("a kill of all the peer's processes in the exchange lets through a program that has found the old database")
def test_a_program_that_waits_at_the_switch_begins_no_log_though_the_peer_and_its_heir_are_killed(fleet):
    site, rows = Site(fleet), set()
    with killed_in_the_exchange(site, rows, with_children=True) as first:
        first.commit("mine")
        expect(not (rows and has_log(site.database)), "the old file's log lies beside the new one")


@known_bug("a kill of all the peer's processes after the exchange leaves a late reader with the new file's log")
def test_a_reader_that_comes_at_the_switch_reads_one_version_though_the_peer_and_its_heir_are_killed(fleet):
    site = Site(fleet)
    old = site.database.stat().st_ino
    with tampered(site.peer, "renameat2", "delay_enter=4s:delay_exit=100s", site.peer.out / "maps") as entered:
        site.update()
        entered("EXCHANGE")
        reader = sqlite3.connect(f"file:{site.database}?mode=ro", uri=True)
        wait_until(lambda: site.database.stat().st_ino != old, "the exchange")
        kill_children(site.peer)
        site.peer.process.kill()
    site.peer.wait_for_exit()
    with closing(reader), program(site.database) as commit:
        commit("new" * 3000)
        version = version_in(reader)
    expect(version == 1, "the file of version 1 is read with the log of version 2")


@known_bug("a folder that has been withdrawn leaves no place for the stopper of a journal")
def test_a_reader_that_comes_as_a_folder_is_withdrawn_sees_no_half_of_a_transaction(fleet):
    site, texts = Site(fleet, journal="delete"), []
    with unfinished_work(site.database) as die:
        withdraw_and_wait(site)
        with tampered(site.peer, "/^rename", "delay_enter=4s:delay_exit=100s", site.database.parent) as entered:
            die()
            entered("rename")
            with reader_of(site.database) as reader, suppress(sqlite3.OperationalError):
                wait_until(lambda: not site.database.exists())
                texts = reader.execute("select * from note where text glob 'COMMITTED*'").fetchall()
    expect(not texts, "it reads rows that were never committed")


@known_bug("the journal of a lone database has left for another name when its stopper is lifted")
def test_a_reader_of_a_lone_database_sees_no_half_of_a_transaction_though_a_writer_has_the_new_one(fleet):
    site, texts = Site(fleet, lone=True, journal="delete"), []
    with unfinished_work(site.database) as die:
        site.update()
        site.wait_until_held()
        with late_reader(site, die) as reader:
            writer = Stayer(site.database, set())
            wait_until(lambda: waits_at_a_lease(writer.process))
    with closing(writer), closing(reader), suppress(sqlite3.OperationalError):
        writer.wait_until_open()
        texts = reader.execute("select * from note where text glob 'COMMITTED*'").fetchall()
    expect(not texts, "it reads rows that were never committed")


@known_bug("a switch is undone although a reader has opened the new file")
def test_a_reader_of_the_new_file_sees_one_version_though_the_switch_is_undone(fleet):
    site, version = Site(fleet), 2
    with late_reader(site, site.update) as first:
        second = sqlite3.connect(f"file:{site.database}?mode=ro", uri=True)
    with closing(first), closing(second):
        site.wait_until_held(why=WITHOUT_LOG)
        with program(site.database) as commit, suppress(sqlite3.OperationalError):
            commit("old" * 3000)
            version = version_in(second)
    expect(version == 2, "the file of version 2 is read with the log of version 1")


@known_bug("no stopper can have the name of a journal that is in use")
def test_a_program_that_has_a_withdrawn_file_does_not_apply_the_journal_of_one_that_is_made_anew(fleet):
    site = Site(fleet, lone=True)
    with program(site.database) as commit, ExitStack() as second:
        commit("old")
        withdraw_and_wait(site)
        with made_anew_in_a_withdrawal(site, commit.process.stdin.close, set()) as first:
            make_database(site.database, journal="delete")
            die = second.enter_context(unfinished_work(site.database))
        with closing(first):
            first.wait_until_open()
            first.commit("mine")
        stays = site.database.with_name("maps-journal").is_file()
        die()
    expect(stays, "it has applied the other file's journal to the old one, and deleted it")


@known_bug("with no exchange and no room, a lone database cannot leave without a moment in which its log can be lost")
def test_a_lone_database_with_a_log_is_withdrawn_from_a_full_exfat_drive(fleet):
    with withdrawal_on_full_exfat(fleet) as site:
        site.peer.stop()
        stays = site.database.exists()
    expect(not stays, "the withdrawal waits for room")


@known_bug("a log that was swapped for a stopper fits no file once the old one has been written without it")
def test_a_lone_database_keeps_its_rows_though_it_is_written_without_its_stopped_log(fleet):
    site = Site(fleet, lone=True)
    kill_between_the_swap_and_the_exchange(site)
    (site.peer.out / "maps-wal").unlink()
    with program(site.database) as commit:
        commit("new")
    site.start().wait_for("complete", version=2)
    wait_until(lambda: not list(site.peer.out.glob(".kestrel/*.kept-wal")))
    expect(site.settled_rows() == {"old", "new"}, "the rows of the kept log are in no database")


@known_bug("an unchanged encrypted database has two names, and the old one has no stoppers just after the switch")
def test_an_encrypted_database_gets_no_log_by_its_old_name_after_a_kill_in_the_switch(fleet):
    site = Site(fleet)
    write_random(site.top / "secret", 8192)
    update_another_file(site)
    top = site.peer.out / "maps"
    inode = top.stat().st_ino
    with tampered(site.peer, "renameat2", "delay_exit=100s:when=1", top):
        site.update()
        wait_until(lambda: top.stat().st_ino != inode)
        site.peer.process.kill()
    site.peer.wait_for_exit()
    [old] = [path / "secret" for path in site.peer.out.glob(".kestrel/maps@*") if path.stat().st_ino == inode]
    expect(not old.samefile(top / "secret") or old.with_name("secret-wal").is_symlink(), "each name can get a log")


@known_bug("the peer does not know of a program whose database was moved away before it held anything up")
def test_a_repair_waits_for_a_program_whose_database_has_been_moved_away(fleet):
    site = Site(fleet)
    with program(site.database):
        site.database.parent.rename(fleet.folder / "kept")
        wait_until(lambda: site.database.exists() or HELD in site.peer.log())
        expect(not site.database.exists(), "that program would begin its log beside the new copy")


@known_bug("a reader of a rollback database takes the write-ahead log of its successor for its own")
def test_a_reader_sees_one_version_though_an_update_brings_a_write_ahead_log(fleet):
    site = Site(fleet, journal="delete")
    with reader_of(site.database) as reader:
        assert version_in(reader) == 1
        site.journal = "wal"
        site.update()
        site.peer.wait_for("complete", version=2)
        site.peer.stop()
        write = "c = sqlite3.connect(sys.argv[1]); c.executescript('insert into depot1 values(7)'); os._exit(0)"
        subprocess.run([sys.executable, "-c", f"import os, sqlite3, sys; {write}", site.database], check=True)
        notes = reader.execute("select * from note").fetchall()
    expect(not notes, "it reads a row of another table of the new version")


@known_bug("publish signs another user's open file that has not been written since the machine started")
def test_publish_refuses_a_stalled_copy_that_it_cannot_see(fleet, tmp_path):
    places = [*fleet.machine().places[:6], "--key", fleet.key]
    with another_users_old_file(tmp_path / "drive") as tiles, tiles.open("ab"):
        done = subprocess.run([*BLIND, KESTREL, "publish", tiles, "--name", "maps", *places], check=False)
    expect(done.returncode != 0, "it signed a file that is open for writing")


@known_bug("a reader whose process is hidden from the peer passes for another one, which has its log")
def test_a_hidden_reader_beside_another_sees_one_version(fleet):
    site = Site(fleet, under=BLIND)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen(["sqlite3", "-readonly", site.database], **pipes) as other, reader_of(site.database):
        other.stdin.write(b"pragma user_version;\n")
        assert other.stdout.readline() == b"1\n"
        site.update()
        wait_until(lambda: WITHOUT_LOG in site.peer.log() or len(site.peer.events("complete")) > 1)
        expect(WITHOUT_LOG in site.peer.log(), "the switch was made under a reader that has no log yet")


@known_bug("other users cannot read an installed database that is in WAL mode")
def test_another_user_can_read_an_installed_database(fleet):
    site = Site(fleet)
    # The folders above are closed to that user, so the bundle is shown to it in a mount namespace of its own.
    script = 'mount --bind "$0" /mnt && exec setpriv --reuid 12345 --regid 12345 --clear-groups sh -c "$1"'

    def as_another_user(command):
        return subprocess.run(["unshare", "--mount", "sh", "-c", script, site.database.parent, command], check=False)

    assert as_another_user("cat /mnt/notes >/dev/null").returncode == 0
    expect(as_another_user("sqlite3 -readonly /mnt/notes 'select * from note'").returncode == 0, "SQLite refuses")


@known_bug("OUT/NAME is missing for a moment in each update where names cannot be exchanged")
def test_a_bundle_on_exfat_is_there_throughout_an_update(fleet, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "tree/doses", 100).parent), fleet.machine()
    with mounted("exfat", peer.out):
        peer.start(peers=[source]).wait_for("complete")
        there = is_whole_throughout(source, peer, write_random(tmp_path / "tree/doses", 100, seed=2).parent)
    expect(there, "OUT/maps was missing")


@known_bug("a bundle in the lower layer of an overlay is a part of a version during its first update")
def test_a_bundle_in_a_lower_layer_is_whole_throughout_an_update(fleet, tmp_path):
    for name in ("doses", "forms"):
        write_random(tmp_path / "tree" / name, 100)
    source, peer = fleet.source(tmp_path / "tree"), fleet.machine()
    peer.start(peers=[source]).wait_for("complete")
    peer.stop()
    with mounted("overlay", peer.out, lower=peer.out.rename(tmp_path / "lower")):
        peer.start(peers=[source]).wait_for("complete")
        whole = is_whole_throughout(source, peer, write_random(tmp_path / "tree/doses", 100, seed=2).parent)
    expect(whole, "OUT/maps was a part of a version")


def is_whole_throughout(source, peer, tree):
    """Each rename is drawn out, so that no look misses what it leaves."""

    def partial():
        return not all((peer.out / "maps" / path.name).exists() for path in tree.iterdir())

    with tampered(peer, "/^rename", "delay_exit=2s"):
        source.publish(tree)
        outcome = wait_until(lambda: "partial" * partial() or len(peer.events("complete")) > 1)
    peer.stop()
    return outcome != "partial"
