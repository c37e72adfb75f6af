"""Gives each site a LAN on which casts work. This machine is its router, and forwards each peer's port."""

import subprocess
from pathlib import Path

import logs
from logs import Json


def table_of(data: Path) -> str:
    return f"ip fleet-rig-{logs.read(data / 'lans.jsonl')[0]['port']}"


def ip(commands: list[str], *options: str) -> None:
    subprocess.run(["ip", *options, "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def build(data: Path, launches: list[Json]) -> None:
    """Puts each peer in a network namespace, which its launch then enters. A site holds at most 253."""
    forwards = []
    for site in dict.fromkeys(launch["site"] for launch in launches):
        members = [launch for launch in launches if launch["site"] == site]
        first = members[0]["port"]
        switch, net = f"rig{first}", f"172.{16 + first // 256 % 16}.{first % 256}"
        names = [f"rig{launch['port']}-peer" for launch in members]
        logs.append(data / "lans.jsonl", {"port": first, "switch": switch, "namespaces": names})
        ip([f"link add {switch} up type bridge mcast_snooping 0", f"address add {net}.1/24 dev {switch}"])
        for number, (launch, name) in enumerate(zip(members, names, strict=True), 2):
            ip([f"netns add {name}", f"link add {name} up master {switch} type veth peer name eth0 netns {name}"])
            inside = ["link set lo up", "link set eth0 up", f"address add {net}.{number}/24 broadcast + dev eth0"]
            ip([*inside, f"route add default via {net}.1"], "-netns", name)
            launch["enter"] = ["nsenter", f"--net=/run/netns/{name}"]
            forwards.append(f"{launch['port']} : {net}.{number}")
    rules = f"""table {table_of(data)} {{
        chain in {{
            type nat hook prerouting priority dstnat;
            fib daddr type local dnat to udp dport map {{ {", ".join(forwards)} }};
        }}
        chain across {{
            type filter hook forward priority filter;
            ip saddr 172.16.0.0/12 ip daddr 172.16.0.0/12 oifname != "rig*" drop;
        }}
        chain out {{
            type nat hook postrouting priority srcnat;
            ip saddr 172.16.0.0/12 ip daddr != 172.16.0.0/12 fib daddr type unicast masquerade;
        }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    # Or the firewall would look at each copy of a multicast, in its sender's time.
    for setting in Path("/proc/sys/net/bridge").glob("bridge-nf-call-*"):
        setting.write_text("0")


def remove(data: Path) -> None:
    if lans := logs.read(data / "lans.jsonl"):
        subprocess.run(["nft", "delete", "table", *table_of(data).split()], check=False)
        for lan in lans:
            ip([f"link delete {lan['switch']}", *(f"netns delete {name}" for name in lan["namespaces"])], "-force")
        (data / "lans.jsonl").unlink()
