"""A bundle may have the idle logs of its databases as signed files. An update treats them like any other."""

import sqlite3
from contextlib import closing

from databases import make_database, tampered
from harness import snapshot
from test_open_databases import Site


def test_a_kill_just_before_the_exchange_costs_no_progress(fleet):
    site = Site(fleet)
    with tampered(site.peer, "renameat2", "signal=KILL:when=1", site.peer.out / "maps"):
        site.update(["-wal", "-shm"])
        site.peer.wait_for_exit()
    site.source.stop()
    site.start().wait_for("complete", version=2)
    assert not site.peer.events("discarded")
    assert snapshot(site.peer.out / "maps") == snapshot(site.top)


def test_a_persistent_journal_is_not_taken_for_a_log_of_the_version_before(fleet, tmp_path):
    def version(number):
        path = make_database(tmp_path / f"v{number}/notes", number, "persist")
        with closing(sqlite3.connect(path)) as database:
            database.executescript("pragma journal_mode=persist; insert into note values('signed')")
        assert path.with_name("notes-journal").stat().st_size > 0
        return path.parent

    source, peer = fleet.source(version(1)), fleet.machine()
    peer.start(peers=[source]).wait_for("complete")
    for number in (2, 3):
        source.publish(version(number), "maps")
        peer.wait_for("complete", version=number)
    peer.stop()
    assert not list(peer.out.glob("_aside/*/*"))
