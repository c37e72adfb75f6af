"""The main job: publish, run, status and verify."""

import os
import shutil
import signal
import subprocess
import time

import pytest
from harness import events_in, kestrel, snapshot, write_random, write_tree


def test_a_folder_reaches_every_peer_at_30_percent_loss(fleet, tmp_path):
    tree = write_tree(tmp_path / "tree", size=2_000_000)
    source = fleet.source(tree)
    link = ("--link-rate", "20mbit", "--link-loss", "30", "--link-rtt", "20")
    peers = [fleet.machine().start(*link, peers=[source]) for _ in range(3)]
    for peer in peers:
        complete = peer.wait_for("complete", name="maps", version=1)
        assert complete["path"] == str(peer.out / "maps")
        assert complete["content_hash"] == source.events("complete")[0]["content_hash"]
        assert snapshot(peer.out / "maps") == snapshot(tree)

        events = peer.events()
        last = events[events.index(complete) - 1]
        assert last["event"] == "progress"
        assert last["saved_bytes"] == last["decoded_bytes"] == last["total_bytes"]
        assert last["packets_received"] >= last["packets_innovative"] > 0
        peer.verify()
        assert peer.stop() == 0


@pytest.mark.parametrize("size", [0, 1, 1377])
def test_a_tiny_file(fleet, tmp_path, size):
    file = write_random(tmp_path / "file", size)
    peer = fleet.machine().start(peers=[fleet.source(file)])
    peer.wait_for("complete")
    assert snapshot(peer.out / "maps") == snapshot(file)


def test_a_peer_that_serves_nobody_leaves_the_systems_cache_to_its_user(fleet, tmp_path):
    file = write_random(tmp_path / "file", 64_000_000)
    peer = fleet.machine().start("--exit-when-complete", peers=[fleet.source(file)])
    assert peer.wait_for_exit() == 0
    cached = subprocess.check_output(["fincore", "--bytes", "--noheadings", "--output=RES", peer.out / "maps"])
    assert int(cached) < 48_000_000
    assert snapshot(peer.out / "maps") == snapshot(file)


def test_awkward_names_arrive_byte_for_byte_and_print_safely(fleet, tmp_path):
    tree = tmp_path / "tree"
    hostile = os.fsdecode(b"caf\xe9\x1b[2J\nline")
    for seed, name in enumerate([hostile, "-rf", "<b>", "e\u0301", "\u00e9", "Case", "case"]):
        write_random(tree / name, 100, seed)
    peer = fleet.machine().start(peers=[fleet.source(tree)])
    peer.wait_for("complete")
    peer.stop()
    assert snapshot(peer.out / "maps") == snapshot(tree)

    (peer.out / "maps" / hostile).unlink()
    assert r"caf\xe9\x1b[2J\nline" in peer.verify(code=1).stdout
    assert events_in(peer.verify("--json", code=1).stdout, "mismatch")[0]["path"].endswith(r"caf\xe9\x1b[2J\nline")


def test_a_running_source_serves_what_is_published_later(fleet, tmp_path):
    source = fleet.source(write_tree(tmp_path / "v1"))
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete", version=1)
    second = write_tree(tmp_path / "v2")
    (second / "notes.txt").unlink()
    write_random(second / "new.bin", 50_000, seed=9)
    other = write_random(tmp_path / "other", 10_000)
    assert source.publish(second)["version"] == 2
    assert source.publish(other, "other")["version"] == 1
    peer.wait_for("complete", name="maps", version=2)
    peer.wait_for("complete", name="other")
    assert snapshot(peer.out / "maps") == snapshot(second)
    assert snapshot(peer.out / "other") == snapshot(other)


def test_a_seed_serves_its_copy_in_place(fleet, tmp_path):
    source = fleet.source(write_tree(tmp_path / "tree"))
    copy = write_tree(tmp_path / "copy")
    seed = fleet.machine().start("--seed-from", f"{copy}/", peers=[source])
    assert seed.wait_for("complete")["path"] == str(copy)
    source.kill()
    peer = fleet.machine().start(peers=[seed])
    peer.wait_for("complete")
    assert snapshot(peer.out / "maps") == snapshot(copy)
    for holder in (source, seed):
        assert [str(path.relative_to(holder.out)) for path in holder.out.rglob("*")] == [".kestrel", ".kestrel/lock"]


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM])
def test_progress_survives_a_restart(fleet, held, tmp_path, how):
    file = write_random(tmp_path / "file", 5_000_000)
    source = fleet.source(file)
    peer = fleet.machine().start(peers=[link := held(source, 2_500_000)])
    link.wait_for_progress(peer, lambda event: event["decoded_bytes"] > 0)
    peer.stop(how)
    link.release()
    before = peer.events("progress")[-1]
    assert peer.status()[0]["decoded_bytes"] >= before["decoded_bytes"]

    peer.start(peers=[source]).wait_for("complete")
    after = peer.events("progress")
    assert after[0]["saved_bytes"] >= before["saved_bytes"]
    assert after[-1]["packets_innovative"] * 1376 < 5_000_000
    assert snapshot(peer.out / "maps") == snapshot(file)


def test_a_peer_that_has_joined_once_needs_no_contact(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "v1", 1000))
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    peer.stop()
    source.publish(write_random(tmp_path / "v2", 2000))
    peer.start().wait_for("complete", version=2)


def test_contacts_by_name_and_ipv6(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "file", 1000))
    named = fleet.machine().start(peers=[source.address.replace("127.0.0.1", "LocalHost")])
    named.wait_for("complete")
    if not os.path.exists("/proc/net/if_inet6"):
        pytest.skip("this system has no IPv6")
    named.stop()
    named.start(listen="[::1]:0")
    fleet.machine().start(peers=[named], listen="[::1]:0").wait_for("complete")


def test_status_works_whether_or_not_the_peer_runs(fleet, tmp_path):
    peer = fleet.machine().start(peers=[fleet.source(write_random(tmp_path / "file", 1000))])
    peer.wait_for("complete")
    expected = {"name": "maps", "version": 1, "complete": True, "total_bytes": 1000, "path": str(peer.out / "maps")}
    assert peer.status()[0].items() >= {**expected, "running": True}.items()
    peer.stop()
    assert peer.status()[0].items() >= {**expected, "running": False}.items()
    assert "maps v1: complete" in kestrel("status", "--state", peer.state).stdout


def test_verify_names_what_differs(fleet, tmp_path):
    peer = fleet.machine().start(peers=[fleet.source(write_tree(tmp_path / "tree"))])
    peer.wait_for("complete")
    peer.stop()
    top = peer.out / "maps"
    write_random(top / "tool", 5000, seed=77)
    (top / "empty").unlink()
    (top / "stray").touch()
    found = {(e["kind"], e["path"]) for e in events_in(peer.verify("--json", code=1).stdout, "mismatch")}
    assert found == {("differs", f"{top}/tool"), ("missing", f"{top}/empty"), ("extra", f"{top}/stray")}


def test_a_bundle_travels_by_stick_and_then_seeds_its_site(fleet, tmp_path):
    tree = write_tree(tmp_path / "tree")
    publisher, carrier = fleet.machine(), fleet.machine()
    publisher.publish(tree)
    kestrel("export", tmp_path / "stick", "--fleet", fleet.file, "--state", publisher.state)
    imported = kestrel("import", tmp_path / "stick", *carrier.places, "--json")
    assert events_in(imported.stdout, "complete")[0]["path"] == str(carrier.out / "maps")
    peer = fleet.machine().start(peers=[carrier.start()])
    peer.wait_for("complete")
    assert snapshot(peer.out / "maps") == snapshot(tree)


def test_a_cut_short_stick_is_no_success(fleet, tmp_path):
    publisher, carrier = fleet.machine(), fleet.machine()
    publisher.publish(write_tree(tmp_path / "tree"))
    kestrel("export", tmp_path / "stick", "--fleet", fleet.file, "--state", publisher.state)
    largest = max((p for p in (tmp_path / "stick").rglob("*") if p.is_file()), key=lambda p: p.stat().st_size)
    os.truncate(largest, largest.stat().st_size // 2)
    kestrel("import", tmp_path / "stick", *carrier.places, code=1)
    assert not (carrier.out / "maps").exists()


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM])
def test_a_loss_is_announced_even_if_the_peer_stops_as_it_finds_it(fleet, tmp_path, how):
    source = fleet.source(write_random(tmp_path / "file", 300_000))
    peer = fleet.machine()
    for moment_s in [0, 0.002, 0.005, 0.01, 0.03, 0.1]:
        peer.start(peers=[source]).wait_for("complete")
        peer.stop()
        source.process.send_signal(signal.SIGSTOP)
        shutil.rmtree(peer.out)
        peer.start()
        time.sleep(moment_s)
        peer.stop(how)
        assert peer.status()[0]["decoded_bytes"] == 300_000 or peer.events("discarded")
        source.process.send_signal(signal.SIGCONT)


def test_peers_whose_source_dies_say_that_they_are_stuck(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "maps", 20_000_000), "--link-rate", "2mbit")
    peers = [fleet.machine().start("--link-rtt", "60", "--link-loss", "20", peers=[source]) for _ in range(8)]
    for peer in peers:
        peer.wait_for("progress", lambda event: event["decoded_bytes"] > 0)
    source.kill()
    for peer in peers:
        peer.wait_for_log("is stuck: no neighbour")
