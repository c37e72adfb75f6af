"""SQLite databases in a bundle, programs that write to them, and where their rows end up."""

import os
import shutil
import signal
import sqlite3
import subprocess
import sys
import tempfile
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from harness import wait_until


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


@contextmanager
def program(path):
    """Another process, with one connection that has read nothing yet. Gives a function that commits a row."""
    code = """import sqlite3, sys
database = sqlite3.connect(sys.argv[1], isolation_level=None, timeout=100)
print(flush=True)
for line in sys.stdin:
    database.execute("insert into note values(?)", [line.strip()])
    print(flush=True)
database.close()"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, "-c", code, path], **pipes) as process:

        def commit(text):
            print(text, file=process.stdin, flush=True)
            assert process.stdout.readline()

        commit.process = process
        assert process.stdout.readline()
        yield commit


@contextmanager
def unfinished_work(path):
    """A program that has committed rows, and has half overwritten them. Gives a function that kills it."""
    code = """import sqlite3, sys
database = sqlite3.connect(sys.argv[1])
database.execute("pragma cache_size=1")
database.executemany("insert into note values(?)", [["committed".ljust(999)]] * 200)
database.commit()
database.execute("update note set text = upper(text)")
print(flush=True)
input()"""
    with subprocess.Popen([sys.executable, "-c", code, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline()
        yield process.kill


STAYER = """import os, sqlite3, sys
database = sqlite3.connect(sys.argv[1], isolation_level=None)
print(flush=True)
for line in sys.stdin:
    try:
        database.execute("insert into note values(?)", [line.strip()])
        print(line.strip(), flush=True)
    except sqlite3.Error:
        print(flush=True)
database.close()"""


class Stayer:
    """A program that may have to wait for its database, keeps it open, and notes the rows that it has committed."""

    def __init__(self, path, rows, folder=None):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        self.process, self.rows = subprocess.Popen([sys.executable, "-c", STAYER, path], cwd=folder, **pipes), rows

    def wait_until_open(self):
        assert self.process.stdout.readline()

    def commit(self, text):
        print(text, file=self.process.stdin, flush=True)
        self.rows.update(self.process.stdout.readline().split())

    def close(self):
        if self.process.returncode is None:
            self.process.communicate()


def rows_under(folder):
    """Of every sound database, each read from a copy with the logs that lie beside it. The peer must have stopped."""
    rows = set()
    for path in folder.rglob("*"):
        if not path.is_file() or not path.read_bytes().startswith(b"SQLite format 3"):
            continue
        with tempfile.TemporaryDirectory() as probe:
            for suffix in ("", "-wal", "-journal"):
                with suppress(FileNotFoundError):
                    shutil.copyfile(f"{path}{suffix}", Path(probe, "db" + suffix))
            with closing(sqlite3.connect(Path(probe, "db"))) as database, suppress(sqlite3.DatabaseError):
                if database.execute("pragma integrity_check").fetchall() == [("ok",)]:
                    rows |= {text for (text,) in database.execute("select text from note")}
    return rows


def kill_children(peer):
    """Among them is the heir, which would otherwise finish what a kill of the peer cuts short."""
    for children in Path(f"/proc/{peer.process.pid}/task").glob("*/children"):
        for child in children.read_text().split():
            os.kill(int(child), signal.SIGKILL)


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
