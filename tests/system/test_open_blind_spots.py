"""Known issues in what the peer can see of other programs. See README.md."""

import os
import signal

from harness import expect, known_bug, wait_until, write_random
from mounted import mapped, mounted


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
