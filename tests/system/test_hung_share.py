"""A share that stops answering holds up only the bundles that lie on it."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
from harness import KESTREL, PATIENCE_S, snapshot, wait_until, write_random, write_tree
from small_disk import SmallDisk


@pytest.fixture
def share(tmp_path):
    return tmp_path / "share"


def with_share(share):
    shim = Path(KESTREL).with_name("libshare_shim.so")
    return {**os.environ, "LD_PRELOAD": str(shim), "SHIM_SHARE": str(share), "ASAN_OPTIONS": "verify_asan_link_order=0"}


def test_other_bundles_are_served_and_the_hung_one_is_named_and_the_peer_still_stops(fleet, tmp_path, share):
    source = fleet.source(write_tree(share / "maps"), env=with_share(share))
    share.with_suffix(".away").touch()
    peer = fleet.machine().start(peers=[source])
    wait_until(share.with_suffix(".waiting").exists)

    orders = write_random(tmp_path / "orders", 50_000)
    source.publish(orders, "orders")
    peer.wait_for("complete", name="orders")
    assert snapshot(peer.out / "orders") == snapshot(orders)
    source.wait_for_log(f'check the drive or share that holds "{share}/maps"')
    assert source.stop() == 0


@pytest.mark.parametrize("hangs_during", ["first", "maps"])
def test_the_check_of_a_hung_bundle_holds_up_no_other_hook(fleet, tmp_path, share, hangs_during):
    office, away, gate = fleet.machine(), share.with_suffix(".away"), tmp_path / "gate"
    hook = f"[ $KESTREL_NAME != {hangs_during} ] || until [ -e {gate} ]; do touch {gate}.reached; sleep 0.05; done"
    office.publish(write_random(tmp_path / "first", 1000), "first")
    office.start("--on-complete", hook, env=with_share(share)).wait_for("complete")
    try:
        office.publish(write_tree(share / "maps"))
        office.wait_for("complete", name="maps")
        wait_until(gate.with_suffix(".reached").exists)
        away.touch()
    finally:
        gate.touch()
    office.publish(write_random(tmp_path / "orders", 1000), "orders")
    office.wait_for("hook", name="orders", exit_code=0)
    assert "maps" not in [event["name"] for event in office.events("hook")]
    away.unlink()
    office.wait_for("hook", name="maps", exit_code=0)


def test_a_child_that_waits_for_a_hung_read_still_fetches_other_bundles(fleet, tmp_path, share):
    source = fleet.source(write_tree(share / "maps", size=20_000_000), "--up", "1mbit", env=with_share(share))
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("progress", where=lambda event: event["packets_innovative"] > 0)
    share.with_suffix(".away").touch()
    source.wait_for_log("maps is stuck")
    source.publish(write_random(tmp_path / "orders", 50_000), "orders")
    peer.wait_for("complete", name="orders")


def test_the_hung_bundle_carries_on_once_its_share_answers(fleet, share):
    source = fleet.source(write_tree(share / "maps"), env=with_share(share))
    share.with_suffix(".away").touch()
    peer = fleet.machine().start(peers=[source])
    source.wait_for_log("maps is stuck")
    wait_until(lambda: "does not return" in (source.status()[0]["problem"] or ""))
    assert not source.status()[0]["complete"]
    share.with_suffix(".away").unlink()
    wait_until(lambda: source.status()[0]["complete"] and not source.status()[0]["problem"])
    peer.wait_for("complete")
    assert snapshot(peer.out / "maps") == snapshot(share / "maps")


@pytest.mark.parametrize("at_start", [True, False])
def test_a_hung_seed_is_named_and_done_without(fleet, tmp_path, share, at_start):
    write_tree(share / "old", seed=5)
    if at_start:
        share.with_suffix(".away").touch()
    peer = fleet.machine().start("--seed-from", share / "old", env=with_share(share))
    share.with_suffix(".away").touch()
    fleet.source(write_tree(tmp_path / "maps"), peers=[peer])
    peer.wait_for("complete")
    assert snapshot(peer.out / "maps") == snapshot(tmp_path / "maps")
    assert f'"{share}/old" does not answer' in peer.log()
    assert peer.stop() == 0


def test_a_seed_that_hangs_while_it_gives_its_bytes_is_done_without(fleet, tmp_path, share):
    write_tree(share / "old", size=500_000)
    peer = fleet.machine().start("--seed-from", share / "old", env=with_share(share))
    share.with_suffix(".frail").touch()
    fleet.source(write_tree(tmp_path / "maps"), peers=[peer])
    peer.wait_for("complete")
    assert share.with_suffix(".waiting").exists()
    assert snapshot(peer.out / "maps") == snapshot(tmp_path / "maps")
    assert f'"{share}/old" does not answer' in peer.log()
    assert peer.stop() == 0


def test_a_matching_seed_that_hangs_while_it_is_checked_is_done_without(fleet, tmp_path, share):
    peer = fleet.machine().start("--seed-from", write_tree(share / "maps"), env=with_share(share))
    share.with_suffix(".frail").touch()
    fleet.source(write_tree(tmp_path / "maps"), peers=[peer])
    wait_until(share.with_suffix(".waiting").exists)
    assert peer.wait_for("complete")["path"] == str(peer.out / "maps")
    assert snapshot(peer.out / "maps") == snapshot(tmp_path / "maps")
    assert f'"{share}/maps" does not answer' in peer.log()
    for sign in (".frail", ".away"):  # the look that was left behind now goes on
        path = share.with_suffix(sign)
        path.rmdir() if path.is_dir() else path.unlink()
    peer.verify()
    assert peer.stop() == 0


def test_a_seed_that_hangs_while_its_names_are_compared_is_done_without(fleet, tmp_path, share):
    for top in (share, tmp_path):
        write_random(top / "maps/trap/atlas", 50_000)
    peer = fleet.machine().start("--seed-from", share / "maps", env=with_share(share))
    fleet.source(tmp_path / "maps", peers=[peer])
    assert peer.wait_for("complete")["path"] == str(peer.out / "maps")
    assert f'"{share}/maps" does not answer' in peer.log()


@pytest.fixture
def seeded(fleet, tmp_path, share):
    """A publisher that has stopped, and a peer whose seed has hung since it was complete."""
    source = fleet.source(write_tree(tmp_path / "maps"))
    peer = fleet.machine().start("--seed-from", write_tree(share / "maps"), peers=[source], env=with_share(share))
    peer.wait_for("complete", path=str(share / "maps"))
    source.stop()
    share.with_suffix(".away").touch()
    return source, peer


@pytest.mark.parametrize("restart", [False, True])
def test_a_seed_that_hangs_once_complete_does_not_keep_the_next_version_out(tmp_path, share, seeded, restart):
    source, peer = seeded
    if restart:
        peer.stop()
        peer.start("--seed-from", share / "maps", env=with_share(share))
    wait_until(share.with_suffix(".waiting").exists)
    source.publish(write_tree(tmp_path / "v2", seed=7))
    source.start(peers=[peer])
    peer.wait_for("complete", version=2)
    assert snapshot(peer.out / "maps") == snapshot(tmp_path / "v2")
    assert peer.stop() == 0


def test_a_seed_that_hangs_in_a_read_for_a_neighbour_is_fetched_and_served_again(fleet, tmp_path, share, seeded):
    source, peer = seeded
    child = fleet.machine().start(peers=[peer])
    peer.wait_for_log(f'"{share}/maps" does not answer')
    child.stop()
    wait_until(lambda: not peer.status()[0]["complete"])
    source.start(peers=[peer])
    peer.wait_for("complete", path=str(peer.out / "maps"))
    source.stop()
    child.start(peers=[peer]).wait_for("complete")
    assert snapshot(child.out / "maps") == snapshot(tmp_path / "maps")


def test_a_hung_seed_that_nobody_can_replace_is_served_again_once_it_answers(fleet, tmp_path, share, seeded):
    _, peer = seeded
    child = fleet.machine().start(peers=[peer])
    peer.wait_for_log(f'"{share}/maps" does not answer')
    share.with_suffix(".away").unlink()
    child.wait_for("complete")
    assert snapshot(child.out / "maps") == snapshot(tmp_path / "maps")
    wait_until(lambda: [event["path"] for event in peer.events("complete")][1:] == [str(share / "maps")])


@pytest.mark.parametrize("hangs_at_once", [True, False])
def test_a_seed_that_hangs_at_a_restart_is_served_again_once_it_answers(fleet, share, seeded, hangs_at_once):
    _, peer = seeded
    away, frail = share.with_suffix(".away"), share.with_suffix(".frail")
    peer.kill()
    if not hangs_at_once:
        away.rename(frail)
    peer.start("--seed-from", share / "maps", env=with_share(share))
    peer.wait_for("discarded")
    frail.unlink(missing_ok=True)
    away.rmdir() if away.is_dir() else away.unlink()
    peer.wait_for("complete", path=str(share / "maps"))
    fleet.machine().start(peers=[peer]).wait_for("complete")


def test_status_names_an_output_folder_that_does_not_answer(fleet, tmp_path, share):
    laptop = fleet.machine()
    laptop.out = share / "out"
    laptop.start(peers=[fleet.source(write_tree(tmp_path / "maps"))]).wait_for("complete")
    laptop.stop()
    share.with_suffix(".away").touch()
    command = [KESTREL, "status", "--state", laptop.state]
    shown = subprocess.run(
        command, env=with_share(share), capture_output=True, text=True, timeout=PATIENCE_S, check=True
    )
    assert f'"{laptop.out}" does not answer' in shown.stdout


def test_a_peer_starts_though_its_output_folder_does_not_answer(fleet, tmp_path, share):
    office = fleet.machine()
    office.out = share / "out"
    office.publish(write_tree(tmp_path / "maps"))
    office.start().wait_for("complete")
    office.stop()
    share.with_suffix(".away").touch()
    office.launch(office.command(), env=with_share(share))
    wait_until(share.with_suffix(".waiting").exists)
    office.wait_for("listening")
    office.wait_for_log("maps is stuck")
    share.with_suffix(".away").unlink()
    office.wait_for("complete")


def test_a_first_start_joins_the_fleet_though_its_output_folder_does_not_answer(fleet, tmp_path, share):
    source, laptop = fleet.source(write_tree(tmp_path / "maps")), fleet.machine()
    laptop.out = share / "out"
    laptop.out.mkdir(parents=True)
    for sign in (".cold", ".away"):
        share.with_suffix(sign).touch()
    laptop.start(peers=[source], env=with_share(share))
    assert f'"{laptop.out}" does not answer' in laptop.log()
    laptop.wait_for_log("maps is stuck")
    share.with_suffix(".away").unlink()
    laptop.wait_for("complete")
    assert snapshot(laptop.out / "maps") == snapshot(tmp_path / "maps")


def test_a_share_that_hung_at_the_first_start_is_missed_once_it_is_unmounted(fleet, tmp_path, share):
    source, laptop = fleet.source(write_tree(tmp_path / "maps")), fleet.machine()
    laptop.out = tmp_path / "link/out"
    (tmp_path / "link").symlink_to(share.name)
    shim = with_share(laptop.out.parent)
    with SmallDisk(share, "32M") as disk:
        for sign in (".cold", ".away"):
            laptop.out.parent.with_suffix(sign).touch()
        laptop.launch([*disk.enter, *laptop.command()], env=shim)
        laptop.wait_for("listening")
        laptop.kill()
    laptop.start(peers=[source]).wait_for_log(f'is not mounted at "{share}"')
    assert list(share.iterdir()) == []


def test_a_peer_starts_though_the_mounted_share_of_its_output_folder_hangs(fleet, tmp_path, share):
    peer = fleet.machine()
    peer.out = share / "out"
    for folder in (share, tmp_path / "server"):
        folder.mkdir()
    with subprocess.Popen(["bindfs", "-f", tmp_path / "server", share]) as server:
        try:
            wait_until(share.is_mount)
            peer.start().stop()
            server.send_signal(signal.SIGSTOP)
            peer.start().wait_for_log("does not answer")
        finally:
            server.kill()
            subprocess.run(["umount", "--lazy", share], check=True)
        peer.kill()
