"""Open bugs of a version that has idle logs as signed files."""

from databases import tampered
from harness import expect, known_bug
from test_open_databases import Site


@known_bug("the peer takes its own handle on an empty signed -shm for a program's")
def test_a_kill_before_the_exchange_sets_no_signed_log_aside(fleet):
    site = Site(fleet)
    with tampered(site.peer, "renameat2", "signal=KILL:when=1", site.peer.out / "maps"):
        site.update(["-wal", "-shm"])
        site.peer.wait_for_exit()
    site.start().wait_for("complete", version=2)
    expect(not list(site.peer.out.glob("_aside/*/*")), "a file that nobody has touched is in _aside")
