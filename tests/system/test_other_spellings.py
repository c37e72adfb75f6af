"""On a FUSE drive that ignores letter case, a lease misses a program that has spelt the path in another way."""

import subprocess
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from cards import like_the_service, pass_a_restart
from databases import Site, program
from harness import wait_until, write_random
from mounted import mapped, mounted
from trees import files_under
from work import withdraw

CONTAINED = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"]


@contextmanager
def whole_machine(folder):
    """Gives the words that run a command where root may examine every process, which a test's host need not allow.

    It is a process table of its own, with a stand-in for the kernel's first thread.
    """
    (thread := folder / "kthreadd").symlink_to("/bin/sleep")
    with subprocess.Popen([*CONTAINED, "sh", "-c", f"{thread} infinity & wait"]) as holder:
        try:
            first = wait_until(Path(f"/proc/{holder.pid}/task/{holder.pid}/children").read_text).strip()
            name = Path(f"/proc/{first}/root/proc/2/comm")
            wait_until(
                lambda: Path(f"/proc/{first}/task/{first}/children").read_text() and "kthreadd" in name.read_text()
            )
            yield ["nsenter", "--pid", "--mount", "--target", first]
        finally:
            holder.kill()


@contextmanager
def writer(inside, path):
    """Has the file open, and adds a line when the block ends."""
    command = [*inside, "sh", "-c", 'exec 3>>"$0"; echo; cat; echo a note >&3', path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program:
        program.stdout.readline()
        yield


@pytest.mark.parametrize("use", ["opens", "maps", "appends"])
def test_an_old_file_is_deleted_only_after_a_restart(fleet, tmp_path, use):
    tree = write_random(tmp_path / "tree/Log.csv", 1000).parent
    source, peer = fleet.source(write_random(tree / "A", 100).parent), fleet.machine()
    with mounted("exfat", peer.out):
        like_the_service(peer).start(peers=[source])
        log = Path(peer.wait_for("complete")["path"], "log.csv").resolve()
        signed, line = (tree / "Log.csv").read_bytes(), b"a note\n" if use == "appends" else b""
        with mapped(log) if use == "maps" else open(log, "ab") as file:
            source.publish(write_random(tree / "A", 100, seed=2).parent)
            peer.wait_for("complete", version=2)
            wait_until(lambda: "restarted" in peer.log() or not log.parent.exists(), "the pruning")
            assert len([path for path in files_under(peer.out / "_versions") if path.name == "Log.csv"]) == 2
            assert log.read_bytes() == signed
            if line:
                file.write(line)
        pass_a_restart(peer)
        wait_until(lambda: len(files_under(peer.out / "_versions")) == 2 + bool(line), "the untouched old files to go")
        assert not line or log.read_bytes() == signed + line
        peer.stop()


def test_root_in_a_container_waits_too_since_it_sees_no_program_outside(fleet, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "tree/Log.csv", 1000).parent), fleet.machine()
    with mounted("exfat", peer.out):
        peer.launch([*CONTAINED, *peer.command(peers=[source])])
        log = Path(peer.wait_for("complete")["path"], "log.csv").resolve()
        with open(log, "ab"):
            withdraw(source)
            peer.wait_for_log("restarted")
            assert log.exists()
        peer.kill()


def test_a_database_holds_an_update(fleet):
    peer = fleet.machine()
    with mounted("exfat", peer.out):
        site = Site(fleet, journal="delete", peer=peer)
        with program(site.name / "NOTES"):
            site.update()
            site.wait_until_held()
        site.settled_rows()


def test_it_need_not_wait_where_letter_case_counts(fleet, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "tree/old", 1000).parent), fleet.machine()
    with mounted("ntfs", peer.out):
        peer.launch(peer.command(peers=[source]))
        peer.wait_for("complete")
        source.publish(write_random(tmp_path / "other/new", 1000, seed=2).parent, "maps", "--allow-shrink")
        peer.wait_for("complete", version=2)
        wait_until(lambda: [path.name for path in files_under(peer.out / "_versions")] == ["new"], "the pruning")
        peer.stop()


def test_a_peer_that_examines_every_process_needs_no_restart(fleet, tmp_path):
    """The card has room for three versions."""
    source, peer = fleet.machine().start(), fleet.machine()
    with mounted("exfat", peer.out), whole_machine(tmp_path) as inside:
        peer.launch([*inside, *peer.command(peers=[source])])
        for version in range(1, 6):
            source.publish(write_random(tmp_path / f"v{version}", 17_000_000, version))
            peer.wait_for("complete", version=version)
        withdraw(source)
        peer.wait_for("withdrawn")
        assert not list(peer.out.glob("_versions/maps/*/maps"))


@pytest.mark.parametrize("opened", ["before the update", "at the last moment"])
def test_such_a_peer_keeps_a_file_that_is_open_under_another_spelling(fleet, barrier, tmp_path, opened):
    tree = write_random(tmp_path / "tree/Log.csv", 1000).parent
    source, peer = fleet.source(write_random(tree / "A", 100).parent), fleet.machine()
    with mounted("exfat", peer.out), whole_machine(tmp_path) as inside, ExitStack() as programs:
        peer.launch([*inside, *peer.command(peers=[source])], env=barrier.env())
        old = Path(peer.wait_for("complete")["path"]).resolve()
        if opened == "before the update":
            programs.enter_context(writer(inside, old / "log.csv"))
            source.publish(write_random(tree / "A", 100, seed=2).parent)
        else:
            with barrier.before("rename", old.parent / "*-Log.csv") as deleting:
                source.publish(write_random(tree / "A", 100, seed=2).parent)
                deleting.wait()
                programs.enter_context(writer(inside, old / "log.csv"))
        wait_until(lambda: not (old / "A").exists() and not list(old.parent.glob("*-*")), "the pruning")
        programs.close()
        wait_until(lambda: (old / "Log.csv").read_bytes().endswith(b"a note\n"), "the note to show")


def test_any_other_peer_says_that_a_restart_frees_a_full_card(fleet, tmp_path):
    source, peer = fleet.machine().start(), fleet.machine()
    with mounted("exfat", peer.out):
        like_the_service(peer).start(peers=[source])
        for version in range(1, 5):
            source.publish(write_random(tmp_path / f"v{version}", 17_000_000, version))
            peer.wait_for("complete", version=min(version, 3))
        wait_until(lambda: "A restart of this machine" in (peer.status()[0]["problem"] or ""), "status to say so")
        pass_a_restart(peer)
        peer.wait_for("complete", version=4)
        peer.stop()
