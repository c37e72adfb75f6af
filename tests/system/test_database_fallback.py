"""Where names cannot be exchanged, a real OUT/NAME moves only while no program has a database open."""

from contextlib import suppress

import pytest
from databases import COMMITTED, Program, Site, content, program, version_of
from harness import wait_until
from mounted import mounted


@pytest.fixture
def peer(fleet, request):
    machine = fleet.machine()
    with mounted(getattr(request, "param", "ntfs"), machine.out):
        yield machine


@pytest.mark.parametrize("lone", [False, True])
@pytest.mark.parametrize("change", ["update", "withdraw"])
def test_even_a_reader_holds_an_update_or_a_withdrawal(fleet, peer, lone, change):
    site = Site(fleet, lone, "delete", peer=peer).run_with_real_tree()
    with program(site.database, "ro") as reader:
        getattr(site, change)()
        site.wait_until_held()
        assert (reader.sees(), version_of(site.database)) == ((1, set()), 1)
    wait_until(lambda: version_of(site.database) == (2 if change == "update" else None))


@pytest.mark.parametrize("lone", [False, True])
@pytest.mark.parametrize("change", ["update", "withdraw"])
@pytest.mark.parametrize("mode", ["rw", "ro"])
def test_the_move_is_undone_for_a_program_that_comes_in_it(fleet, barrier, peer, lone, change, mode):
    site = Site(fleet, lone, under=barrier.under(), peer=peer).run_with_real_tree()
    with site.change_held_by_a_writer(getattr(site, change)) as writer, barrier.before("rename", site.name) as stop:
        writer.kill()
        stop.wait()
        late = Program(site.database, mode).at_a_lease()
    rows = {"old", "late"} if mode == "rw" else {"old"}
    with late.opened(), program(site.database) as second:
        if mode == "rw":
            late("late")
        assert late.sees() == second.sees() == (1, rows)
    assert (site.settled_rows() if change == "update" else site.withdrawn_rows()) == rows


@pytest.mark.parametrize("journal", ["wal", "delete"])
@pytest.mark.parametrize("moment", ["old file has left", "log has left", "new file has come", "withdrawn"])
def test_after_a_kill_the_new_file_never_lies_beside_the_old_log(fleet, barrier, peer, journal, moment):
    site = Site(fleet, True, journal, barrier.under(), peer).run_with_real_tree()
    log = peer.out / ("maps-wal" if journal == "wal" else "maps-journal")
    reached = {"log has left": lambda: not log.exists(), "new file has come": lambda: version_of(site.name) == 2}
    with site.change_held_by_a_writer(site.withdraw if moment == "withdrawn" else site.update) as writer:
        writer.overwrite_half()
        stop = barrier.after("rename symlink", f"{site.name}*")
        writer.kill()
        while stop.wait() and not reached.get(moment, lambda: not site.name.exists())():
            stop, passed = barrier.after("rename symlink", f"{site.name}*"), stop
            passed.release()
        peer.kill()
        stop.release()
    assert not (version_of(site.name) == 2 and log.exists())
    site.start()
    assert (site.withdrawn_rows() if moment == "withdrawn" else site.settled_rows()) == {"old", COMMITTED}
    assert not list(peer.out.glob("maps-*"))


@pytest.mark.parametrize("peer", ["exfat"], indirect=True)
def test_a_lone_database_with_a_log_waits_for_room_to_be_withdrawn_from_a_full_drive(fleet, peer):
    """A limit: its file and log can leave only for a new folder."""
    site = Site(fleet, lone=True, peer=peer).run_with_real_tree()
    with site.change_held_by_a_writer(site.withdraw) as writer:
        with (peer.out / "filler").open("wb", buffering=0) as filler:
            for size in (1 << 20, 4096):
                with suppress(OSError):
                    while filler.write(bytes(size)):
                        pass
        writer.kill()
    wait_until(lambda: "No space left" in str(peer.status()))
    assert site.database.exists()
    (peer.out / "filler").unlink()
    wait_until(lambda: not list(peer.out.glob("maps*")))
    assert site.withdrawn_rows() == {"old"}


def test_a_bundle_in_a_lower_layer_stays_whole_and_the_update_is_refused(fleet, tmp_path):
    """A limit: an overlay cannot rename such a folder."""
    site = Site(fleet)
    site.peer.stop()
    site.make_real()
    first = content(site.name)
    with mounted("overlay", site.peer.out, lower=site.peer.out.rename(tmp_path / "lower")):
        site.update()
        site.start()
        site.wait_until_held(site.name, "lower layer")
        site.peer.stop()
        assert content(site.name) == first
