"""What the owner closes closes the bundle's door, so that no update, repair or withdrawal lets in anyone who was shut
out. These tests need root."""

import os
import shutil

import pytest
from harness import wait_until, write_random
from held_link import HeldLink
from mounted import run
from small_disk import SmallDisk
from users import ALICE, BOB, CLOSED, GUESTS, MEDICS, PEER, readers, site  # noqa: F401

# ruff: noqa: F811


def wait_for_repair(site):
    signed = (site.folder / f"v{site.version}/about").read_bytes()
    wait_until(lambda: (site.top / "about").exists() and (site.top / "about").read_bytes() == signed, "the repair")


@pytest.mark.parametrize("closed", ["the door", "patients", "patients/list", "", ".."])
def test_a_closing_outlasts_every_kind_of_version_until_the_door_is_opened(site, closed):
    site.start().publish()
    run("chmod", "o-rwx", site.door if closed == "the door" else site.top / closed)
    site.publish(names=["about"])
    if closed != "the door":
        site.peer.wait_for_log(CLOSED)  # the log and the events are written apart
    assert site.peer.log().count(f'"{site.door}" {CLOSED}') == (closed != "the door")
    for private in (False, True, True, False):
        site.publish(private)
        assert not site.can_read("patients/list")
        assert site.can_read("patients/list", groups=[PEER])
    site.door.chmod(0o755)
    site.publish()
    assert site.can_read("patients/list")


def test_what_is_closed_in_a_private_version_stays_closed_in_a_public_one(site):
    site.start().publish(private=True)
    (site.top / "patients").chmod(0o700)
    site.publish()
    assert not readers(site.top)


@pytest.mark.parametrize("made_anew", [False, True])
def test_a_closed_folder_stays_closed_after_a_withdrawal(site, made_anew):
    site.start().publish()
    site.peer.stop()
    (site.top / "patients").chmod(0o750)
    site.withdraw()
    site.start().peer.wait_for("withdrawn")
    if made_anew:
        (site.top / "patients").mkdir(parents=True)
        run("chown", "-R", PEER, site.top)
    site.publish()
    assert not site.can_read("patients/list")


@pytest.mark.parametrize("fate", ["another is removed", "it is written", "the state is lost"])
def test_a_closed_file_stays_closed_in_a_repair(site, fate):
    site.start().publish()
    site.peer.stop()
    (site.top / ("about" if fate == "it is written" else "patients/list")).chmod(0o440)
    if fate == "it is written":
        (site.top / "about").write_text("mine")
    else:
        (site.top / "about").unlink()
    site.lose_state() if fate == "the state is lost" else site.start()
    wait_for_repair(site)
    assert not site.can_read("about")
    assert not site.can_read("patients/list")


@pytest.mark.parametrize("change", ["update", "repair", "withdrawal"])
@pytest.mark.parametrize("closing", ["chmod o-r", f"setfacl -m user:{ALICE}:-"])
def test_a_closed_bundle_of_one_file_stays_closed(site, closing, change):
    site.source.publish(write_random(site.files, 1000))
    site.start().peer.wait_for("complete")
    site.peer.stop()
    assert site.can_read("", user=ALICE)
    run(*closing.split(), site.top)
    if change == "repair":
        site.top.write_text("mine")
    if change == "withdrawal":
        site.withdraw()
    site.start().peer.wait_for("withdrawn" if change == "withdrawal" else "complete")
    if change != "repair":
        site.peer.wait_for("complete", version=site.source.publish(write_random(site.files, 1000, 2))["version"])
    assert site.top.read_bytes() == site.files.read_bytes()
    assert not site.can_read("", user=ALICE)
    assert site.can_read("", user=BOB, groups=[PEER])


@pytest.mark.parametrize("fate", ["saved over", "removed"])
def test_a_closed_file_that_has_gone_before_the_peer_could_see_it_closes_nothing(site, fate):
    """A limit: nothing is left that shows the closing."""
    site.start().publish()
    site.peer.stop()
    (site.top / "about").chmod(0o400)
    (site.top / "about").unlink()
    if fate == "saved over":
        os.chown(write_random(site.top / "about", 10), PEER, PEER)
    wait_for_repair(site.start())
    assert site.can_read("about")


@pytest.mark.parametrize("fate", ["saved over", "removed", "removed with its folder", "removed with the state"])
def test_a_closed_door_outlasts_the_files(site, fate):
    site.start().publish()
    site.peer.stop()
    run("setfacl", "-m", f"user:{ALICE}:-", site.door)
    if fate == "saved over":
        os.chown(saved := write_random(site.folder / "saved", 10), PEER, PEER)
        saved.replace(site.top / "about")
    elif fate == "removed":
        (site.top / "about").unlink()
    else:
        shutil.rmtree(site.top.resolve())
    site.lose_state() if fate == "removed with the state" else site.start()
    wait_for_repair(site)
    assert not site.can_read("about", user=ALICE)
    assert site.can_read("about", user=BOB)


def test_a_user_whom_an_access_list_shuts_out_stays_out(site):
    site.start().publish()
    run("setfacl", "-m", f"user:{ALICE}:-", site.top / "patients/list")
    for private in (False, True, False):
        site.publish(private)
        assert not site.can_read("patients/list", user=ALICE, groups=[PEER])
        assert site.can_read("patients/list", user=BOB, groups=[PEER] * private)


def test_a_reader_who_was_taken_off_the_output_folders_list_for_one_file_stays_off(site):
    run("setfacl", "-d", "-m", f"user:{ALICE}:rx,user:{BOB}:rx", site.peer.out)
    site.start(umask=0o027).publish()
    run("setfacl", "-x", f"user:{ALICE}", site.top / "about")
    site.publish(names=["patients/list"])
    for private in (True, False):
        site.publish(private)
    assert not site.can_read("about", user=ALICE)
    assert site.can_read("about", user=BOB)


def test_a_later_change_to_the_output_folder_opens_nothing_that_is_closed(site):
    site.start(umask=0o027).publish()
    (site.top / "patients").chmod(0o700)
    os.chown(site.peer.out, PEER, GUESTS)
    site.peer.out.chmod(0o2755)
    run("setfacl", "-d", "-m", f"user:{ALICE}:rx", site.peer.out)
    site.publish()
    assert not site.can_read("patients/list", user=ALICE, groups=[GUESTS])


@pytest.mark.parametrize("is_member", [False, True])
def test_a_bundle_that_is_closed_to_all_but_one_group_keeps_that_group(site, is_member):
    site.start(groups=[MEDICS] * is_member).publish()
    run("chgrp", MEDICS, f"{site.top}/")
    site.top.chmod(0o750)
    before = readers(site.top)
    site.publish()
    assert readers(site.top) == before != set()


@pytest.mark.parametrize("part", ["", "patients"])
def test_a_private_bundle_follows_its_files_to_another_group_only_if_all_have_gone(site, part):
    site.start(groups=[MEDICS]).publish(private=True)
    run("chgrp", "-R", MEDICS, f"{site.top / part}/")
    site.publish(private=True)
    assert not site.can_read("patients/list", groups=[PEER])
    assert site.can_read("about", groups=[MEDICS]) == (part == "")


@pytest.mark.parametrize("what", ["about", "mine", "folder/mine"])
def test_what_a_program_has_saved_closes_nothing(site, what):
    site.start().publish()
    saved = write_random(site.folder / "saved" / what, 100)
    run("chown", "-R", PEER, site.folder / "saved")
    run("chmod", "-R", "go-rwx", site.folder / "saved")
    moved = saved.parent if "/" in what else saved
    moved.rename(site.top / moved.name)
    wait_for_repair(site)
    site.publish()
    assert site.access("about")[0] == 0o444
    assert site.can_read("about")


def test_a_folder_that_was_opened_again_stays_open_when_the_state_is_lost(site):
    site.start().publish()
    (site.top / "patients").chmod(0o750)
    site.peer.stop()
    (site.top / "patients").chmod(0o755)
    site.lose_state().peer.wait_for("complete")
    site.publish()
    assert site.can_read("patients/list")


def test_what_is_closed_while_an_update_is_fetched_is_closed_in_that_too(site):
    site.start().publish()
    site.peer.stop()
    shutil.copytree(site.folder / "v1", site.files)
    site.source.publish(write_random(site.files / "tiles", 2_000_000).parent)
    with HeldLink(site.source, 500_000) as link:
        run("rm", "-f", site.peer.state / "contacts")
        site.start(peers=[link])
        [staged] = wait_until(lambda: list(site.peer.out.glob(".kestrel/maps@*/about")))
        site.top.chmod(0o700)
        assert not site.can_read(staged)
        link.release()
        site.peer.wait_for("complete", version=2)
    assert not site.can_read("about")


def test_so_is_what_is_closed_once_the_new_tree_has_been_placed(site, barrier):
    site.start(under=barrier.under()).publish()
    with barrier.after("rename", site.door / "2-*/maps") as placed:
        site.publish(wait=False)
        placed.wait()
        (site.top / "patients").chmod(0o750)
    site.peer.wait_for("complete", version=2)
    assert not site.can_read("patients/list")


@pytest.mark.parametrize("closed", ["the door", "patients"])
def test_a_closing_comes_along_to_a_new_output_folder(site, closed):
    site.start().publish()
    site.peer.stop()
    (site.door if closed == "the door" else site.top / closed).chmod(0o750)
    site.peer.out = site.peer.folder / "new"
    site.start().peer.wait_for("complete")
    assert not site.can_read("patients/list")


def test_each_bundle_has_a_door_of_its_own(site):
    site.start().publish()
    site.source.publish(site.folder / "v1", "maps.new")
    site.peer.wait_for("complete", name="maps.new")
    site.top.chmod(0o700)
    site.publish()
    assert not site.can_read("about")
    assert site.can_read(site.peer.out / "maps.new/about")


@pytest.mark.parametrize("killed", [False, True])
@pytest.mark.parametrize("closing", ["chmod go-rwx", f"setfacl -m user:{ALICE}:-"])
def test_what_was_closed_on_a_full_disk_stays_closed_after_a_withdrawal(site, closing, killed):
    write_random(site.files / "about", 0)  # so that its removal makes no room
    site.source.publish(site.files)
    with SmallDisk(site.folder / "disk") as disk:
        site.peer.state, site.peer.out = site.folder / "disk/state", site.folder / "disk/out"
        site.start(under=disk.enter).peer.wait_for("complete")
        site.peer.stop()
        disk.fill()
        run(*closing.split(), disk.folder / "out/maps/about")
        site.withdraw()
        site.start(under=disk.enter)
        wait_until(lambda: not (disk.folder / "out/maps").exists(), "the removal")
        if killed:
            site.peer.kill()
        disk.free()
        if killed:
            site.start(under=disk.enter)
        site.peer.wait_for("withdrawn")
        site.source.publish(site.files)
        site.peer.wait_for("complete", version=3)
        site.peer.stop()
        as_alice = ["setpriv", f"--reuid={ALICE}", f"--regid={ALICE}", "--clear-groups"]
        run(*disk.enter, *as_alice, "sh", "-c", '[ -L "$0" ] && ! cat "$0/about"', site.top)


@pytest.mark.parametrize("change", ["withdrawal", "new out", "new out, and the peer has left the group"])
def test_the_chosen_group_of_a_private_bundle_lasts(site, change):
    site.start(groups=[MEDICS]).publish(private=True)
    run("chgrp", "-R", str(MEDICS), site.door)
    if change == "withdrawal":
        site.withdraw()
        wait_until(lambda: site.peer.events("withdrawn") and not os.listdir(site.door), "the withdrawal")
    else:
        site.peer.stop()
        site.peer.out = site.peer.out.with_name("new")
        site.start(groups=[] if "left" in change else [MEDICS]).peer.wait_for("complete")
    site.publish(private=True)
    assert not site.can_read("about", groups=[PEER])
    assert site.can_read("about", groups=[MEDICS]) == ("left" not in change)


@pytest.mark.parametrize("closed", ["patients/list", ".."])
def test_a_closing_outlasts_the_loss_of_both_the_link_and_the_state_folder(site, closed):
    site.start().publish()
    site.peer.stop()
    run("chmod", "o-rwx", site.top / closed)
    site.top.unlink()
    run("find", site.peer.state, "-mindepth", "1", "-delete")
    site.start().publish()
    assert not site.can_read("patients/list")


@pytest.mark.parametrize("closed", ["..", "../.."])
def test_a_folder_that_is_closed_to_the_peer_too_stays_closed_in_a_new_output_folder(site, closed):
    site.start().publish()
    site.peer.stop()
    run("chown", "root:root", site.top / closed)
    run("chmod", "700", site.top / closed)
    site.peer.out = site.peer.out.with_name("new")
    site.start().publish()
    assert not readers(site.top)
