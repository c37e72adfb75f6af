"""Routes the peers' datagrams for other machines into this machine's trunk. See trunk.hpp."""

import json
import subprocess
import sys
from pathlib import Path

import processes
from lans import ip
from logs import Json

NAME = "trunk0"
PORT = 7399  # also its routing table
RULE = f"priority {PORT} ipproto udp dport {PORT + 1}-{PORT + 1000} table {PORT}"


def show(*words: str) -> list[Json]:
    found: list[Json] = json.loads(subprocess.check_output(["ip", "-4", "-json", *words]))
    return found


def build(tool: Path, data: Path, device: str) -> None:
    """It leads only to where that device does."""
    address = show("address", "show", "dev", device)[0]["addr_info"][0]["local"]
    processes.start_service(data, "trunk", [tool, "trunk", NAME, device, PORT, data])
    reverse_path = Path(f"/proc/sys/net/ipv4/conf/{NAME}/rp_filter")
    if not processes.wait_until(reverse_path.exists, 10):
        sys.exit(f"fleet-rig: there is no trunk: see {data}/trunk.log")
    reverse_path.write_text("2")
    commands = [f"link set {NAME} up txqueuelen 10000", f"address add {address}/32 dev {NAME}"]
    for route in show("route", "show", "dev", device):
        commands.append(f"route add {route['dst']} dev {NAME} src {address} table {PORT}")
    ip([*commands, f"rule add {RULE}"])


def remove(data: Path) -> None:
    if running := [pid for pid in processes.services(data, "trunk") if processes.is_running(data, pid)]:
        processes.kill(data, running)
        ip([f"rule delete {RULE}"])
