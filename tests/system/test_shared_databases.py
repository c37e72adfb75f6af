"""SQLite keeps a log for each name of a database, so no database may have two."""

import sqlite3
from contextlib import closing

import pytest
from databases import program, tampered
from harness import wait_until, write_random
from test_open_databases import Site


def update_another_file(site):
    site.version += 1
    site.source.publish(write_random(site.top / "readme", 100, seed=site.version).parent)
    site.peer.wait_for("complete", version=site.version)


@pytest.mark.parametrize("journal", ["wal", "delete"])
def test_programs_in_the_old_and_the_new_folder_keep_their_rows_in_an_unchanged_database(fleet, journal):
    site = Site(fleet, journal=journal)
    date = site.database.stat().st_mtime_ns
    update_another_file(site)
    assert site.database.stat().st_mtime_ns == date
    site.peer.stop()
    [old] = site.peer.out.glob(".kestrel/*.old/notes")
    for path in (old, site.database):
        with closing(sqlite3.connect(path)) as database:
            database.execute("pragma journal_mode=wal")
    with program(old) as first, program(site.database) as second:
        first("old")
        second("new")
    site.start()
    for _ in range(2):
        update_another_file(site)
    wait_until(lambda: not old.exists())
    assert site.settled_rows() == {"old", "new"}


def test_a_shared_file_that_is_set_aside_with_a_log_is_parted_from_the_installed_one(fleet):
    """Nothing shows of an encrypted database until it has a log."""
    site = Site(fleet)
    signed = write_random(site.top / "secret", 8192).read_bytes()
    for _ in range(2):
        update_another_file(site)
    installed = site.peer.out / "maps/secret"
    [old] = wait_until(lambda: [it for it in site.peer.out.glob(".kestrel/*.old/secret") if it.samefile(installed)])
    write_random(fleet.folder / "log", 5000).rename(old.with_name("secret-wal"))  # as if begun before its stopper
    [log] = wait_until(lambda: list(site.peer.out.glob("_aside/*/secret-wal")))
    site.peer.stop()
    installed.write_bytes(b"later work")
    assert log.with_name("secret").read_bytes() == signed


def test_an_encrypted_database_keeps_its_stoppers_until_its_old_name_has_gone(fleet):
    site = Site(fleet)
    write_random(site.top / "secret", 8192)
    update_another_file(site)
    earlier = set(wait_until(lambda: list(site.peer.out.glob(".kestrel/*.old"))))
    update_another_file(site)
    [old] = wait_until(lambda: set(site.peer.out.glob(".kestrel/*.old")) - earlier)
    stopper = old / "secret-wal"
    wait_until(stopper.is_symlink)
    with tampered(site.peer, "unlink,rmdir", "delay_exit=100ms"):
        update_another_file(site)
        wait_until(lambda: not stopper.is_symlink())
        assert not (old / "secret").exists()
    wait_until(lambda: not old.exists())


def test_a_log_that_was_signed_is_not_shared_between_versions(fleet):
    site = Site(fleet)
    with closing(sqlite3.connect(f"file:{site.top / 'notes'}?mode=ro", uri=True)) as viewer:
        viewer.execute("select * from note")  # which leaves an empty log and its index
    for _ in range(2):
        update_another_file(site)
    site.peer.stop()
    assert [site.database.with_name(f"notes-{end}").stat().st_nlink for end in ("wal", "shm")] == [1, 1]


def test_a_users_own_file_that_is_named_like_an_index_is_not_deleted_for_a_stopper(fleet):
    site = Site(fleet)
    write_random(site.top / "secret", 8192)
    update_another_file(site)
    own = site.database.with_name("secret-shm")
    own.write_text("my notes")
    update_another_file(site)
    kept = site.peer.out / "_aside/maps-1/secret-shm"
    wait_until(lambda: kept.exists() or kept.is_symlink())
    assert not kept.is_symlink(), "a stopper has taken its place"
    assert kept.read_text() == "my notes"
