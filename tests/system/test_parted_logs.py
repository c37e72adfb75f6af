"""A database and its log cannot move in one step, and no kill between the two costs a row."""

import shutil
from contextlib import nullcontext

import pytest
from databases import HELD, Site, commit_and_die, make_database, program, rows_under
from harness import wait_until
from mounted import mounted


@pytest.mark.parametrize("change", ["update", "withdraw"])
def test_a_program_that_finds_the_log_without_its_file_destroys_no_row(fleet, barrier, change):
    peer = fleet.machine()
    with mounted("ntfs", peer.out):
        site = Site(fleet, lone=True, under=barrier.under(), peer=peer).run_with_real_tree()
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


@pytest.mark.parametrize("waited", [False, True])
@pytest.mark.parametrize("killed", [False, True])
@pytest.mark.parametrize("kind", ["ntfs", "tmpfs"])
def test_nor_on_a_drive_with_no_room_for_a_copy_of_the_log(fleet, barrier, tmp_path, kind, killed, waited):
    peer, drive = fleet.machine(), tmp_path / "drive"
    peer.out = drive / "out"
    if kind == "tmpfs":
        peer.state = drive / "state"
    with mounted(kind, drive):
        site = Site(fleet, lone=True, under=barrier.under(), peer=peer)
        site.run_with_real_tree().peer.stop()
        with program(site.database) as writer, barrier.after("rename", site.name) as moved:
            writer(row := "long" * 750_000)
            if not waited:
                writer.kill()
            (peer.out / "photos").write_bytes(bytes(shutil.disk_usage(peer.out).free - 1_500_000))
            site.withdraw()
            site.start()
            if waited:
                peer.wait_for_log(HELD)
                writer.kill()
            moved.wait()
            if killed:
                peer.kill()
        if killed:
            with program(site.database) as restarted:
                assert restarted.sees() is None
            site.start()
        if waited or not killed:  # or else a repair may have come first, and the killed peer have told of it
            peer.wait_for_log('"maps-wal" was added or changed')
        peer.wait_for_log("Delete them")  # `status` says so before the peer has done its part
        assert site.withdrawn_rows(made_anew=killed) == {row}
        assert not list(peer.state.glob("*-wal"))


@pytest.mark.parametrize("exchanges", [False, True])
def test_a_file_that_is_saved_after_a_kill_does_not_take_the_old_log(fleet, barrier, tmp_path, exchanges):
    peer = fleet.machine()
    with nullcontext() if exchanges else mounted("ntfs", peer.out):
        site = Site(fleet, lone=True, under=barrier.under(), peer=peer)
        peer.stop()
        site.make_real()
        commit_and_die(site.database, "old")
        site.update()
        with barrier.after("rename exchange", site.name) as moved:
            site.start()
            moved.wait()
            peer.kill()
        with program(make_database(tmp_path / "mine", 5)) as writer:
            writer("saved")
        shutil.copyfile(tmp_path / "mine", peer.out / "draft").replace(site.name)
        site.start()
        wait_until(lambda: not (peer.out / "maps-wal").exists(), "the old log to leave")
        assert site.settled_rows() == {"old", "saved"}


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
