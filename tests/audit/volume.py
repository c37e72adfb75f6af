"""A real file system in an image file, whose power can be cut. It needs root, and a mount namespace of its own."""

import ctypes
import fcntl
import os
import struct
import subprocess
from contextlib import suppress
from pathlib import Path

KINDS = ["ext4", "xfs"]
SIZE = 400_000_000  # XFS takes no less than 300 MiB. The image is sparse
SHUT_DOWN, WITHOUT_FLUSHING = 0x8004587D, 2  # EXT4_IOC_SHUTDOWN, which is XFS_IOC_GOINGDOWN too
NEW_MOUNTS, DETACH = 0x20000, 2  # CLONE_NEWNS, MNT_DETACH


def hide_mounts(folders: list[Path]) -> None:
    """From this process. A peer syncs every disk after a hook, and must not save or hold another machine's."""
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.unshare(NEW_MOUNTS) or any(libc.umount2(bytes(folder), DETACH) for folder in folders):
        raise OSError(ctypes.get_errno(), "cannot hide the other machines' disks")


class Volume:
    def __init__(self, folder: Path, kind: str) -> None:
        self._folder, self._image = folder, folder.with_suffix(".image")
        with self._image.open("xb") as file:
            file.truncate(SIZE)
        subprocess.run([f"mkfs.{kind}", "-q", self._image], check=True)
        self._mount()

    def cut_power(self) -> None:
        """Nothing more reaches the image: neither cached data nor the journal."""
        if not self._folder.is_mount():
            raise RuntimeError(f"{self._folder} is not mounted, so this would shut down the machine's own disk")
        descriptor = os.open(self._folder, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSHING))
        finally:
            os.close(descriptor)

    def restore_power(self) -> None:
        subprocess.run(["umount", self._folder], check=True)
        self._mount()

    def sync(self) -> None:
        subprocess.run(["sync", "--file-system", self._folder], check=True)

    def fill(self) -> None:
        with (self._folder / "ballast").open("ab") as file:
            for size in (1 << 24, 1 << 20, 1 << 16, 1 << 12):
                with suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), file.seek(0, os.SEEK_END), size)

    @property
    def full(self) -> bool:
        return (self._folder / "ballast").exists()

    def make_room(self) -> None:
        if self.full:
            (self._folder / "ballast").unlink()
            self.sync()

    def _mount(self) -> None:
        subprocess.run(["mount", "-o", "loop", self._image, self._folder], check=True)
