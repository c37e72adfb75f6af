"""A database and its log cannot move in one step, and no kill between the two costs a row."""

import pytest
from databases import Site, commit_and_die, make_database, program, rows_under
from mounted import mounted


@pytest.mark.parametrize("change", ["update", "withdraw"])
def test_a_program_that_finds_the_log_without_its_file_destroys_no_row(fleet, barrier, change):
    peer = fleet.machine()
    with mounted("exfat", peer.out):
        site = Site(fleet, lone=True, under=barrier.under(), peer=peer)
        with site.change_held_by_a_writer(getattr(site, change)) as writer, barrier.after("rename", site.name) as moved:
            writer.kill()
            moved.wait()
            peer.kill()
        with program(site.database) as restarted:
            assert restarted.sees() is None
        assert not (peer.out / "maps-wal").exists()
        site.start().wait_for_log('"maps-wal" was added or changed')
        peer.stop()
        assert rows_under(peer.out) == {"old"}


@pytest.mark.parametrize("lone", [False, True])
def test_a_log_follows_the_file_that_an_earlier_release_has_set_aside(fleet, lone):
    site = Site(fleet, lone)
    site.peer.stop()
    replaced = site.peer.out / ".kestrel/maps@0123456789abcdef.1.old"
    database = make_database(replaced if lone else replaced / "depot/notes")
    commit_and_die(database, "mine")
    aside = site.peer.out / "_aside/maps-1" / ("maps" if lone else "depot/notes")
    aside.parent.mkdir(parents=True)
    replaced.with_suffix(".old.aside").write_text("maps-1")
    database.rename(aside)

    site.start()
    assert site.settled_rows() == rows_under(aside.parent) == {"mine"}
