"""Builds programs from a copy of the source in which one thing has been changed. JOBS sets how many cores to use."""

import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parent.parent
JOBS = os.environ.get("JOBS", str(os.cpu_count()))


class Edit(NamedTuple):
    path: str
    sound: str
    broken: str

    def applies(self) -> bool:
        return (ROOT / self.path).read_text().count(self.sound) == 1


def chosen(known: list[str]) -> list[str]:
    """The names on the command line, or all."""
    if unknown := set(sys.argv[1:]) - set(known):
        sys.exit(f"there is no {unknown.pop()}: choose from {' '.join(known)}")
    return sys.argv[1:] or known


@contextmanager
def source_copy() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="kestrel-mutant-") as folder:
        copy = Path(folder) / "source"
        shutil.copytree(
            ROOT, copy, ignore=lambda at, found: [n for n in found if at == str(ROOT) and n.startswith(("build", "."))]
        )
        # A removal can leave a variable unused.
        configure = ["cmake", "--preset", "develop", "-DCMAKE_CXX_FLAGS=-w"]
        subprocess.run(configure, cwd=copy, check=True, stdout=subprocess.DEVNULL)
        yield copy


@contextmanager
def changed(copy: Path, edits: list[Edit]) -> Iterator[None]:
    before = {edit.path: (copy / edit.path).read_text() for edit in edits}
    for edit in edits:
        text = (copy / edit.path).read_text()
        if text.count(edit.sound) != 1:
            sys.exit(f"{edit.path} no longer has exactly one {edit.sound!r}")
        (copy / edit.path).write_text(text.replace(edit.sound, edit.broken))
    yield
    for path, text in before.items():
        (copy / path).write_text(text)


def built(copy: Path, program: str, *other_targets: str) -> str:
    """Gives the program's path."""
    build = copy / "build-develop"
    subprocess.run(
        ["ninja", "-C", build, "-j", JOBS, "--quiet", program, *other_targets], check=True, stdout=sys.stderr
    )
    return str(build / program)


def output_of_failure(command: list[str]) -> str | None:
    ran = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    return (ran.stdout or "it crashed") if ran.returncode != 0 else None


def complaint(copy: Path, program: str, arguments: list[str]) -> str | None:
    """Builds and runs a program, and gives its output if it fails."""
    return output_of_failure([built(copy, program), *arguments])
