"""A user's program, run as a process of its own: KIND PATH. It opens PATH at once, and keeps it until its input ends.

Each line of input is a mark and a free offset. It answers "saved" only once the mark is durable, and dies of any error.
"""

import mmap
import os
import sqlite3
import sys
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, closing, contextmanager
from functools import partial

Write = Callable[[bytes, int], None]


@contextmanager
def append(path: str) -> Iterator[Write]:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_SYNC)
    yield lambda mark, _: _write_all(descriptor, mark)


@contextmanager
def patch(path: str) -> Iterator[Write]:
    """Puts the date back, so that only the bytes and the time of change show its work."""
    descriptor = os.open(path, os.O_WRONLY)

    def write(mark: bytes, offset: int) -> None:
        before = os.fstat(descriptor)
        os.lseek(descriptor, offset, os.SEEK_SET)
        _write_all(descriptor, mark)
        os.utime(descriptor, ns=(before.st_atime_ns, before.st_mtime_ns))
        os.fsync(descriptor)

    yield write


@contextmanager
def mapping(path: str) -> Iterator[Write]:
    with open(path, "r+b") as file:
        memory = mmap.mmap(file.fileno(), 0)

    def write(mark: bytes, offset: int) -> None:
        memory[offset : offset + len(mark)] = mark
        memory.flush()

    yield write


@contextmanager
def save(path: str) -> Iterator[Write]:
    """An editor, which stays in the folder that it was started in, and saves by renaming."""
    folder, name = os.path.split(path)
    os.chdir(folder)

    def write(mark: bytes, _: int) -> None:
        with open(name, "rb") as file:
            _create(name + "~", file.read() + mark)
        os.rename(name + "~", name)
        _sync_folder()

    yield write


@contextmanager
def add(path: str) -> Iterator[Write]:
    """A shell, which stays in its folder too. Each mark is a file of that name."""
    os.chdir(path)

    def write(mark: bytes, _: int) -> None:
        _create(mark.decode(), mark)
        _sync_folder()

    yield write


@contextmanager
def database(path: str, reads_at_once: bool = True) -> Iterator[Write]:
    """SQLite opens the file at once, but its log, by name, only at the first statement."""
    with closing(sqlite3.connect(f"file:{path}?mode=rw", uri=True, isolation_level=None)) as connection:
        if reads_at_once:
            connection.execute("select count(*) from marks").fetchall()

        def write(mark: bytes, _: int) -> None:
            connection.execute("pragma synchronous = extra")
            connection.execute("insert into marks values (?)", [mark.decode()])

        yield write


def _write_all(descriptor: int, data: bytes) -> None:
    if os.write(descriptor, data) != len(data):
        raise OSError("a short write")


def _create(name: str, data: bytes) -> None:
    with open(name, "wb", buffering=0) as file:
        _write_all(file.fileno(), data)
        os.fsync(file)


def _sync_folder() -> None:
    descriptor = os.open(".", os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


KINDS: dict[str, Callable[[str], AbstractContextManager[Write]]] = {
    "append": append,
    "patch": patch,
    "mapping": mapping,
    "save": save,
    "add": add,
    "database": database,
    "idle database": partial(database, reads_at_once=False),
}

if __name__ == "__main__":
    with KINDS[sys.argv[1]](sys.argv[2]) as write_mark:
        print("open", flush=True)
        for line in sys.stdin:
            write_mark(line.split()[0].encode(), int(line.split()[1]))
            print("saved", flush=True)
