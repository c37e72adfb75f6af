"""Whatever SQLite would open as a database gets no second name in an update, whatever its size."""

import pytest
from databases import Site, make_database, program, rows_under
from harness import write_random


@pytest.mark.parametrize("kind", ["one byte", "bytes at its end"])
def test_programs_on_either_side_of_an_update_both_keep_their_rows(fleet, tmp_path, kind):
    signed = make_database(tmp_path / "tree/notes", journal="delete")
    signed.write_bytes(b"\n" if kind == "one byte" else signed.read_bytes() + b"signature")
    source, peer = fleet.source(signed.parent), fleet.machine()
    peer.start(peers=[source]).wait_for("complete")
    earlier = (peer.out / "maps/notes").resolve()
    source.publish(write_random(signed.with_name("readme"), 100).parent)
    peer.wait_for("complete", version=2)
    peer.stop()

    with program(earlier) as old, program(peer.out / "maps/notes") as new:
        for row, writer in {"new": new, "old": old}.items():
            writer.run("pragma journal_mode=wal")
            writer.run("create table if not exists note(text)")
            writer(row)
        for writer in (new, old):
            writer.run("pragma wal_checkpoint(truncate)")
    assert rows_under(peer.out) == {"old", "new"}


def test_an_open_blank_file_holds_an_update_that_has_a_file_of_its_name(fleet):
    """SQLite before 3.39 would give it that file's log."""
    site = Site(fleet)
    with program(site.name / "visits"):
        make_database(site.top / "visits")
        site.publish()
        site.wait_until_held(site.name / "visits")
    site.peer.wait_for("complete", version=2)
