"""The test bundle. Any machine can write or check it from its size and number of files alone."""

import hashlib
import os
import subprocess
from dataclasses import dataclass
from pathlib import Path

CHUNK_BYTES = 1 << 20


@dataclass(frozen=True)
class File:
    place: int  # in the stream
    size: int
    name: str


def plan(mb: float, count: int, even: bool, version: int, added_mb: float) -> list[File]:
    """Unless they are even, one file has 37% of the bytes, and the nth of the rest has 1/n of the first's."""
    total = round(mb * 1e6)
    sizes = [total * 11 // 30] if count > 1 and not even else []
    weights = [1 if even else 10**12 // rank for rank in range(1, count - len(sizes) + 1)]
    rest, whole = total - sum(sizes), sum(weights)
    sizes += [rest * weight // whole for weight in weights]
    sizes[0] += total - sum(sizes)
    folders = max(97, count // 1000)
    place, files = 4096, []
    for name, size in sorted((f"part{n % folders:04}/file{n:07}.bin", size) for n, size in enumerate(sizes)):
        files.append(File(place, size, name))
        place += size
    return files + [File(n << 40, round(added_mb * 1e6), f"added{n}.bin") for n in range(2, version + 1)]


@dataclass(frozen=True)
class Content:
    tool: Path  # thin-disk
    files: list[File]

    def listing(self) -> bytes:
        return "".join(f"{file.place} {file.size} {file.name}\n" for file in self.files).encode()

    def fill(self, folder: Path) -> None:
        subprocess.run([self.tool, "fill", folder], input=self.listing(), check=True)

    def matches(self, folder: Path) -> bool:
        compared = subprocess.run([self.tool, "compare", folder], input=self.listing(), check=False)
        return compared.returncode == 0 and sum(len(names) for _, _, names in os.walk(folder)) == len(self.files)

    def write_sums(self, path: Path) -> None:
        """As sha256sum reads them."""
        path.with_suffix(".list").write_bytes(self.listing())
        with (
            path.with_suffix(".list").open() as names,
            path.open("w") as sums,
            subprocess.Popen([self.tool, "print"], stdin=names, stdout=subprocess.PIPE) as printer,
        ):
            assert printer.stdout
            for file in self.files:
                digest = hashlib.sha256()
                for done in range(0, file.size, CHUNK_BYTES):
                    digest.update(printer.stdout.read(min(CHUNK_BYTES, file.size - done)))
                sums.write(f"{digest.hexdigest()}  {file.name}\n")
