"""Known issues in what the peer can see of other programs. See README.md."""

import os
import signal
from contextlib import suppress

from harness import expect, known_bug, wait_until, write_random
from mounted import mapped, mounted
from trees import files_under


@known_bug("a peer that may not examine a program misses a file which that has open under another letter case")
def test_a_file_that_another_user_has_open_on_exfat_is_not_deleted(fleet, tmp_path):
    tree = write_random(tmp_path / "tree/Log.csv", 1000).parent
    source, peer = fleet.source(write_random(tree / "A", 100).parent), fleet.machine()

    def left():
        return {path.name for path in files_under(peer.out / "_versions")}

    with mounted("exfat", peer.out):
        peer.launch(["setpriv", "--bounding-set=-sys_ptrace", *peer.command(peers=[source])])
        peer.wait_for("complete")
        writer = os.open(peer.out / "maps/log.csv", os.O_WRONLY | os.O_APPEND)
        try:
            source.publish(write_random(tree / "A", 100, seed=2).parent)
            peer.wait_for("complete", version=2)
            wait_until(lambda: "Log.csv" in str(peer.status()) or not left(), "the pruning")
            expect(left() == {"Log.csv"}, "what the program writes now is lost")
        finally:
            with suppress(OSError):  # the driver dies of that deletion
                os.close(writer)


@known_bug("a write through a mapping that is undone with its date does not keep a command's run from counting")
def test_a_run_does_not_count_if_a_file_was_written_through_a_mapping_and_put_back(fleet, tmp_path):
    signed, laptop = write_random(tmp_path / "tree/doses", 5000), fleet.machine()
    hook = f"cd {tmp_path}; echo >> runs; until [ -e end ]; do sleep .01; done"
    with mounted("ext4", laptop.out):
        laptop.start("--on-complete", hook, peers=[fleet.source(signed.parent)])
        wait_until((tmp_path / "runs").exists, "the command")
        laptop.process.send_signal(signal.SIGSTOP)
        os.waitpid(laptop.process.pid, os.WUNTRACED)
        before = (installed := laptop.out / "maps/doses").stat()
        for start in (b"mine", signed.read_bytes()[:4]):
            with mapped(installed) as write:
                write(start)
        os.utime(installed, ns=(before.st_atime_ns, before.st_mtime_ns))
        laptop.process.send_signal(signal.SIGCONT)
        (tmp_path / "end").touch()
        laptop.wait_for("hook", exit_code=0)
    expect(len((tmp_path / "runs").read_text()) > 1, "the first run counts")
