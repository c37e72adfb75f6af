"""The peer answers for the files that it has left in other folders and on other drives, and does not depend on them."""

import os
import re
import shutil
import signal
import subprocess
from contextlib import contextmanager

import pytest
from cards import like_the_service, name_of, pass_a_restart
from harness import expect, kestrel, known_bug, snapshot, wait_until, write_random
from mounted import mounted, run
from operating import enrol, publish, run_on
from trees import files_under
from work import withdraw


@contextmanager
def plugged_in(drive, point):
    point.mkdir(parents=True, exist_ok=True)
    run("mount", "--bind", drive, point)
    try:
        yield
    finally:
        run("umount", "--lazy", point)


def let_it_delete(laptop, kind):
    return pass_a_restart(laptop) if kind == "exfat" else None


def wait_for_absent_drive(laptop):
    """Returns the note that gives it up."""
    wait_until(lambda: laptop.events("withdrawn") or "former output folder" in laptop.log(), "the withdrawal")
    assert not laptop.events("withdrawn")
    return re.search('gone for good, remove "(.*former-drives.*)"', laptop.log())[1]


@pytest.mark.parametrize("running", [False, True])
@pytest.mark.parametrize("kind", ["ext4", "exfat"])
def test_a_withdrawal_waits_for_a_drive_that_was_swapped(fleet, tmp_path, kind, running):
    source, laptop = fleet.source(write_random(tmp_path / "v1/records", 1000).parent), like_the_service(fleet.machine())
    first, second = tmp_path / "first", tmp_path / "second"
    with mounted(kind, first), mounted(kind, second):
        with plugged_in(first, laptop.out):
            laptop.start(peers=[source]).wait_for("complete")
            if not running:
                laptop.stop()
        with plugged_in(second, laptop.out):
            if not running:
                laptop.start(peers=[source])
            wait_until(lambda: has_records(second / "_versions") and name_of(laptop).exists(), "the second copy")
            withdraw(source)
            let_it_delete(laptop, kind)
            wait_for_absent_drive(laptop)
            laptop.stop()
        with plugged_in(first, laptop.out):
            laptop.start(peers=[source])
            wait_until(lambda: laptop.events("withdrawn") or "Delete them" in laptop.log(), "the withdrawal")
            assert bool(laptop.events("withdrawn")) != any(path.name == "records" for path in files_under(first))
            run("rm", "-rf", first / "maps", first / "_versions")
            laptop.wait_for("withdrawn")
            laptop.stop()
        with plugged_in(second, laptop.out):
            laptop.start(peers=[source]).wait_for("withdrawn")
            laptop.stop()


def has_records(drive):
    return any(path.name == "records" for path in files_under(drive))


def wait_for_the_outcome(laptop):
    wait_until(lambda: laptop.events("withdrawn") or "Delete them" in laptop.log(), "the withdrawal")
    laptop.stop()


def forget_the_drive(laptop):
    """Earlier releases kept neither its number nor any notes."""
    (laptop.state / "drive").unlink()
    shutil.rmtree(laptop.state / "former-drives")


@pytest.mark.parametrize("meanwhile", ["nothing", "an update", "the upgrade"])
@pytest.mark.parametrize("kind", ["ext4", "exfat"])
def test_and_clears_it_when_it_is_back(fleet, tmp_path, kind, meanwhile):
    source, laptop = fleet.source(write_random(tmp_path / "v1/records", 1000).parent), like_the_service(fleet.machine())
    first, second = tmp_path / "first", tmp_path / "second"
    with mounted(kind, first), mounted(kind, second):
        with plugged_in(first, laptop.out):
            laptop.start(peers=[source]).wait_for("complete")
            laptop.stop()
        if meanwhile == "the upgrade":
            forget_the_drive(laptop)
        with plugged_in(second, laptop.out):
            laptop.start(peers=[source]).wait_for("complete")
            if meanwhile == "an update":
                source.publish(write_random(tmp_path / "v2/records", 1000, 2).parent)
                laptop.wait_for("complete", version=2)
                let_it_delete(laptop, kind)
            withdraw(source)
            let_it_delete(laptop, kind)
            wait_for_absent_drive(laptop)
            laptop.stop()
        with plugged_in(first, laptop.out):
            let_it_delete(laptop.start(peers=[source]), kind)
            wait_for_the_outcome(laptop)
        assert laptop.events("withdrawn")
        assert not has_records(first)
    assert not list((laptop.state / "former-drives").rglob("pages")), "which have the files' names"


def test_a_drive_that_leaves_again_with_a_file_is_still_waited_for(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "v1/records", 1000).parent), fleet.machine()
    first, second = tmp_path / "first", tmp_path / "second"
    with mounted("ext4", first), mounted("ext4", second):
        with plugged_in(first, laptop.out):
            laptop.start(peers=[source]).wait_for("complete")
            laptop.stop()
        write_random(first / "maps/records", 1000, 2)
        withdraw(source)
        for _ in range(2):
            with plugged_in(second, laptop.out):
                wait_for_absent_drive(laptop.start(peers=[source]))
                laptop.stop()
            with plugged_in(first, laptop.out):
                wait_for_the_outcome(laptop.start(peers=[source]))
            assert has_records(first)
            assert not laptop.events("withdrawn")


@pytest.mark.parametrize("kind", ["ext4", "exfat"])
def test_a_drive_that_stays_through_the_upgrade_holds_nothing_up(fleet, tmp_path, kind):
    source, laptop = fleet.source(write_random(tmp_path / "records", 1000)), like_the_service(fleet.machine())
    with mounted(kind, laptop.out):
        laptop.start(peers=[source]).wait_for("complete")
        laptop.stop()
        forget_the_drive(laptop)
        withdraw(source)
        let_it_delete(laptop.start(peers=[source]), kind)
        laptop.wait_for("withdrawn")
        laptop.stop()


def test_a_withdrawal_waits_for_a_drive_that_was_swapped_at_the_upgrade(fleet, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "records", 1000)), fleet.machine()
    with mounted("ext4", peer.out) as beneath:
        peer.start(peers=[source]).wait_for("complete")
        peer.stop()
    beneath.rename(tmp_path / "drawer")
    (peer.state / "drive").unlink()  # which has the number
    withdraw(source)
    with mounted("ext4", peer.out):
        peer.start(peers=[source])
        wait_until(lambda: peer.events("withdrawn") or "is not mounted" in peer.log(), "the withdrawal")
        peer.stop()
        assert not peer.events("withdrawn")


def import_into(out, laptop, source, stick):
    run_on(source, "export", stick)
    run_on(laptop, "import", stick, "--out", out)


def test_a_peer_still_waits_for_its_linked_drive_after_an_import_by_the_real_path(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "records", 1000)), fleet.machine()
    drive, point = tmp_path / "drive", tmp_path / "point"
    with mounted("ext4", drive):
        (drive / "out").mkdir()
        laptop.out.symlink_to(point / "out")
        with plugged_in(drive, point):
            laptop.start(peers=[source]).wait_for("complete")
            laptop.stop()
            source.publish(write_random(tmp_path / "records", 1000, 2))
            import_into(point / "out", laptop, source, tmp_path / "stick")
        laptop.start(peers=[source])
        with plugged_in(drive, point):
            laptop.wait_for("complete", version=2)
            laptop.stop()


def test_a_withdrawal_waits_for_a_second_drive_that_import_has_used(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "tools", 1000), name="tools"), fleet.machine()
    second, point = tmp_path / "second", tmp_path / "point"
    with mounted("ext4", laptop.out), mounted("ext4", second):
        laptop.start(peers=[source]).wait_for("complete")
        laptop.stop()
        source.publish(write_random(tmp_path / "records", 1000, 2))
        with plugged_in(second, point):
            import_into(point / "out", laptop, source, tmp_path / "stick")
        withdraw(source)
        laptop.start(peers=[source])
        wait_until(lambda: laptop.events("withdrawn") or "gone for good" in laptop.log(), "the withdrawal")
        laptop.stop()
    assert not laptop.events("withdrawn")


def test_or_one_that_another_has_covered(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "records", 1000)), fleet.machine()
    laptop.out = tmp_path / "drive/out"
    with mounted("ext4", laptop.out.parent), mounted("ext4", tmp_path / "second"):
        laptop.start(peers=[source]).wait_for("complete")
        laptop.stop()
        withdraw(source)
        with plugged_in(tmp_path / "second", laptop.out):
            wait_for_absent_drive(laptop.start(peers=[source]))
            laptop.stop()


def test_or_one_that_only_an_import_has_used(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "records", 1000)), fleet.machine()
    first, second, stick = tmp_path / "first", tmp_path / "second", tmp_path / "stick"
    kestrel("export", stick, *source.places[:6])
    with mounted("ext4", first), mounted("ext4", second):
        with plugged_in(first, laptop.out):
            laptop.start(peers=[source]).wait_for("complete")
            laptop.stop()
        with plugged_in(second, laptop.out):
            kestrel("import", stick, *laptop.places)
        withdraw(source)
        with plugged_in(first, laptop.out):
            wait_for_absent_drive(laptop.start(peers=[source]))
            laptop.stop()


def test_but_not_that_of_a_bundle_which_came_later(fleet, tmp_path):
    source, laptop = fleet.machine(), fleet.machine()
    source.publish(write_random(tmp_path / "tools", 1000), "tools")
    with mounted("ext4", laptop.out) as beneath:
        laptop.start(peers=[source.start()]).wait_for("complete")
        laptop.stop()
    beneath.rename(tmp_path / "drawer")
    with mounted("ext4", laptop.out):
        source.publish(write_random(tmp_path / "records", 1000, 2))
        laptop.start(peers=[source]).wait_for("complete", name="maps")
        withdraw(source)
        laptop.wait_for("withdrawn")
        laptop.stop()


@pytest.mark.parametrize("remedy", ["mount", "give up"])
def test_it_waits_for_a_drive_that_an_earlier_release_has_left(fleet, tmp_path, remedy):
    source, laptop = fleet.source(write_random(tmp_path / "records", 1000)), fleet.machine()
    drive, point = tmp_path / "drive", tmp_path / "stick"
    with mounted("tmpfs", drive):
        with plugged_in(drive, point):
            for laptop.out in (point / "out", tmp_path / "new"):
                laptop.start(peers=[source]).wait_for("complete")
                laptop.stop()
        shutil.rmtree(laptop.state / "former-drives")  # which those did not keep
        withdraw(source)
        note = wait_for_absent_drive(laptop.start(peers=[source]))
        if remedy == "mount":
            with plugged_in(drive, point):
                laptop.wait_for("withdrawn")
            assert not files_under(drive / "out/_versions")
        else:
            shutil.rmtree(note)
        laptop.stop()
        laptop.start().wait_for("withdrawn")


@pytest.mark.parametrize("kind", ["exfat", "ntfs"])
def test_a_former_folder_that_is_deleted_whole_looks_like_a_blank_twin_until_its_note_is_removed(fleet, tmp_path, kind):
    source, laptop = fleet.source(write_random(tmp_path / "records", 1000)), fleet.machine()
    with mounted(kind, tmp_path / "stick"):
        for laptop.out in (tmp_path / "stick/out", tmp_path / "new"):
            laptop.start(peers=[source]).wait_for("complete")
            laptop.stop()
        shutil.rmtree(tmp_path / "stick/out")
        withdraw(source)
        laptop.start(peers=[source]).wait_for_log("is not mounted")
        laptop.stop()
        assert not laptop.events("withdrawn")
        shutil.rmtree(re.search(r'gone for good, remove "([^"]+)"', laptop.log())[1])
        laptop.start(peers=[source]).wait_for("withdrawn")


@pytest.mark.parametrize("damage", ["edited", "deleted"])
def test_a_former_folder_is_cleared_though_nothing_sound_was_left_to_copy(fleet, tmp_path, damage):
    write_random(tmp_path / "v1/form", 1000, 2)
    source, laptop = fleet.source(write_random(tmp_path / "v1/records", 1000).parent), fleet.machine()
    laptop.start(peers=[source]).wait_for("complete")
    source.stop()
    former, laptop.out = laptop.out, tmp_path / "new"
    write_random(former / "maps/form", 1000, 3) if damage == "edited" else (former / "maps/form").unlink()
    wait_until(lambda: laptop.status()[0]["decoded_bytes"] == 0, "the damage to be on record")
    laptop.stop()
    laptop.start(peers=[source.start()]).wait_for("complete")
    withdraw(source)
    wait_for_the_outcome(laptop)
    assert not (former / "maps").exists()
    assert bool(laptop.events("withdrawn")) == (not files_under(former / "_versions"))


@contextmanager
def share_at(point):
    """Gives a function that makes it hang, which returns one that ends that."""
    run("mkdir", point, point.with_name("server"))
    with subprocess.Popen(
        ["bindfs", "-f", "-o", "attr_timeout=0,direct_io", point.with_name("server"), point]
    ) as server:

        def hang():
            server.send_signal(signal.SIGSTOP)
            os.waitpid(server.pid, os.WUNTRACED)
            return lambda: server.send_signal(signal.SIGCONT)

        try:
            wait_until(point.is_mount)
            yield hang
        finally:
            server.send_signal(signal.SIGCONT)
            run("umount", "--lazy", point)
            server.kill()


def test_a_former_share_that_hangs_does_not_hold_up_the_new_folder(fleet, tmp_path):
    tree, share = write_random(tmp_path / "tree/roads", 1000).parent, tmp_path / "share"
    source, laptop = fleet.source(tree), fleet.machine()
    with share_at(share) as hang:
        laptop.out = share / "out"
        laptop.start(peers=[source]).wait_for("complete")
        laptop.stop()
        hang()
        laptop.out = tmp_path / "new"
        laptop.start(peers=[source]).wait_for("complete")
    assert snapshot(laptop.out / "maps") == snapshot(tree)


def move_off(share, fleet):
    """Returns a source, and a stopped laptop that has its bundle on the share, and has been given another folder."""
    source, laptop = fleet.source(write_random(share.with_name("tree") / "roads", 1000).parent), fleet.machine()
    laptop.out = share / "out"
    laptop.start(peers=[source]).wait_for("complete")
    laptop.stop()
    laptop.out = share.with_name("new")
    return source, laptop


@pytest.mark.parametrize("updated", [False, True])
def test_nor_does_one_that_begins_to_hang_in_the_copying(fleet, barrier, tmp_path, updated):
    with share_at(share := tmp_path / "share") as hang:
        source, laptop = move_off(share, fleet)
        if updated:
            source.publish(write_random(tmp_path / "tree/wells", 1000, seed=2).parent)
        with barrier.before("read", share / "*/roads") as copying:
            laptop.start(peers=[source], env=barrier.env())
            copying.wait()
            hang()
        laptop.wait_for("complete", version=2 if updated else 1)
    assert snapshot(laptop.out / "maps") == snapshot(tmp_path / "tree")


def test_a_laptop_that_is_cut_off_keeps_its_progress_and_copies_on_once_the_share_answers(fleet, barrier, tmp_path):
    with share_at(share := tmp_path / "share") as hang:
        source, laptop = move_off(share, fleet)
        source.stop()
        with barrier.before("read", share / "*/roads") as copying:
            laptop.start(env=barrier.env())
            copying.wait()
            resume = hang()
        laptop.wait_for_log("does not answer")
        assert laptop.status()[0]["saved_bytes"] == 1000
        resume()
        laptop.wait_for("complete")
    assert snapshot(laptop.out / "maps") == snapshot(tmp_path / "tree")


def hang_in_a_withdrawal(fleet, barrier, share, hang, *call):
    """Returns a laptop whose former folder hangs from that call on, and what ends that. A new version follows."""
    source, laptop = move_off(share, fleet)
    laptop.start(peers=[source], env=barrier.env()).wait_for("complete")
    with barrier.before(*call) as clearing:
        withdraw(source)
        clearing.wait()
        resume = hang()
    source.publish(write_random(share.with_name("anew") / "wells", 1000, seed=2).parent)
    return laptop, resume


def test_a_former_share_that_begins_to_hang_in_a_withdrawal_does_not_hold_up_the_next_version(fleet, barrier, tmp_path):
    with share_at(share := tmp_path / "share") as hang:
        laptop, resume = hang_in_a_withdrawal(fleet, barrier, share, hang, "list", share / "out/_versions/maps")
        laptop.wait_for("complete", version=3)
        assert not laptop.events("withdrawn"), "its files are still there"
        resume()
        pass_a_restart(laptop, share / "out")
        wait_until(lambda: not files_under(share / "out/_versions"), "the withdrawn files to go")


@known_bug("a call to a file that is already open on a former share has no time limit, except in the copying")
def test_nor_does_one_that_begins_to_hang_while_a_withdrawn_file_is_open(fleet, barrier, tmp_path):
    with share_at(share := tmp_path / "share") as hang:
        laptop, _ = hang_in_a_withdrawal(fleet, barrier, share, hang, "read", share / "*/roads*")
        wait_until(lambda: laptop.events("complete")[1:] or "does not return" in laptop.log(), "version 3 or a warning")
        expect(laptop.events("complete")[1:], "the next version waits for the share")


@pytest.mark.parametrize("moved", ["before it heard", "as it heard"])
def test_an_untrusted_version_is_hidden_in_a_former_folder_too(fleet, tmp_path, moved):
    office, laptop, thief = (enrol(fleet, name) for name in ("office", "laptop", "thief"))
    publish(office, 1)
    publish(thief, 2, name="tools")
    laptop.start(peers=[thief.start()]).wait_for("complete")
    laptop.stop()
    former, laptop.out = laptop.out, tmp_path / "elsewhere"
    if "before" in moved:
        laptop.start(peers=[thief]).wait_for("complete")
        laptop.stop()
    thief.kill()
    run_on(office.start(), "key", "replace", tmp_path / "new.key", "--recovery", fleet.key.with_name("recovery.key"))
    shutil.copy(office.fleet.file, laptop.fleet.file)
    laptop.start(peers=[office])
    wait_until(
        lambda: not any((out / "tools").exists() for out in (former, laptop.out)), "the thief's files to be hidden"
    )
    assert files_under(former / "_versions/tools")
