"""What a peer says of a download that is held up."""

import json
import re
import signal
import socket
import subprocess

from harness import KESTREL, events_in, wait_until, write_random
from held_link import HeldLink
from small_disk import SmallDisk
from test_fleet import by_name, get

PAGE = ["--name", "laptop", "--http", "127.0.0.1:0"]


def under_way(event):
    return event["decoded_bytes"] > 500_000


def state_of(machine):
    return by_name(json.loads(get(machine, "fleet.json")))["laptop"]["state"]


def cabled(fleet, tmp_path, lab):
    office, camp, source = lab.namespace(), lab.namespace(), fleet.machine()
    office.add_switch("lan", "10.9.0.1/24")
    camp.plug(office, "lan", "10.9.0.2/24")
    source.publish(write_random(tmp_path / "maps", 20_000_000))
    return office, camp, source


def test_a_repair_without_a_source_says_so(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "maps", 500_000))
    laptop = fleet.machine().start(*PAGE, peers=[source])
    laptop.wait_for("complete")
    source.stop()
    (laptop.out / "maps").chmod(0o644)
    with (laptop.out / "maps").open("r+b", buffering=0) as file:
        file.write(b"changed")
        wait_until(lambda: state_of(laptop) == "modified")
    laptop.wait_for("discarded")
    wait_until(lambda: state_of(laptop) == "no_source")


def test_the_metrics_keep_their_progress_over_a_restart(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "maps", 6_000_000)), fleet.machine()
    with SmallDisk(laptop.folder / "disk", "16M") as disk, HeldLink(source, 4_000_000) as link:
        laptop.state, laptop.out = laptop.folder / "disk/state", laptop.folder / "disk/out"
        laptop.launch([*disk.enter, *laptop.command(peers=[link])])
        laptop.wait_for("progress", under_way)
        laptop.stop()
        source.stop()
        disk.fill()
        laptop.launch([*disk.enter, *laptop.command(*PAGE)])
        name = 'bundle_decoded_bytes{bundle="maps"}'
        line = wait_until(lambda: next((it for it in get(laptop, "metrics").splitlines() if name in it), None))
        assert float(line.split()[-1]) > 0, "the metrics say 0"


def test_an_unreadable_ledger_is_named_though_its_version_is_stuck(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "maps", 6_000_000)), fleet.machine()
    with SmallDisk(laptop.state, "16M") as disk, HeldLink(source, 4_000_000) as link:
        laptop.launch([*disk.enter, *laptop.command(peers=[link])])
        laptop.wait_for("progress", under_way)
        ledgers = list(disk.folder.glob("versions/*/ledger*"))
        assert ledgers
        quiet = (disk.folder / "stuck").read_bytes()
        subprocess.run(["prlimit", f"--pid={laptop.process.pid}", "--fsize=65536"], check=True)
        for ledger in ledgers:
            ledger.unlink()
            ledger.mkdir()
        disk.fill()
        link.release()
        wait_until(lambda: (disk.folder / "stuck").read_bytes() != quiet)
        laptop.kill()
        command = [*disk.enter, KESTREL, "status", "--config", "/dev/null", "--state", laptop.state, "--json"]
        said = events_in(subprocess.run(command, capture_output=True, text=True, check=False).stdout)
        assert said
        assert said[0].get("saved_bytes") != 0, "it says that nothing is saved"
        assert "ledger" in said[0]["problem"]


def test_a_laptop_that_goes_offline_says_so(fleet, tmp_path, lab):
    office, camp, source = cabled(fleet, tmp_path, lab)
    office.start(source, "--no-lan")
    # A held download would rightly blame the sources. At this rate it outlasts the test's patience.
    laptop = camp.start(fleet.machine(), "--down", "1mbit", "--no-lan", peers=["10.9.0.1"])
    laptop.wait_for("progress", under_way)
    camp.ip("link set eth0 down", "address flush dev eth0")
    wait_until(lambda: "offline" in laptop.log() or "has the missing parts" in laptop.log())
    assert "offline" in laptop.log(), "it blames the sources"
    assert "offline" in laptop.status()[0]["problem"]


def test_the_metrics_count_the_buffers_drops(fleet, tmp_path):
    peer = fleet.source(write_random(tmp_path / "maps", 1000), *PAGE)
    peer.process.send_signal(signal.SIGSTOP)
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for _ in range(2000):
            sender.sendto(bytes(60_000), ("127.0.0.1", int(peer.address.rpartition(":")[2])))
    peer.process.send_signal(signal.SIGCONT)
    # That metric is for what arrived and was refused.
    lines = [line for line in get(peer, "metrics").splitlines() if not re.match("#|.*datagrams_dropped", line)]
    assert any(float(line.split()[-1]) for line in lines if "drop" in line or "overflow" in line), "none is counted"
