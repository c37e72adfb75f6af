"""`publish` beside a peer that does not answer."""

import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from harness import kestrel, wait_until, write_random
from mounted import mounted, run
from small_disk import SmallDisk

CHURN = """import ctypes, itertools, sys
libc, remount = ctypes.CDLL(None), 32
for pages in itertools.count(1):
    assert libc.mount(None, sys.argv[1].encode(), None, remount, b"nr_blocks=%d" % pages) == 0"""


def test_mounts_that_change_do_not_pass_for_a_peer_with_other_mounts(fleet, tmp_path):
    path, machines = write_random(tmp_path / "bundle", 1000), [fleet.machine() for _ in range(12)]
    with SmallDisk(tmp_path / "disk") as disk:
        for machine in machines:
            machine.launch([*disk.enter, *machine.command()])
            machine.wait_for("listening")
            machine.process.send_signal(signal.SIGSTOP)

        def publish(machine):
            return kestrel("publish", path, "--name", "maps", "--key", fleet.key, *machine.places[:6], under=disk.enter)

        with subprocess.Popen([*disk.enter, sys.executable, "-c", CHURN, tmp_path / "disk"]) as churn:
            try:
                with ThreadPoolExecutor(len(machines)) as pool:
                    assert [done.returncode for done in pool.map(publish, machines)] == [0] * len(machines)
                assert churn.poll() is None
            finally:
                churn.kill()


def test_a_list_of_locks_that_has_skipped_the_peer_is_read_again(fleet, tmp_path):
    path, machine, trace = write_random(tmp_path / "bundle", 1000), fleet.machine(), tmp_path / "trace"
    machine.start().wait_for("listening")
    machine.process.send_signal(signal.SIGSTOP)
    # The first readings come back empty.
    skipping = ["strace", "-f", "-o", trace, "-P", "/proc/locks", "-e", "inject=read,pread64:retval=0:when=1..5"]
    kestrel("publish", path, "--name", "maps", "--key", fleet.key, *machine.places[:6], under=skipping)
    assert trace.read_text().count("INJECTED") == 5


def test_a_peer_that_started_on_a_full_disk_answers_once_there_is_room(fleet, tmp_path):
    path, machine = write_random(tmp_path / "bundle", 1000), fleet.machine()
    with mounted("tmpfs", machine.state):
        machine.start().wait_for("listening")
        machine.stop()
        disk = os.statvfs(machine.state)
        run("mount", "-o", f"remount,nr_inodes={disk.f_files - disk.f_ffree + 8}", machine.state)
        with suppress(OSError):
            for number in range(100):
                (machine.state / f"ballast{number}").touch()
        machine.launch(["unshare", "--mount", *machine.command()])
        machine.wait_for("listening")
        assert not (machine.state / "control").exists()
        run("mount", "-o", "remount,nr_inodes=10000", machine.state)
        wait_until((machine.state / "control").exists)
        assert machine.publish(path)["serving"]
        machine.stop()
