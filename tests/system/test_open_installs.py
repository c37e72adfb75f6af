"""Known issues of installed files. See the README's known issues."""

import os
import shutil

from harness import expect, known_bug, wait_until, write_random
from mounted import mounted, run
from test_closed_files import between_two_looks
from test_door import wait_for_repair
from test_former_folders import has_records, plugged_in, wait_for_absent_drive, wait_for_the_outcome
from users import PEER, site  # noqa: F401
from work import WORK, withdraw

# ruff: noqa: F811


@known_bug("a signed file that is moved out of the previous version is still the installed one")
def test_an_edit_of_a_file_that_was_moved_out_of_the_previous_version_leaves_the_installed_one(fleet, tmp_path):
    signed = write_random(tmp_path / "tree/form", 1001)
    source, peer = fleet.source(signed.parent), fleet.machine()
    peer.start(peers=[source]).wait_for("complete")
    previous = (peer.out / "maps/form").resolve()
    source.publish(write_random(signed.with_name("more"), 100).parent)
    peer.wait_for("complete", version=2)
    peer.stop()
    previous.rename(tmp_path / "mine").write_bytes(WORK)
    expect((peer.out / "maps/form").read_bytes() == signed.read_bytes(), "programs read the edit until the repair")


@known_bug("on an overlay, nothing tells a closed save over a file with two names from a closing")
def test_a_closed_save_closes_nothing_on_an_overlay(site):
    with mounted("overlay", site.peer.out):
        os.chown(site.peer.out, PEER, PEER)
        site.start().publish()
        site.peer.stop()
        os.link((site.top / "about").resolve(), site.peer.out / "second name")
        site.start().peer.wait_for("complete")
        between_two_looks(site, f"umask 077; echo mine >draft; chown {PEER} draft; mv draft about")
        wait_for_repair(site)
        site.peer.stop()
        expect(site.can_read("about"), "the whole bundle is closed")


@known_bug("a share is known only by a mark in its output folder")
def test_a_former_folder_on_a_share_may_be_deleted_whole(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "records", 1000)), fleet.machine()
    with mounted("bindfs", tmp_path / "share"):
        for laptop.out in (tmp_path / "share/out", tmp_path / "new"):
            laptop.start(peers=[source]).wait_for("complete")
            laptop.stop()
        shutil.rmtree(tmp_path / "share/out")
        withdraw(source)
        laptop.start(peers=[source])
        wait_until(lambda: laptop.events("withdrawn") or "is not mounted" in laptop.log(), "the withdrawal")
        expect(laptop.events("withdrawn"), "the share is taken for another")


@known_bug("nothing says which version an earlier release has installed as a real folder")
def test_such_a_folder_is_cleared_when_its_swapped_drive_is_back(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "v1/records", 1000).parent), fleet.machine()
    first, second = tmp_path / "first", tmp_path / "second"
    with mounted("exfat", first), mounted("exfat", second):
        with plugged_in(first, laptop.out):
            laptop.start(peers=[source]).wait_for("complete")
            laptop.stop()
        next(first.glob("_versions/maps/*/maps")).rename(first / "maps")
        run("rm", "-r", first / "_versions", first / "_link.maps@", *first.glob(".kestrel/_home.*"))
        withdraw(source)
        with plugged_in(second, laptop.out):
            wait_for_absent_drive(laptop.start(peers=[source]))
            laptop.stop()
        with plugged_in(first, laptop.out):
            wait_for_the_outcome(laptop.start(peers=[source]))
        assert bool(laptop.events("withdrawn")) != has_records(first)
        expect(not has_records(first), "the files are still there")


@known_bug("a chmod that follows a save between two looks is taken for the save's own mode")
def test_a_file_that_is_saved_over_and_closed_at_once_is_repaired_closed(site):
    site.start().publish()
    between_two_looks(site, f"echo mine >draft; chown {PEER} draft; mv draft about; chmod 600 about")
    wait_for_repair(site)
    expect(not site.can_read("about"), "everybody reads the repaired file")


@known_bug("while the peer is off, nothing tells a closed save from a closing")
def test_a_closed_save_while_the_peer_is_off_closes_nothing_else(site):
    site.start().publish()
    site.peer.stop()
    run("sh", "-ec", f"cd {site.top}; umask 077; echo mine >draft; chown {PEER} draft; mv draft about")
    site.start()
    wait_for_repair(site)
    expect(site.can_read("patients/list"), "the whole bundle is closed")


@known_bug("a published folder is searched for unsigned files only before and after a run")
def test_a_file_that_comes_and_goes_during_a_publishers_command_spoils_the_run(fleet, tmp_path):
    office = fleet.machine()
    office.publish(write_random(tmp_path / "tree/roads", 1000).parent)
    hook = f"""cd {tmp_path}; rm -rf handout; ! mkdir began || echo draft >tree/draft
        cp -r "$KESTREL_PATH" handout; rm -f tree/draft"""
    office.start("--on-complete", hook).wait_for("hook", exit_code=0)
    expect(os.listdir(tmp_path / "handout") == ["roads"], "a run counts that has copied the draft")
