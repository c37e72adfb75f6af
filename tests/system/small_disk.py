"""Disks that a test can fill, and that nothing else sees."""

import subprocess
from pathlib import Path

from test_field import skip_unless_able_to_mount


class SmallDisk:
    """A file system in memory that lies over a folder, in a mount namespace of its own."""

    def __init__(self, folder, size="4M"):
        skip_unless_able_to_mount()
        folder.mkdir(exist_ok=True)
        script = f'mount -t tmpfs -o size={size} none "$0" && echo && exec cat'
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self._holder = subprocess.Popen(["unshare", "--mount", "sh", "-c", script, folder], **pipes)
        assert self._holder.stdout.readline()
        self.enter = ["nsenter", f"--mount=/proc/{self._holder.pid}/ns/mnt"]
        self.folder = Path(f"/proc/{self._holder.pid}/root{folder}")

    def fill(self):
        subprocess.run(["sh", "-c", 'cat /dev/zero >> "$0"', self.folder / "ballast"], capture_output=True, check=False)

    def free(self):
        (self.folder / "ballast").unlink()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._holder.communicate()
