"""The programs that people run on installed files, the bundles that they need, and the search for what they wrote."""

import itertools
import re
import shutil
import sqlite3
import subprocess
import sys
import tempfile
from contextlib import closing, suppress
from pathlib import Path
from random import Random

from . import trees
from .fleet import Fleet, Machine
from .history import LOGS

# The kinds of program.py, each with the entry that it uses in a folder. A bundle of one file is a database.
USES = [("append", "log.txt"), ("patch", "table.bin"), ("mapping", "mapped.bin"), ("save", "form.txt")]
USES += [("add", "."), ("add", "tiles"), ("database", "wal.db"), ("idle database", "wal.db"), ("database", "delete.db")]
MARK = re.compile(rb"mark-\d{8}-end")
SLOT_BYTES, TABLE_BYTES = 32, 65536
_numbers = itertools.count()


def make_database(path: Path, mode: str, size: int, random: Random) -> None:
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute("pragma synchronous = off")
        connection.execute(f"pragma journal_mode = {mode}")
        connection.execute("create table marks (mark)")
        connection.execute("create table doses as select ?", [random.randbytes(size)])


def make_folder(top: Path, last: Path | None, size: int, random: Random) -> None:
    """About half of the files are those of `last`, so a peer links them into the next version while they are in use."""
    sizes = {"large.bin": size, "log.txt": 500, "table.bin": TABLE_BYTES, "mapped.bin": TABLE_BYTES, "form.txt": 900}
    sizes |= {"cache.bin": 100, "wal.db": 9000, "delete.db": 9000} | {f"tiles/{i}": 2000 for i in range(8)}
    (top / "tiles").mkdir(parents=True)
    (top / "edition").write_text(top.name)
    for entry, length in sizes.items():
        if last and random.random() < 0.5:
            shutil.copyfile(last / entry, top / entry)
        elif entry.endswith(".db"):
            make_database(top / entry, entry.removesuffix(".db"), length, random)
        else:
            (top / entry).write_bytes(random.randbytes(length))


def leave_log(path: Path) -> None:
    """As a program leaves a database when it crashes."""
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute("insert into doses values (500)")
        files = {file: file.read_bytes() for file in (path, Path(f"{path}-wal"))}
    for file, data in files.items():
        file.write_bytes(data)


def scraps_beside(path: Path) -> list[Path]:
    """What SQLite leaves beside a database, and holds no row: the log's index, and logs that are empty."""
    logs = [Path(f"{path}{log}") for log in LOGS]
    return [Path(f"{path}-shm"), *(log for log in logs if not trees.has_content(log))]


class Program:
    """It acts only when it is told to, so the history has each write in its place."""

    def __init__(self, fleet: Fleet, machine: Machine, top: Path, kind: str, entry: str) -> None:
        self.machine, self._fleet, self._top, self._entry = machine, fleet, top, entry
        self.kind = kind.removeprefix("idle ")
        self._number, self.path = next(_numbers), top / entry
        command = [sys.executable, "-I", "-S", str(Path(__file__).with_name("program.py")), kind, str(self.path)]
        pipe = subprocess.PIPE
        self._process = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=subprocess.DEVNULL, bufsize=0)
        self.running = True
        if not self._says(b"open\n"):
            self.end()
        elif kind == "database":  # which makes its log's files
            self._note_change(entry)

    def write(self) -> None:
        if not self.running:
            return
        assert self._process.stdin
        number = next(_numbers)
        mark = f"mark-{number:08}-end"
        with suppress(BrokenPipeError):
            self._process.stdin.write(f"{mark} {number * SLOT_BYTES % TABLE_BYTES}\n".encode())
        saved = self._says(b"saved\n")
        self._note_change(str(Path(self._entry, mark)) if self.kind == "add" else self._entry)
        if saved:  # a shell's marks are separate files, and any other program's belong together
            work = number if self.kind == "add" else self._number
            self._fleet.note("wrote", self.machine, work=work, how=self.kind, top=str(self._top), mark=mark)
        else:
            self.end()

    def end(self, crash: bool = False) -> None:
        if self.running:
            self.running = False
            if crash:
                self._process.kill()
            self._process.communicate()
            if self.kind == "database":  # which may fold its log
                self._note_change(self._entry)

    def _says(self, line: bytes) -> bool:
        assert self._process.stdout
        return self._process.stdout.readline() == line

    def _note_change(self, entry: str) -> None:
        about = {"how": self.kind, "top": str(self._top), "entry": entry, "left": None}
        self._fleet.note("damage", self.machine, place="installed", **about)


def find_marks(out: Path) -> dict[str, list[str]]:
    """By file. A database counts only for the rows that SQLite gives from a sound copy of it, with its logs."""
    found = {}
    for path in trees.files(out):
        data = path.read_bytes()
        if data.startswith(b"SQLite format 3"):
            found[str(path.relative_to(out))] = _rows(path)
        elif not path.name.endswith(LOGS):
            found[str(path.relative_to(out))] = [mark.decode() for mark in MARK.findall(data)]
    return {path: marks for path, marks in found.items() if marks}


def _rows(path: Path) -> list[str]:
    with tempfile.TemporaryDirectory() as folder, suppress(sqlite3.DatabaseError):
        for suffix in ("", *LOGS):
            with suppress(FileNotFoundError):
                shutil.copyfile(f"{path}{suffix}", f"{folder}/copy{suffix}")
        with closing(sqlite3.connect(f"{folder}/copy")) as connection:
            if connection.execute("pragma integrity_check").fetchall() == [("ok",)]:
                return [mark for (mark,) in connection.execute("select mark from marks")]
    return []
