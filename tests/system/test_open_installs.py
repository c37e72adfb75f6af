"""Known issues of installed files. See README.md."""

from harness import expect, known_bug, write_random
from mounted import mounted
from work import WORK, holders


@known_bug("with no links, a file that is saved just as the new version takes its name is replaced")
def test_a_file_that_is_saved_in_the_last_moment_of_a_switch_with_no_links_is_kept(fleet, barrier, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "notes", 1000)), fleet.machine()
    with mounted("exfat", peer.out):
        # The first call asks for a free name, which this file system cannot promise.
        with barrier.before("rename", peer.out / "maps", skip=1) as taking:
            peer.start(peers=[source], env=barrier.env())
            taking.wait()
            (peer.out / "maps").write_bytes(WORK)
        peer.wait_for("complete")
        peer.stop()
        expect(holders(peer.out), "the saved file has gone")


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
