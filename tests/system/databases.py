"""SQLite databases in a bundle, programs that use them, and where their rows end up."""

import json
import re
import shutil
import sqlite3
import subprocess
import sys
import tempfile
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from harness import kestrel, wait_until, write_random
from trees import files_under

HELD = "a program has the database"
NO_WAIT = ["--no-database-wait"]
COMMITTED = "committed".ljust(999)


def make_database(path, version=1, journal="wal"):
    """Each version has another layout, so that the log of one ruins any other."""
    path.parent.mkdir(parents=True, exist_ok=True)
    path.unlink(missing_ok=True)
    with closing(sqlite3.connect(path)) as database:
        padding = "".join(f"create table depot{n}(name);" for n in range(version % 7))
        database.executescript(
            f"pragma journal_mode={journal}; {padding} create table note(text); pragma user_version={version};"
        )
    return path


def version_of(database):
    """From the file alone. None if there is none."""
    with suppress(FileNotFoundError), database.open("rb") as file:
        return int.from_bytes(file.read(64)[60:], "big")
    return None


CONNECTION = """import json, sqlite3, sys
database = sqlite3.connect(f"file:{sys.argv[1]}?mode={sys.argv[2]}", uri=True, isolation_level=None, timeout=100)
print(flush=True)
for line in sys.stdin:
    try:
        print(json.dumps(database.execute(line).fetchall()), flush=True)
    except sqlite3.OperationalError:
        print("null", flush=True)
database.close()"""

# Before 3.39, SQLite resolved no link to a folder, and so sought a database's log by the path that it was given.
AS_OLD_SQLITE = """import _sqlite3, ctypes as c
library = c.CDLL(_sqlite3.__file__)
library.sqlite3_vfs_find.restype = c.POINTER(c.c_void_p)
vfs = library.sqlite3_vfs_find(None)
set_system_call = c.CFUNCTYPE(c.c_int, c.c_void_p, c.c_char_p, c.c_void_p)(vfs[18])
assert set_system_call(vfs, b"lstat", c.CDLL(None).stat) == 0
"""

# The kernel follows the link first, and opens the file later. With two calls, a barrier can stop a program in between.
OPENS_IN_TWO_STEPS = """import os
@c.CFUNCTYPE(c.c_int, c.c_char_p, c.c_int, c.c_int)
def open_in_two_steps(path, flags, mode):
    return c.CDLL(None).open(os.path.realpath(path), flags, mode)
assert set_system_call(vfs, b"open", c.cast(open_in_two_steps, c.c_void_p)) == 0
"""


class Program:
    """Another process with one connection, which may still be waiting in its call to open. See `program`."""

    def __init__(self, path, mode="rwc", folder=None, old=False, barrier=None, under=()):
        script = (AS_OLD_SQLITE if old else "") + (OPENS_IN_TWO_STEPS if barrier else "") + CONNECTION
        under = barrier.under() if barrier else under
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        self.process = subprocess.Popen([*under, sys.executable, "-c", script, path, mode], cwd=folder, **pipes)
        self._is_open = False

    def opened(self):
        self._is_open = self._is_open or bool(self.process.stdout.readline())
        assert self._is_open
        return self

    def at_a_lease(self):
        waiting = re.compile(rf"-> LEASE +BREAKER +\w+ +{self.process.pid} ")
        wait_until(lambda: waiting.search(Path("/proc/locks").read_text()), "the program to wait at a lease")
        return self

    def run(self, statement):
        """Returns the first column, or None if SQLite refuses. A malformed database fails the test."""
        print(statement, file=self.opened().process.stdin, flush=True)
        rows = json.loads(self.process.stdout.readline())
        return rows and [row[0] for row in rows]

    def is_refused(self, statement="insert into note values('refused')"):
        self.run("pragma busy_timeout=0")
        rows = self.run(statement)
        self.run("pragma busy_timeout=100000")
        return rows is None

    def __call__(self, text):
        """Commits a row."""
        assert self.run(f"insert into note values('{text}')") is not None

    def sees(self):
        """The version and the rows."""
        rows = self.run("select text from note")
        return None if rows is None else (*self.run("pragma user_version"), set(rows))

    def overwrite_half(self):
        """Commits rows, and leaves a transaction that changes them half written on the disk."""
        self.run("pragma cache_size=1")
        self.run(
            f"with n(i) as (select 1 union select i + 1 from n limit 200) insert into note select '{COMMITTED}' from n"
        )
        self.run("begin")
        assert self.run("update note set text = upper(text)") is not None

    def kill(self):
        self.process.kill()
        self.process.wait()

    def close(self):
        self.process.stdin.close()
        self.process.wait()

    def __enter__(self):
        return self

    def __exit__(self, failure, *_):
        self.kill() if failure else self.close()


def program(path, mode="rwc", folder=None):
    """One that has its file open, and has read nothing yet."""
    return Program(path, mode, folder).opened()


def commit_and_die(database, text):
    with program(database) as writer:
        writer(text)
        writer.kill()


def rows_under(folder):
    """Of every sound database, each read from a copy with the logs that lie beside it. The peer must have stopped."""
    rows = set()
    for path in folder.rglob("*"):
        if path.is_symlink() or not path.is_file() or not path.read_bytes().startswith(b"SQLite format 3"):
            continue
        with tempfile.TemporaryDirectory() as probe:
            for suffix in ("", "-wal", "-journal"):
                with suppress(FileNotFoundError):
                    shutil.copyfile(f"{path}{suffix}", Path(probe, "db" + suffix))
            with closing(sqlite3.connect(Path(probe, "db"))) as database, suppress(sqlite3.DatabaseError):
                if database.execute("pragma integrity_check").fetchall() == [("ok",)]:
                    rows |= {text for (text,) in database.execute("select text from note")}
    return rows


def content(top):
    """Without modes, which exFAT lacks. None if it is missing."""
    if top.is_dir():
        return {child.name: content(child) for child in top.iterdir()}
    return top.read_bytes() if top.exists() else None


class Site:
    """A publisher, and a peer that has the first version of a bundle with a database."""

    def __init__(self, fleet, lone=False, journal="wal", under=(), peer=None, options=()):
        self.fleet, self.journal, self.under, self.options, self.version = fleet, journal, under, options, 1
        self.signed = make_database(fleet.folder / "tree/notes", journal=journal)
        write_random(fleet.folder / "tree/readme", 100)
        self.top = self.signed if lone else self.signed.parent
        self.source, self.peer = fleet.source(self.top), peer or fleet.machine()
        self.name = Path(self.start().wait_for("complete")["path"])
        self.database = self.name if lone else self.name / "notes"

    def start(self):
        self.peer.launch([*self.under, *self.peer.command(*self.options, peers=[self.source])])
        return self.peer

    def make_real(self):
        """Leaves OUT/NAME as earlier releases did."""
        top = self.name.resolve()
        self.name.unlink()
        self.name = top.rename(self.peer.out / "maps")
        self.database = self.name / "notes" if self.top.is_dir() else self.name
        top.parent.rmdir()
        (self.peer.out / "_link.maps@").unlink(missing_ok=True)
        shutil.rmtree(self.peer.state / "links", ignore_errors=True)

    def run_with_real_tree(self):
        """On a drive that cannot exchange names, a start leaves such a tree where it is while its database is open."""
        self.peer.stop()
        self.make_real()
        with program(self.database, "ro"):
            self.start().wait_for("complete")
        assert not self.name.is_symlink()
        return self

    def publish(self):
        """A version with the database as it is."""
        self.version += 1
        write_random(self.signed.with_name("readme"), 100, seed=self.version)
        self.source.publish(self.top, "maps", "--allow-shrink")
        self.source.wait_for("complete", version=self.version)

    def install(self):
        self.publish()
        self.peer.wait_for("complete", version=self.version)

    def update(self, companions=()):
        """Publishes another database, and empty files with these endings."""
        make_database(self.signed, self.version + 1, self.journal)
        for suffix in companions:
            self.signed.with_name(self.signed.name + suffix).touch()
        self.publish()

    def withdraw(self):
        self.version += 1
        kestrel("withdraw", "maps", "--key", self.fleet.key, *self.source.places[:6])

    def wait_until_held(self, path=None, why=HELD):
        """`path` is the database that `status` must name."""
        status = wait_until(lambda: why in str(now := self.peer.status()[0]) and now, f"`status` to say {why!r}")
        assert not status["complete"]
        assert str((path or self.database).resolve()) in str(status)

    @contextmanager
    def change_held_by_a_writer(self, change):
        """Gives a program that has committed "old", and holds what `change` has begun."""
        with program(self.database) as writer:
            writer("old")
            change()
            self.wait_until_held()
            yield writer

    def settled_rows(self):
        """Once the latest version is installed as it was signed."""
        self.peer.wait_for("complete", version=self.version)
        self.peer.stop()
        assert content(self.name) == content(self.top)
        return rows_under(self.peer.out)

    def withdrawn_rows(self, made_anew=False):
        """Once the peer has named what it leaves. That is no signed file, and has the name only if it was made anew."""
        wait_until(lambda: "Delete them" in str(self.peer.status()), "the withdrawal to name what it leaves")
        wait_until(lambda: made_anew or not list(self.peer.out.glob("maps*")), "the name to go")
        wait_until(lambda: "readme" not in {path.name for path in files_under(self.peer.out)}, "the signed files to go")
        self.peer.stop()
        return rows_under(self.peer.out)


@contextmanager
def tampered(peer, call, how, path=None):
    """Has strace delay or kill the peer at a system call. Gives a function that waits for the peer to enter it."""
    trace = peer.folder / "trace"
    command = ["strace", "-f", "-o", trace, "-e", f"trace={call}", "-e", f"inject={call}:{how}"]
    command += ["-P", path] if path else []
    with subprocess.Popen([*command, "-p", str(peer.process.pid)], stderr=subprocess.PIPE) as strace:
        assert b"attached" in strace.stderr.readline()
        try:
            yield lambda text=call: wait_until(lambda: text in trace.read_text(), text)
        finally:
            strace.terminate()
            with suppress(subprocess.TimeoutExpired):
                strace.wait(5)
            strace.kill()  # it ignores the request if its peer was killed in a delay
