"""Makes the bundles' files, and hashes what peers install. It shares no code with the program."""

import hashlib
import os
import shutil
import stat
from contextlib import suppress
from pathlib import Path
from random import Random

from .history import LOGS, Snapshot


def entries(top: Path) -> list[Path]:
    """`top` and all below it, without following links."""
    if top.is_symlink() or not top.is_dir():
        return [top] if os.path.lexists(top) else []
    try:
        children = sorted(top.iterdir())
    except (FileNotFoundError, NotADirectoryError):
        return []
    return [top, *(entry for child in children for entry in entries(child))]


def shown(top: Path) -> Path:
    """Where a link into `_versions` leads, if it leads anywhere. Any other path is itself."""
    with suppress(OSError):
        if (text := os.readlink(top)).startswith("_versions/") and os.path.lexists(top.parent / text):
            return top.parent / text
    return top


def files(top: Path) -> list[Path]:
    """By the paths that programs use, which lead through `top`."""
    real = shown(top)
    return [top / entry.relative_to(real) for entry in entries(real) if entry.is_file() and not entry.is_symlink()]


def open_now(path: str, flags: int) -> int:
    """Fails rather than wait for a lease, which a paused peer may hold."""
    return os.open(path, flags | os.O_NONBLOCK)


def describe(path: Path) -> str:
    try:
        mode = path.lstat().st_mode
        if stat.S_ISLNK(mode):
            return f"link {os.readlink(path)}"
        if stat.S_ISDIR(mode):
            return "folder"
        with path.open("rb") as file:
            digest = hashlib.file_digest(file, "sha256").hexdigest()
        return f"{'program' if mode & stat.S_IXUSR else 'file'} {digest}"
    except (FileNotFoundError, NotADirectoryError):
        return "gone"


def snapshot(top: Path) -> Snapshot:
    """Starts again if another tree takes the name meanwhile, since the walk would have seen some of each."""
    while True:
        before, real = _inode(top), shown(top)
        found = {str(entry.relative_to(real)): describe(entry) for entry in entries(real)}
        found |= {log: describe(Path(f"{real}{log}")) for log in LOGS if has_content(Path(f"{real}{log}"))}
        if (_inode(top), shown(top)) == (before, real):
            return found


def has_content(path: Path) -> bool:
    try:
        return path.lstat().st_size > 0
    except FileNotFoundError:
        return False


def _inode(path: Path) -> int | None:
    try:
        return path.lstat().st_ino
    except FileNotFoundError:
        return None


def _sockets(folder: str, names: list[str]) -> list[str]:
    return [name for name in names if Path(folder, name).is_socket()]


def copy(source: Path, target: Path) -> None:
    if source.is_dir():
        shutil.copytree(source, target, symlinks=True, ignore=_sockets)
    else:
        shutil.copy2(source, target)


def remove(path: Path) -> None:
    if path.is_dir() and not path.is_symlink():
        shutil.rmtree(path)
    else:
        path.unlink(missing_ok=True)


def make_first(top: Path, size: int, random: Random) -> None:
    """One file, or a folder with each thing that a bundle can hold."""
    if random.random() < 0.3:
        top.write_bytes(random.randbytes(size))
        return
    for folder in ("tiles/north", "tiles/south", "nothing"):
        (top / folder).mkdir(parents=True)
    (top / "large.bin").write_bytes(random.randbytes(size // 2))
    (top / "notes.txt").write_text(random.randbytes(size // 16).hex())
    (top / "tool").write_bytes(random.randbytes(size // 8))
    (top / "tool").chmod(0o755)
    count = random.choice([3, 12, 60])
    for i in range(count):
        tile = top / "tiles" / random.choice(["north", "south"]) / f"tile {i}"
        tile.write_bytes(random.randbytes(random.randint(1, size // 2 // count)))
    (top / "empty").touch()
    (top / "latest").symlink_to("large.bin")


def make_next(last: Path, top: Path, random: Random) -> None:
    """Most files keep their names and sizes, so that a mixture of two versions would look whole."""
    copy(last, top)
    changed_share = random.choice([0.1, 0.5, 1.0])
    for path in files(top):
        if random.random() < changed_share or path == top:
            data = bytearray(path.read_bytes())
            length = random.choice([min(len(data), 100), len(data) // 2, len(data)])
            at = random.randint(0, len(data) - length)
            data[at : at + length] = random.randbytes(length)
            path.write_bytes(data)
    if top.is_dir() and random.random() < 0.5:
        random.choice(files(top / "tiles")).rename(top / "tiles" / f"moved {random.getrandbits(32)}")


def grow_to_new_size(top: Path, taken: set[int]) -> None:
    """Progress names no hash, so only its total tells apart two versions that share a number."""
    while sum(path.stat().st_size for path in files(top)) in taken:
        with files(top)[-1].open("ab") as file:
            file.write(b"+")
