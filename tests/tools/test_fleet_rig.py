"""The rig for large fleets must catch what it is there to catch."""

import hashlib
import json
import os
import random
import subprocess
from pathlib import Path

import pytest

import logs
from content import Content, plan
from processes import wait_until

ROOT = Path(__file__).parents[2]
KESTREL = Path(os.environ.get("KESTREL_BIN", ROOT / "build-develop/kestrel")).resolve()
TOOL = KESTREL.with_name("thin-disk")
BLOCK = 4096
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="mounts need root")


def rig(*words):
    return subprocess.run(
        [ROOT / "bench/fleet/fleet-rig", *map(str, words)], capture_output=True, text=True, check=False
    )


@pytest.fixture
def copy(tmp_path):
    Content(TOOL, plan(3, 9, False, 1, 0)).fill(tmp_path / "copy")
    return tmp_path / "copy"


def progress(saved):
    counts = {"saved_bytes": saved, "total_bytes": 10, "packets_received": 100, "packets_innovative": 99}
    return {"event": "progress", "phase": "receiving"} | counts


def verdict(copy, *runs, peers=1, survived=None, killed=True, completes=-1):
    """Of a peer that has made these runs, 2 s apart and with their events a second apart."""
    data, runs = copy.parent / "data", [list(events) for events in runs or [[]]]
    (data / "logs").mkdir(parents=True)
    runs[completes].append({"event": "complete", "path": str(copy)})
    for number, events in enumerate(runs):
        launch = {"port": 1, "name": "a", "role": "peer", "site": None, "run": number, "pid": 0, "zero": 100}
        found = {"found_bytes": survived} if number and survived is not None else {}
        logs.append(data / "launches.jsonl", launch | {"t": 100 + 2 * number} | found)
        for second, event in enumerate(events, 1):
            logs.append(logs.events_path(data, launch), event | {"version": 1, "uptime_s": second})
    if killed:
        logs.append(data / "kills.jsonl", {"pid": 0, "t": 101.5})
    checked = rig("check", "--data", data, "--tool", TOOL, "--mb", 3, "--files", 9, "--anyway", "--sha256", 1)
    (data / "result").write_text(checked.stdout)
    done = rig("summarise", data / "result", "--mbit", 48, "--loss", 50, "--peers", peers)
    summary = json.loads(done.stdout.splitlines()[-1])
    assert (done.returncode == 0) == (summary["status"] == "ok")
    return summary


def test_a_sound_run_is_compared_with_the_bound(copy):
    summary = verdict(copy, [progress(5)], [progress(5)])
    assert (summary["status"], summary["bound_s"], summary["over_bound"]) == ("ok", 1, [4, 4, 4])
    assert (summary["restarts"], summary["undisturbed_over_bound"], summary["useless_percent"]) == (1, [], 1)


def test_a_runs_time_is_divided_among_what_the_peers_were_doing(copy):
    summary = verdict(copy, [progress(1)], [progress(5), progress(10)])
    assert [summary[phase][-1] for phase in ("data_s", "half_s", "saved_s", "complete_s")] == [1, 3, 4, 5]
    assert summary["percent_until_90"]["states"] == {
        "waiting to hear of the version": 20,
        "receiving": 50,
        "killed": 10,
        "checking and installing": 20,
    }


@pytest.mark.parametrize(
    "spoil", [lambda f: f.write_bytes(f.read_bytes()[::-1]), Path.unlink, lambda f: f.with_name("x").touch()]
)
def test_a_changed_missing_or_extra_file_fails(copy, spoil):
    spoil(next(copy.rglob("*.bin")))
    assert verdict(copy)["status"] == "failed"


@pytest.mark.parametrize(("size", "at"), [(size, at) for size in (5000, 2 << 20, 3_000_001) for at in (0, -1, size)])
def test_a_file_must_be_right_to_its_last_byte_and_end_there(tmp_path, size, at):
    content = Content(TOOL, plan(size / 1e6, 1, False, 1, 0))
    content.fill(tmp_path)
    assert content.matches(tmp_path)
    file = next(tmp_path.rglob("*.bin"))
    good = file.read_bytes()
    file.write_bytes(good + b"\0" if at == size else good[:at] + bytes([good[at] ^ 1]) + good[at:][1:])
    assert not content.matches(tmp_path)
    file.write_bytes(good[:-1])
    assert not content.matches(tmp_path)


@pytest.mark.parametrize(("discarded", "status"), [(0, "failed"), (1, "failed"), (2, "ok")])
def test_progress_may_fall_only_by_what_was_discarded(copy, discarded, status):
    discard = [{"event": "discarded", "bytes": discarded}] if discarded else []
    assert verdict(copy, [progress(5)], [*discard, progress(3)])["status"] == status


@pytest.mark.parametrize(("survived", "status"), [(4, "failed"), (5, "ok")])
def test_new_data_after_a_restart_does_not_hide_a_loss(copy, survived, status):
    assert verdict(copy, [progress(5)], [progress(9)], survived=survived)["status"] == status


def test_a_peer_that_nobody_killed_must_still_run(copy):
    assert verdict(copy, killed=False)["status"] == "failed"


def test_a_silent_host_is_incomplete(copy):
    assert verdict(copy, peers=2)["status"] == "incomplete"


def test_and_so_is_a_restart_without_a_new_claim(copy):
    assert verdict(copy, [], [], completes=0)["status"] == "incomplete"


def spoil(data, draw):
    """One of the mistakes that a program could make, at a random place."""
    at = draw.randrange(len(data))
    size = min(draw.choice([1, 7, 1184, BLOCK, 9000]), len(data) - at)
    other = draw.randrange(len(data) - size + 1)
    middle = draw.choice([bytes([data[at] ^ 1]), bytes(size), data[other : other + size], draw.randbytes(size), b""])
    return (data[:at] + middle + data[at + size :]).ljust(len(data), b"\0")


@needs_root
def test_a_thin_disk_gives_back_what_was_written_and_keeps_only_wrong_blocks(tmp_path):
    draw, copy = random.Random(1), bytearray(512 * BLOCK)
    good = subprocess.check_output([TOOL, "print"], input=f"12345 {len(copy)} x".encode())
    (mount := tmp_path / "fuse").mkdir()
    with subprocess.Popen([TOOL, "serve", mount, tmp_path, "1", str(len(copy))]):
        assert wait_until((mount / "0").exists, 120)
        try:
            with (mount / "0").open("r+b", buffering=0) as disk:
                copy[: 8 * BLOCK] = good[: 8 * BLOCK]
                disk.write(good[: 8 * BLOCK])
                assert (tmp_path / "0").stat().st_size == 0
                for _ in range(2000):
                    size, start, at = draw.randint(1, 8) * BLOCK, draw.randrange(900_000), draw.randrange(504) * BLOCK
                    data = good[start : start + size]
                    copy[at : at + size] = data = data if draw.random() < 0.2 else spoil(data, draw)
                    os.pwrite(disk.fileno(), data, at)
                    found = os.pread(disk.fileno(), 8 * BLOCK, at)
                    assert hashlib.sha256(found).digest() == hashlib.sha256(copy[at : at + 8 * BLOCK]).digest()
        finally:
            subprocess.run(["umount", mount], check=True)


@needs_root
def test_the_main_job_runs_on_thin_disks():
    settings = {"PEERS": "2", "MB": "2", "FILES": "9", "DISK_GB": "1", "THIN_DISK": str(TOOL)}
    words = ["unshare", "--net", "sh", "-ec", 'ip link set lo up; exec "$@"', "sh", ROOT / "bench/main-job", KESTREL]
    summary = json.loads(subprocess.check_output(words, env=os.environ | settings).splitlines()[-1])
    assert (summary["status"], summary["exact_copies"]) == ("ok", 2)


@needs_root
def test_a_trunk_carries_a_run_between_two_machines_in_fewer_packets(tmp_path):
    script = f"""
        mount -t tmpfs none /run; ip netns add far
        ip link add wire mtu 60000 type veth peer name wire mtu 60000 netns far
        ip link set wire up gso_max_segs 1; ip address add 10.9.0.1/24 dev wire
        ip -n far link set wire up; ip -n far address add 10.9.0.2/24 dev wire
        rig="{ROOT}/bench/fleet/fleet-rig"; far="nsenter --net=/run/netns/far"
        near="--data {tmp_path}/near --tool {TOOL}"; away="--data {tmp_path}/far --tool {TOOL}"
        run="--bin {KESTREL} --keys {tmp_path}/keys --listen 0.0.0.0 --disk-gb 0 --trunk wire"; size="--mb 8 --files 3"
        trap '$rig stop $near; $far $rig stop $away' EXIT
        {KESTREL} init {tmp_path}/keys >&2
        $rig source $near $run $size --publish >&2
        $far $rig peers $away $run --port 7500 --peer 10.9.0.1:7400
        $far $rig check $away $size --wait 120 >&2
        ip -json -stats link show wire"""
    path = {"PATH": os.environ["PATH"] + ":/usr/sbin"}
    printed = subprocess.check_output(["unshare", "--net", "--mount", "sh", "-ec", script], env=os.environ | path)
    sent = json.loads(printed)[0]["stats64"]["tx"]
    assert sent["bytes"] > max(8e6, 1600 * sent["packets"])
