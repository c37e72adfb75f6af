"""A peer that runs as a user of its own, and other users who try to read what it installs. This needs root."""

import shutil
import stat
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness import KESTREL, Fleet, kestrel, write_random
from mounted import run

PEER, MEDICS, GUESTS = 61001, 61100, 61200
ALICE, BOB = 61003, 61004
PEOPLE = [(user, groups) for user in (ALICE, BOB) for groups in ((), (PEER,), (MEDICS,), (GUESTS,), (PEER, MEDICS))]
FILES = ("about", "patients/list")
CLOSED = "is now closed to match"


@pytest.fixture
def site():
    """A fleet in a folder that every user may enter."""
    with tempfile.TemporaryDirectory() as folder:
        Path(folder).chmod(0o755)
        made = Site(Path(folder))
        yield made
        made.fleet.close()


def readers(top):
    """Pairs of a person and a file that the kernel lets that person read."""
    found = set()
    for user, groups in PEOPLE:
        each = ["sh", "-c", 'for name; do cat "$0/$name" >/dev/null 2>&1 && echo "$name"; done; true', top, *FILES]
        said = subprocess.check_output(each, text=True, user=user, group=user, extra_groups=list(groups))
        found |= {((user, groups), name) for name in said.split()}
    return found


class Site:
    def __init__(self, folder):
        self.folder, self.files, self.version = folder, folder / "files", 0
        self.fleet = Fleet(folder / "fleet")
        self.program = shutil.copy(KESTREL, folder)
        self.source, self.peer = self.fleet.machine(), self.fleet.machine()
        run("chmod", "-R", "a+rX", self.fleet.folder)  # before a peer makes temporary files there
        self.source.start()
        self.peer.state.mkdir()
        self.peer.out.mkdir()
        run("chown", "-R", f"{PEER}:{PEER}", self.peer.folder)

    @property
    def top(self):
        return self.peer.out / "maps"

    @property
    def door(self):
        return self.peer.out / "_versions/maps"

    def start(self, groups=(), umask=0o022, under=(), peers=None, rights=()):
        user = ["setpriv", f"--reuid={PEER}", f"--regid={PEER}", "--groups=" + ",".join(map(str, [PEER, *groups]))]
        command = self.peer.command(peers=[self.source] if peers is None else peers)
        self.peer.launch([*under, *user, *rights, self.program, *command[1:]], umask=umask)
        self.peer.wait_for("listening")
        return self

    def publish(self, private=False, names=FILES, wait=True):
        """Every file is new in each version."""
        self.version += 1
        files = self.folder / f"v{self.version}"
        for name in names:
            write_random(files / name, 1000, f"{name} {self.version}")
        run("chmod", "-R", "o-rwx" if private else "a+rX", files)
        self.source.publish(files, "maps", "--allow-shrink")
        if wait:
            self.peer.wait_for("complete", version=self.version)

    def withdraw(self):
        kestrel("withdraw", "maps", "--key", self.fleet.key, *self.source.places[:6])
        self.version += 1

    def lose_state(self, **options):
        self.peer.stop()
        run("find", self.peer.state, "-mindepth", "1", "-delete")
        return self.start(**options)

    def access(self, name=""):
        found = (self.top / name).stat()
        return stat.S_IMODE(found.st_mode) & 0o777, found.st_gid

    def can_read(self, name, user=61002, groups=()):
        assert (self.top / name).is_file()
        reader = {"user": user, "group": user, "extra_groups": list(groups)}
        return subprocess.run(["cat", self.top / name], capture_output=True, check=False, **reader).returncode == 0
