"""An output folder that has gone back to an earlier version never passes for the newest."""

import os
import shutil
import signal

import pytest
from cards import name_of
from harness import snapshot, wait_until, write_random
from mounted import mounted, run
from operating import publish, versions_on


@pytest.mark.parametrize("way", ["a backup", "another path", "a copy of the tree"])
def test_a_file_that_the_newest_version_removed_goes_again(fleet, tmp_path, way):
    tree, backup = write_random(tmp_path / "tree/roads", 100_001).parent, tmp_path / "backup"
    wrong = write_random(tree / "wrong", 100)
    source, peer = fleet.source(tree), fleet.machine()
    peer.start(peers=[source]).wait_for("complete")
    peer.stop()
    run("cp", "-a", peer.out, backup)
    wrong.unlink()
    source.publish(tree)
    peer.start(peers=[source]).wait_for("complete", version=2)
    peer.stop()

    shutil.rmtree(peer.out)
    if way == "a backup":
        backup.rename(peer.out)
    elif way == "another path":
        peer.out = backup
    else:
        shutil.copytree(backup / "maps", peer.out / "maps")
    assert "an earlier version" in peer.verify(code=1).stdout

    assert peer.start(peers=[source]).wait_for("complete")["version"] == 2
    assert snapshot(peer.out / "maps") == snapshot(tree)
    peer.verify()


@pytest.mark.parametrize("way", ["all of it", "the bundle", "with new dates", "under the peer"])
def test_so_it_does_on_a_drive_with_no_links(fleet, tmp_path, way):
    wrong = write_random(write_random(tmp_path / "tree/roads", 100_001).with_name("wrong"), 100)
    source, peer = fleet.source(wrong.parent), fleet.machine()
    peer.out, backup = tmp_path / "drive/out", tmp_path / "drive/backup"
    restored = peer.out if way == "all of it" else peer.out / "maps"
    with mounted("exfat", peer.out.parent):
        peer.start(peers=[source]).wait_for("complete")
        peer.stop()
        run(
            "cp",
            "-r" if way == "with new dates" else "-a",
            f"{restored if way == 'all of it' else name_of(peer)}/.",
            backup,
        )
        if way == "with new dates":
            run("touch", "-d", "tomorrow", *backup.iterdir())
        wrong.unlink()
        source.publish(wrong.parent)
        peer.start(peers=[source]).wait_for("complete", version=2)
        if way == "under the peer":
            peer.process.send_signal(signal.SIGSTOP)
            os.waitpid(peer.process.pid, os.WUNTRACED)
        else:
            peer.stop()
        (peer.out if way == "all of it" else name_of(peer).resolve()).rename(backup.with_name("newer"))
        backup.rename(restored)
        if way == "under the peer":
            peer.process.send_signal(signal.SIGCONT)
            wait_until(lambda: [event["version"] for event in peer.events("complete")].count(2) == 2, "the repair")
        else:
            peer.verify(code=1)
            peer.start(peers=[source]).wait_for("complete", version=2)
        assert [path.name for path in name_of(peer).iterdir()] == ["roads"]
        assert not (peer.out / "maps").exists()
        peer.stop()


@pytest.mark.parametrize("date", ["next minute", "yesterday"])
def test_but_a_removed_file_may_be_made_anew_or_put_back_beside_new_ones(fleet, tmp_path, date):
    cache = write_random(write_random(tmp_path / "tree/roads", 100_001).with_name("cache"), 100)
    source, peer = fleet.source(cache.parent), fleet.machine()
    with mounted("exfat", peer.out):
        peer.start(peers=[source]).wait_for("complete")
        cache.unlink()
        if date == "yesterday":
            write_random(cache.with_name("new"), 100)
        source.publish(cache.parent)
        peer.wait_for("complete", version=2)
        peer.stop()
        run("touch", "-d", date, made := write_random(name_of(peer) / "cache", 100))
        peer.verify()
        peer.start(peers=[source]).wait_for("complete", version=2)
        assert made.exists()
        peer.stop()


def test_a_laptop_that_lost_its_state_folder_keeps_its_version_on_such_a_drive(fleet):
    office, stale, laptop = map(fleet.machine, ("office", "stale", "laptop"))
    publish(office, 1)
    stale.start(peers=[office.start()]).wait_for("complete")
    stale.stop()
    publish(office, 2)
    with mounted("exfat", laptop.out):
        assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
        office.stop()
        shutil.rmtree(laptop.state)
        laptop.start(peers=[stale.start()])
        wait_until(lambda: versions_on(laptop) == {"maps": 2} or laptop.events("complete"))
        office.start(peers=[laptop])
        assert laptop.wait_for("complete")["version"] == 2
        laptop.stop()
