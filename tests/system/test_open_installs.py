"""Known issues of installed files. See README.md."""

import os
import shutil
import subprocess

from databases import Site, commit_and_die
from harness import KESTREL, expect, known_bug, wait_until, write_random
from mounted import mounted, run
from test_closed_files import between_two_looks
from test_door import wait_for_repair
from test_former_folders import has_records, plugged_in, wait_for_absent_drive, wait_for_the_outcome
from users import PEER, site  # noqa: F401
from work import WORK, holders, withdraw

# ruff: noqa: F811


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


@known_bug("with no exchange, a file that is moved over the link from another folder in a switch is replaced")
def test_so_is_one_that_is_moved_there_where_names_cannot_be_exchanged(fleet, barrier, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "v1", 1000)), fleet.machine()
    peer.out = tmp_path / "drive/out"
    with mounted("ntfs", peer.out.parent):
        peer.start(peers=[source], env=barrier.env()).wait_for("complete")
        peer.out.with_name("mine").write_bytes(WORK)
        with barrier.before("rename", peer.out / "maps") as switching:
            source.publish(write_random(tmp_path / "v2", 1000, seed=2))
            switching.wait()
            peer.out.with_name("mine").replace(peer.out / "maps")
        peer.wait_for("complete", version=2)
        peer.stop()
        expect(holders(peer.out), "the moved file has gone")


@known_bug("with no exchange, a bundle of one file is missing for a moment if another file lies beside it")
def test_nor_is_the_name_ever_missing_there(fleet, barrier, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "v1", 1000)), fleet.machine()
    with mounted("ntfs", peer.out):
        peer.start(peers=[source], env=barrier.env()).wait_for("complete")
        (peer.out / "notes").write_bytes(WORK)
        with barrier.after("rename", peer.out / "maps") as switching:
            source.publish(write_random(tmp_path / "v2", 1000, seed=2))
            switching.wait()
            expect((peer.out / "maps").exists(), "programs find no version")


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


@known_bug("with no links, a lone database waits for room for a copy of its log")
def test_a_lone_database_is_withdrawn_from_a_full_drive_with_no_links(fleet, tmp_path):
    peer, drive = fleet.machine(), tmp_path / "drive"
    peer.state = drive / "state"
    with mounted("exfat", peer.out), mounted("ext4", drive):
        site = Site(fleet, lone=True, peer=peer)
        peer.stop()
        commit_and_die(site.database, "long" * 2_500_000)
        for folder in (peer.out, drive):
            (folder / "photos").write_bytes(bytes(shutil.disk_usage(folder).free - 1_500_000))
        site.withdraw()
        site.start()
        wait_until(lambda: not site.name.exists() or "no room for a copy" in peer.log(), "the withdrawal")
        peer.stop()
        expect(not site.name.exists(), "programs still find it")


@known_bug("nothing says which version an earlier release has installed as a real folder")
def test_such_a_folder_is_cleared_when_its_swapped_drive_is_back(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "v1/records", 1000).parent), fleet.machine()
    first, second = tmp_path / "first", tmp_path / "second"
    with mounted("exfat", first), mounted("exfat", second):
        with plugged_in(first, laptop.out):
            laptop.start(peers=[source]).wait_for("complete")
            laptop.stop()
        (first / ".kestrel/_shown.maps@").unlink()  # which those did not make
        withdraw(source)
        with plugged_in(second, laptop.out):
            wait_for_absent_drive(laptop.start(peers=[source]))
            laptop.stop()
        with plugged_in(first, laptop.out):
            wait_for_the_outcome(laptop.start(peers=[source]))
        assert bool(laptop.events("withdrawn")) != has_records(first)
        expect(not has_records(first), "the files are still there")


@known_bug("an earlier release did not list the files that a version removed")
def test_a_backup_does_not_pass_for_what_an_earlier_release_installed_with_no_links(fleet, tmp_path):
    roads = write_random(tmp_path / "tree/roads", 100_001)
    source, peer = fleet.source(roads.parent), fleet.machine()
    with mounted("exfat", peer.out):
        peer.start(peers=[source]).wait_for("complete")
        source.publish((wrong := write_random(roads.with_name("wrong"), 100)).parent)
        peer.wait_for("complete", version=2)
        run("cp", "-a", peer.out / "maps", tmp_path / "backup")
        wrong.unlink()
        source.publish(roads.parent)
        peer.wait_for("complete", version=3)
        peer.stop()
        run("rm", "-r", peer.out / "maps", peer.out / ".kestrel/_shown.maps@", *peer.state.glob("versions/*/dropped"))
        run("cp", "-r", "--preserve=timestamps", tmp_path / "backup", peer.out / "maps")
        verified = subprocess.run([KESTREL, "verify", *peer.places], capture_output=True, check=False)
        expect(verified.returncode != 0, "the removed file passes for a user's own")
