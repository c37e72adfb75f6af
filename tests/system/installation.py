"""A system that Kestrel can be installed on: a mount namespace with overlays on all that the installers write."""

import platform
import shutil
import subprocess
from pathlib import Path

from harness import KESTREL
from test_field import skip_unless_able_to_mount

PACKAGING = Path(__file__).parents[2] / "packaging"
FILES = {
    "lib/systemd/system/kestrel.service": "kestrel.service",
    "lib/sysusers.d/kestrel.conf": "sysusers.conf",
    "share/kestrel/kestrel.toml": "kestrel.toml",
    "share/kestrel/set-up-service": "set-up-service",
}
PRIVATE = """
mount -t tmpfs none "$0"
for top in etc usr; do
  mkdir "$0/$top" "$0/$top.work"
  mount -t overlay none -o "lowerdir=/$top,upperdir=$0/$top,workdir=$0/$top.work" "/$top"
done
mkdir "$0/run" "$0/lib" "$0/log" "$0/srv"
for top in /var/lib /var/log /srv /run; do mount --bind "$0/${top##*/}" "$top"; done
rm -rf /etc/kestrel
echo
exec cat
"""


class System:
    def __init__(self, folder):
        skip_unless_able_to_mount()
        self.folder = folder
        for name in ("layers", "stubs", "stick"):
            (folder / name).mkdir(parents=True)
        command = ["unshare", "--mount", "sh", "-ec", PRIVATE, folder / "layers"]
        self._holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._holder.stdout.readline()
        path = f"PATH={folder}/stubs:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
        self.enter = ["nsenter", f"--mount=/proc/{self._holder.pid}/ns/mnt", "env", "-i", path, "HOME=/srv"]
        self.stub("sync", "")  # which would save other tests' writes too
        self.stub_systemctl(252)
        self._make_stick()

    def stub(self, name, script):
        (self.folder / "stubs" / name).write_text(f"#!/bin/sh\n{script}\n")
        (self.folder / "stubs" / name).chmod(0o755)

    def stub_systemctl(self, release):
        self.stub("systemctl", f'echo "$*" >>/run/systemctl; [ "$1" != --version ] || echo "systemd {release} (x)"')

    def run(self, script, check=True):
        done = subprocess.run([*self.enter, "sh", "-ec", script], capture_output=True, text=True, check=False)
        assert not check or done.returncode == 0, done.stderr
        return done

    def install(self, fleet_file="", check=True):
        return self.run(f"sh {self.folder}/stick/install.sh {fleet_file}", check)

    def _make_stick(self):
        files = self.folder / "files"
        for name, source in {**FILES, "bin/kestrel": shutil.which(KESTREL)}.items():
            (files / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(Path(source).resolve() if name == "bin/kestrel" else PACKAGING / source, files / name)
        shutil.copy(PACKAGING / "static/install.sh", self.folder / "stick")
        archive, names = f"kestrel-{platform.machine()}.tar.gz", " ".join([*FILES, "bin/kestrel"])
        self.run(f"cd {self.folder}/stick; tar -czf {archive} -C {files} {names}; sha256sum {archive} >SHA256SUMS")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._holder.communicate()
