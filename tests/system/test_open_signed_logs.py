"""Open bugs of a version that has idle logs as signed files."""

from databases import make_database, program, tampered
from harness import expect, known_bug, wait_until, write_random
from test_open_databases import Site


@known_bug("the peer takes its own handle on an empty signed -shm for a program's")
def test_a_kill_before_the_exchange_sets_no_signed_log_aside(fleet):
    site = Site(fleet)
    with tampered(site.peer, "renameat2", "signal=KILL:when=1", site.peer.out / "maps"):
        site.update(["-wal", "-shm"])
        site.peer.wait_for_exit()
    site.start().wait_for("complete", version=2)
    expect(not list(site.peer.out.glob("_aside/*/*")), "a file that nobody has touched is in _aside")


@known_bug("the peer takes its own handle on a staged empty -wal for a program's")
def test_a_kill_keeps_a_download_with_signed_logs_though_the_old_database_is_then_written(fleet):
    site = Site(fleet)
    make_database(site.signed, 2)
    site.signed.with_name("notes-wal").touch()
    write_random(site.signed.with_name("notes-shm"), 32768)  # as a read-only connection leaves them
    with tampered(site.peer, "renameat2", "signal=KILL:when=1", site.peer.out / "maps"):
        site.source.publish(site.top)
        site.peer.wait_for_exit()
    with program(site.database) as commit:
        commit("mine")
    site.source.stop()
    site.start()
    wait_until(lambda: any(it["version"] == 2 for it in site.peer.events("complete") + site.peer.events("discarded")))
    expect(site.peer.events("complete"), "a part of a finished download is discarded")
