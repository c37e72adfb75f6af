"""A file that its owner has closed stays closed, whatever then becomes of it or of the link. These tests need root."""

import os
import shutil
import signal
import subprocess
from contextlib import suppress

import pytest
from harness import wait_until, write_random
from mounted import mounted, run
from test_door import wait_for_repair
from users import ALICE, BOB, PEER, site  # noqa: F401

# ruff: noqa: F811


def notes(site):
    with suppress(FileNotFoundError):
        return [note for note in site.peer.out.glob(".kestrel/*.closed") if os.listxattr(note)]
    return []


def between_two_looks(site, script):
    site.peer.process.send_signal(signal.SIGSTOP)
    os.waitpid(site.peer.process.pid, os.WUNTRACED)
    run("sh", "-ec", f"cd {site.top}; {script}")
    site.peer.process.send_signal(signal.SIGCONT)


def close_under_watch(site):
    site.start().publish()
    run("setfacl", "-m", f"user:{ALICE}:-", site.top / "about")
    wait_until(lambda: notes(site), "the peer to see the closing")
    site.peer.stop()


@pytest.mark.parametrize("edit", ["echo note >>about", "sed -i 1d about"])
def test_a_closed_file_that_is_edited_stays_closed_in_the_repair(site, edit):
    site.start().publish()
    site.peer.stop()
    run("sh", "-ec", f"cd {site.top}; chmod 600 about; {edit}")
    wait_for_repair(site.start())
    assert not site.can_read("about")


@pytest.mark.parametrize("fate", ["saved over", "removed", "removed with its home"])
def test_a_closing_that_the_peer_has_seen_outlasts_the_file(site, fate):
    close_under_watch(site)
    shutil.rmtree(site.top.resolve().parent) if "home" in fate else (site.top / "about").unlink()
    if fate == "saved over":
        os.chown(write_random(site.top / "about", 10), PEER, PEER)
    wait_for_repair(site.start())
    assert not site.can_read("about", user=ALICE)
    assert site.can_read("about", user=BOB)


@pytest.mark.parametrize("date", ["an even second", "that of the closed file"])
def test_also_if_a_file_from_an_archive_takes_its_place(site, date):
    close_under_watch(site)
    date_ns = (site.top / "about").stat().st_mtime_ns if "closed" in date else 1_700_000_000 * 10**9
    (site.top / "about").unlink()
    os.chown(write_random(site.top / "about", 10), PEER, PEER)
    os.utime(site.top / "about", ns=(date_ns, date_ns))
    wait_for_repair(site.start())
    assert not site.can_read("about", user=ALICE)


def test_also_if_it_was_edited_before_the_peer_looked(site):
    site.start().publish()
    site.source.stop()
    between_two_looks(site, f"setfacl -m user:{ALICE}:- about; echo note >>about")
    wait_until(lambda: notes(site), "the peer to see the closing")
    (site.top / "about").unlink()
    site.source.start(peers=[site.peer.wait_for("listening")["address"]])
    wait_for_repair(site)
    assert not site.can_read("about", user=ALICE)


def test_the_peer_sees_that_of_a_file_which_is_written_without_a_pause_too(site):
    site.start().publish(names=["about", *(f"tiles/{number}" for number in range(300))])
    site.peer.process.send_signal(signal.SIGSTOP)
    run("setfacl", "-m", f"user:{ALICE}:-", site.top / "about")
    with subprocess.Popen(["sh", "-c", "while sleep 0.002; do echo; done >>about"], cwd=site.top) as writer:
        try:
            site.peer.process.send_signal(signal.SIGCONT)
            wait_until(lambda: notes(site), "the peer to see the closing")
        finally:
            writer.kill()


def test_a_closed_file_that_an_overlay_has_copied_is_not_taken_for_a_saved_one(site):
    site.start().publish()
    site.peer.stop()
    os.link((site.top / "about").resolve(), site.peer.out / "second name")
    lower = site.peer.out.rename(site.peer.out.with_name("lower"))
    with mounted("overlay", site.peer.out, lower):
        os.chown(site.peer.out, PEER, PEER)
        site.start().peer.wait_for("complete")
        between_two_looks(site, "chmod 600 about; echo note >>about")
        wait_for_repair(site)
        assert not site.can_read("about")
        site.peer.stop()


def test_one_that_is_taken_back_closes_nothing(site):
    close_under_watch(site)
    run("setfacl", "-b", site.top / "about")
    (site.top / "patients/list").touch()
    site.start().publish()
    assert site.can_read("about", user=ALICE)


@pytest.mark.parametrize("change", ["update", "withdrawal", "repair"])
def test_a_closed_file_stays_closed_though_the_link_has_been_renamed(site, change):
    site.start().publish()
    site.peer.stop()
    (site.top / "about").chmod(0o400)
    site.top.rename(site.peer.out / "maps.old")
    if change == "withdrawal":
        site.withdraw()
    if change == "repair":
        os.chown(write_random(site.top, 10), PEER, PEER)
        site.start().peer.wait_for("complete")
    else:
        site.publish(wait=False)
        stick, as_peer = site.folder / "stick", ["setpriv", f"--reuid={PEER}", f"--regid={PEER}", "--clear-groups"]
        run(site.program, "export", stick, *site.source.places[:6])
        run("chmod", "-R", "a+rX", stick)
        run(*as_peer, site.program, "import", stick, *site.peer.places)
    assert not site.can_read("about")


def test_a_save_that_gets_the_same_inode_again_closes_nothing(site):
    with mounted("ext4", site.peer.out):
        os.chown(site.peer.out, PEER, PEER)
        site.start().publish()
        site.peer.process.send_signal(signal.SIGSTOP)
        os.waitpid(site.peer.process.pid, os.WUNTRACED)
        inode = (about := site.top / "about").stat().st_ino
        about.unlink()
        drafts = [write_random(site.top / f"draft{number}", 10) for number in range(30)]
        [draft] = [path for path in drafts if path.stat().st_ino == inode]
        os.chown(draft, PEER, PEER)
        draft.chmod(0o600)
        draft.rename(about)
        site.peer.process.send_signal(signal.SIGCONT)
        wait_for_repair(site)
        assert site.can_read("about")
        site.peer.stop()


def test_nor_does_one_with_the_whole_seconds_of_an_archive(site):
    site.start().publish()
    draft = write_random(site.top / "draft", 10)
    os.chown(draft, PEER, PEER)
    os.utime(draft, (1_700_000_000, 1_700_000_000))
    draft.chmod(0o600)
    draft.rename(site.top / "about")
    wait_for_repair(site)
    assert site.can_read("about")


def test_nor_does_one_that_keeps_the_date(site):
    site.start().publish()
    between_two_looks(site, f"umask 077; echo mine >draft; chown {PEER} draft; touch -r about draft; mv draft about")
    wait_for_repair(site)
    assert site.can_read("about")


def test_a_closed_file_that_is_edited_beside_a_new_name_is_not_taken_for_a_saved_one(site):
    site.start().publish()
    between_two_looks(site, "chmod 600 about; touch journal; echo row >>about; rm journal")
    wait_for_repair(site)
    assert not site.can_read("about")


def test_nor_is_a_closing_that_comes_after_a_save_taken_for_part_of_it(site):
    site.start().publish()
    site.source.stop()
    run("sed", "-i", "1s/^/x/", site.top / "about")
    # Each of these is noted in a later look than the last.
    for mode in (0o600, 0o444):
        (site.top / "patients/list").chmod(mode)
        wait_until(lambda mode=mode: bool(list(site.peer.out.glob(".kestrel/*.closers"))) == (mode == 0o600))
    (site.top / "about").chmod(0o600)
    site.source.start(peers=[site.peer.wait_for("listening")["address"]])
    wait_for_repair(site)
    assert not site.can_read("about")


@pytest.mark.parametrize("save", ["sed -i 1s/^/x/ about", f"echo mine >draft; chown {PEER} draft; mv draft about"])
def test_also_if_the_peer_has_not_looked_between_the_two(site, save):
    site.start().publish()
    between_two_looks(site, f"{save}; sleep 0.02; chmod 600 about")  # a tick of the clock that dates files
    wait_for_repair(site)
    assert not site.can_read("about")
