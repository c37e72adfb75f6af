"""Output folders on removable drives, where only the drive can tell what it has."""

import shutil

from harness import expect, known_bug, wait_until
from mounted import mounted, run
from operating import publish
from work import withdraw


def test_a_withdrawal_waits_for_a_drive_whose_twin_has_taken_its_place(fleet, tmp_path):
    office, laptop = fleet.machine().start(), fleet.machine()
    publish(office, 1)
    with mounted("ntfs", laptop.out) as beneath:
        shutil.copy(beneath / "image", tmp_path / "twin")  # while it is blank
        laptop.start(peers=[office]).wait_for("complete")
        laptop.stop()
        run("umount", laptop.out)
        run("mount", "-t", "ntfs-3g", "-o", "loop", tmp_path / "twin", laptop.out)
        withdraw(office)
        laptop.start(peers=[office])
        wait_until(lambda: laptop.events("withdrawn") or "former output folder" in laptop.log(), "the withdrawal")
        laptop.stop()
        assert not laptop.events("withdrawn"), "the first drive has the files"


def test_a_lone_peer_lists_its_bundles_after_the_loss_of_its_state_folder(fleet):
    office, laptop = fleet.machine().start(), fleet.machine()
    publish(office, 1)
    laptop.start(peers=[office]).wait_for("complete")
    laptop.stop()
    office.stop()
    shutil.rmtree(laptop.state)
    laptop.start().wait_for("complete", name="maps")
    laptop.stop()
    assert [(it["name"], it["complete"]) for it in laptop.status()] == [("maps", True)]


# The gap lies inside the driver's rename over the pointer. A reader seldom meets it, so this seeks that call.
@known_bug("on NTFS, a closed state folder costs a missing name in some updates")
def test_the_name_is_never_missing_though_the_state_folder_is_closed(fleet, barrier):
    office, laptop = fleet.machine().start(), fleet.machine()
    laptop.state.mkdir(mode=0o700)
    publish(office, 1)
    with mounted("ntfs", laptop.out):
        laptop.start(peers=[office], env=barrier.env()).wait_for("complete")
        with barrier.before("rename", laptop.out / "*.current/maps") as replacing:
            publish(office, 2)
            wait_until(lambda: replacing.arrivals or laptop.events("complete")[1:], "the switch")
        laptop.stop()
    expect(not replacing.arrivals, "the pointer is replaced on the drive")
