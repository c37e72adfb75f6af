"""What programs do in the very moment of a switch.

SQLite before 3.39 seeks a log by the path that it was given, so that path must name the file that it has opened.
"""

from contextlib import contextmanager, nullcontext

import pytest
from databases import Program, Site, version_of
from harness import write_random
from mounted import mounted
from work import WORK, holders


@contextmanager
def switched_under_a_program(site, barrier, call="exchange"):
    """Gives one that waits for the old database, while the peer stands just after the switch."""
    with barrier.after(call, site.name) as switched:
        with barrier.before(call, site.name) as switching:
            site.update()
            switching.wait()
            late = Program(site.database).at_a_lease()
        switched.wait()
        yield late


@pytest.mark.parametrize("call", ["exchange", "rename"])
def test_a_program_that_comes_in_a_switch_that_is_killed_gets_the_file_that_its_path_names(fleet, barrier, call):
    peer = fleet.machine()
    with mounted("ntfs", peer.out) if call == "rename" else nullcontext():
        site = Site(fleet, under=barrier.under(), peer=peer)
        with switched_under_a_program(site, barrier, call) as late:
            peer.kill()
        with late.opened():
            assert late.run("pragma user_version") == [version_of(site.database)]
            late("old")
        site.start()
        assert site.settled_rows() == {"old"}


def test_so_do_programs_that_come_on_either_side_of_it(fleet, barrier):
    site = Site(fleet, under=barrier.under())
    with switched_under_a_program(site, barrier) as late:
        early = Program(site.database).at_a_lease()
    with late.opened():
        site.wait_until_held()
        early.at_a_lease()
        assert late.run("pragma user_version") == [version_of(site.database)] == [1]
        late("old")
    with early.opened():
        assert early.run("pragma user_version") == [version_of(site.database)] == [2]
        early("new")
        assert early.sees() == (2, {"new"})
    site.update()
    assert site.settled_rows() == {"old", "new"}


def test_one_that_comes_later_by_the_old_real_path_does_not_take_the_link_from_another(fleet, barrier):
    site = Site(fleet, under=barrier.under())
    old = site.database.resolve()
    with barrier.after("getlease", old, skip=1) as looked:  # once before the switch, and once after it
        site.update()
        looked.wait()
        late, early = Program(old).at_a_lease(), Program(site.database).at_a_lease()
    with late.opened():
        assert version_of(site.database) == 2
        with early:
            assert early.run("pragma user_version") == [2]


def test_a_shared_file_that_passes_for_a_database_does_not_hold_the_switch(fleet):
    write_random(fleet.folder / "tree/field", 1001).with_name("field-journal").touch()
    site = Site(fleet, journal="delete")
    site.journal = "wal"  # so that readers count too
    site.update()
    assert site.settled_rows() == set()


def test_a_file_that_is_saved_over_the_link_is_kept_where_names_cannot_be_exchanged(fleet, barrier, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "v1", 1000)), fleet.machine()
    with mounted("ntfs", peer.out):
        peer.start(peers=[source], env=barrier.env()).wait_for("complete")
        (peer.out / "draft").write_bytes(WORK)
        with barrier.before("rename", peer.out / "maps") as switching:
            source.publish(write_random(tmp_path / "v2", 1000, seed=2))
            switching.wait()
            (peer.out / "draft").replace(peer.out / "maps")
        peer.wait_for("complete", version=2)
        peer.stop()
        assert holders(peer.out)
        assert (peer.out / "maps").read_bytes() == (tmp_path / "v2").read_bytes()
