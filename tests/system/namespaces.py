"""Network namespaces that are wired only to each other: none has a way to this machine's networks."""

import ctypes
import os
import shutil
import subprocess

import pytest
from harness import wait_until

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000


def withdraw_from_the_machine():
    """Gives this thread, and all that it starts, mounts and a loopback of their own, if it has the privilege."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNS | CLONE_NEWNET) == 0:
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class Namespace:
    """Lives as long as the process that holds it, which ends with the test run even if that is killed."""

    def __init__(self):
        self._holder = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        self.pid = self._holder.pid
        self._path = f"/proc/{self._holder.pid}/ns/net"
        wait_until(lambda: os.readlink(self._path) != os.readlink("/proc/thread-self/ns/net"), "a new namespace")
        self.enter = ["nsenter", f"--net={self._path}"]
        self.ip("link set lo up")

    def run(self, *command, stdin=None):
        return subprocess.run(
            [*self.enter, *command], input=stdin, stdout=subprocess.PIPE, text=True, check=True
        ).stdout

    def ip(self, *commands):
        self.run("ip", "-batch", "-", stdin="\n".join(commands) + "\n")

    def add_switch(self, name, address=None):
        self.ip(f"link add {name} type bridge mcast_snooping 0", f"link set {name} up")
        if address:
            self.ip(f"address add {address} dev {name}")

    def plug(self, other, switch, address, gateway=None):
        """Connects this namespace's eth0 to a switch in `other`."""
        pid = self._holder.pid
        other.ip(f"link add v{pid} type veth peer name eth0 netns {pid}", f"link set v{pid} master {switch} up")
        if address:
            self.ip(f"address add {address} dev eth0 {'nodad' if ':' in address else ''}")
        self.ip("link set eth0 up")
        if gateway:
            self.ip(f"route add default via {gateway}")
        return self

    def add_dead_end(self, name, address=None, gateway=None):
        """Adds an interface that leads nowhere."""
        self.ip(f"link add {name} up type veth peer name {name}-end", f"link set {name}-end up")
        if address:
            self.ip(f"address add {address} dev {name}")
        if gateway:
            self.ip(f"route add default via {gateway}")

    def set_reverse_path_filter(self, mode):
        """Also for interfaces that are yet to come. A new namespace starts with this machine's own setting."""
        self.run("sh", "-c", f"echo {mode} | tee /proc/sys/net/ipv4/conf/*/rp_filter")

    def start(self, machine, *options, peers=(), listen="[::]:7400"):
        machine.launch([*self.enter, *machine.command(*options, peers=peers, listen=listen)])
        machine.wait_for("listening")
        return machine

    def nft(self, rules):
        if not shutil.which("nft") or subprocess.run([*self.enter, "nft", "list", "tables"], check=False).returncode:
            pytest.skip("needs nftables")
        self.run("nft", "-f", "-", stdin=rules)

    def count_udp(self, match, hook="input"):
        """Starts counting the datagrams that fit an nftables match."""
        self.nft(
            f"table ip tally {{ chain in {{ type filter hook {hook} priority 0; {match} ip protocol udp counter; }}; }}"
        )

    def counted(self):
        return int(self.run("nft", "list", "table", "ip", "tally").split("packets")[1].split()[0])

    def udp_sockets(self):
        return [line.split()[3] for line in self.run("ss", "--udp", "--all", "--numeric", "--no-header").splitlines()]

    def close(self):
        self._holder.communicate()


class Lab:
    def __init__(self):
        if not all(map(shutil.which, ["unshare", "nsenter", "ip", "ss"])):
            pytest.skip("needs util-linux and iproute2")
        probe = ["unshare", "--net", "ip", "link", "add", "type", "veth"]
        if subprocess.run(probe, capture_output=True, check=False).returncode != 0:
            pytest.skip("needs the privilege to make network namespaces")
        self._namespaces = []

    def namespace(self):
        self._namespaces.append(Namespace())
        return self._namespaces[-1]

    def close(self):
        for namespace in self._namespaces:
            namespace.close()
