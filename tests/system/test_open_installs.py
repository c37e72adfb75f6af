"""Known issues of installed files. See the README's known issues."""

import os
import shutil
import sys

from harness import expect, known_bug, wait_until, write_random
from mounted import mounted, run
from test_closed_files import between_two_looks
from test_door import wait_for_repair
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


@known_bug("while the peer is off, nothing tells a closed save from a closing")
def test_a_closed_save_while_the_peer_is_off_closes_nothing_else(site):
    site.start().publish()
    site.peer.stop()
    run("sh", "-ec", f"cd {site.top}; umask 077; echo mine >draft; chown {PEER} draft; mv draft about")
    site.start()
    wait_for_repair(site)
    expect(site.can_read("patients/list"), "the whole bundle is closed")


@known_bug("a later change in the folder hides that a chmod came after the save")
def test_a_file_that_is_saved_and_closed_stays_closed_though_another_is_then_made_beside_it(site):
    site.start().publish()
    between_two_looks(site, "sed -i 1s/^/x/ about; sleep 0.02; chmod 600 about; touch note")
    wait_for_repair(site)
    expect(not site.can_read("about"), "everybody reads the repaired file")


@known_bug("a chown after a save leaves the same trace as a chmod")
def test_a_closed_save_that_is_then_given_to_the_peer_closes_nothing_else(site):
    site.start().publish()
    between_two_looks(site, f"umask 077; echo mine >draft; mv draft about; sleep 0.02; chown {PEER} about")
    wait_for_repair(site)
    expect(site.can_read("patients/list"), "the whole bundle is closed")


SAVE_AND_CLOSE_IN_ONE_TICK = f"""
import os
while True:
    with open("draft", "w") as draft:
        os.fchown(draft.fileno(), {PEER}, {PEER})
    os.rename("draft", "about")
    os.chmod("about", 0o600)
    if os.stat("about").st_ctime_ns == os.stat(".").st_mtime_ns:
        break
"""


@known_bug("a chmod in the same tick as a save leaves the trace of a closed save")
def test_a_file_that_is_saved_and_closed_at_once_stays_closed(site):
    site.start().publish()
    between_two_looks(site, f"{sys.executable} -c '{SAVE_AND_CLOSE_IN_ONE_TICK}'")
    wait_for_repair(site)
    expect(not site.can_read("about"), "everybody reads the repaired file")
