"""What other programs, users and failing disks do to one file."""

import mmap
import os
from collections.abc import Callable
from pathlib import Path
from random import Random

from . import trees

Harm = Callable[[Path, Random], None]


def edit(path: Path, random: Random) -> None:
    with open(path, "r+b", opener=trees.open_now) as file:
        at = random.randrange(max(1, file.seek(0, os.SEEK_END)))
        file.seek(at)
        old = file.read(1) or b"\0"
        file.seek(at)
        file.write(bytes([old[0] ^ random.randint(1, 255)]))


def rot(path: Path, random: Random) -> None:
    """Leaves the size and the date as they were."""
    before = path.stat()
    edit(path, random)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def edit_mapped(path: Path, random: Random) -> None:
    with open(path, "r+b", opener=trees.open_now) as file, mmap.mmap(file.fileno(), 0) as memory:
        memory[random.randrange(len(memory))] ^= random.randint(1, 255)


def truncate(path: Path, random: Random) -> None:
    with open(path, "r+b", opener=trees.open_now) as file:
        file.truncate(random.randrange(file.seek(0, os.SEEK_END)))


def append(path: Path, random: Random) -> None:
    with open(path, "r+b", opener=trees.open_now) as file:
        file.seek(0, os.SEEK_END)
        file.write(random.randbytes(16))


def replace(path: Path, random: Random) -> None:
    """Another file of the same size, mode and date, as a careful editor or rsync would leave."""
    before, new = path.stat(), path.with_name(path.name + "~")
    new.write_bytes(random.randbytes(max(before.st_size, 1)))
    new.chmod(before.st_mode)
    os.utime(new, ns=(before.st_atime_ns, before.st_mtime_ns))
    new.rename(path)


def delete(path: Path, _: Random) -> None:
    """Of a bundle of one file it takes the bytes too, since the link alone would just be put back."""
    if (real := trees.shown(path)) != path:
        real.unlink()
    path.unlink()


def toggle_mode(path: Path, _: Random) -> None:
    path.chmod(path.stat().st_mode ^ 0o111)


def add(path: Path, random: Random) -> None:
    path.write_bytes(random.randbytes(100))


OF_BYTES: list[Harm] = [edit, rot, edit_mapped, truncate, append, replace]
OF_FILES: list[Harm] = [*OF_BYTES, edit, rot, delete, toggle_mode]
