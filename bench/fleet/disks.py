"""Gives each peer an ext4 of its own, on a thin disk."""

import subprocess
import sys
from pathlib import Path

from processes import start_service, wait_until


def run(*words: object) -> str:
    return subprocess.check_output([*map(str, words)], text=True).strip()


def mount(tool: Path, data: Path, homes: list[Path], gb: float) -> None:
    for folder in ("fuse", "spill"):
        (data / folder).mkdir()
    start_service(data, "thin-disk", [tool, "serve", data / "fuse", data / "spill", len(homes), round(gb * 1e9)])
    if not wait_until((data / "fuse/0").exists, 60):
        sys.exit(f"fleet-rig: there is no FUSE mount: see {data}/thin-disk.log")
    for number, home in enumerate(homes):
        device = run("losetup", "--find", "--show", "--direct-io=on", "--sector-size", 4096, data / f"fuse/{number}")
        try:
            run("mkfs.ext4", "-q", "-m0", "-i16384", "-Jsize=32", "-Enodiscard,assume_storage_prezeroed=1", device)
            run("mount", "-o", "discard", device, home)
        finally:
            run("losetup", "--detach", device)  # which takes effect when it is unmounted


def unmount(folder: Path) -> None:
    def is_gone() -> bool:
        return not folder.is_mount() or subprocess.run(["umount", "--quiet", folder], check=False).returncode == 0

    if not wait_until(is_gone, 60):
        sys.exit(f"fleet-rig: {folder} is busy")


def remove(data: Path) -> None:
    for folder in [*data.glob("homes/*"), data / "fuse"]:
        unmount(folder)
    run("rm", "-rf", "--one-file-system", data / "homes", data / "spill", data / "fuse")
