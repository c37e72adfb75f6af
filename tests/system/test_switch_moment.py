"""What programs do in the very moment of a switch.

SQLite before 3.39 seeks a log by the path that it was given, so that path must name the file that it has opened.
"""

import re
import shlex
import subprocess
from contextlib import contextmanager, nullcontext
from pathlib import Path

import pytest
from databases import COMMITTED, Program, Site, rows_under, version_of
from harness import KESTREL, WITHOUT_OVERRIDE, wait_until, write_random
from mounted import mounted, run
from work import WORK, holders

PROGRAM = Path(KESTREL).name[:15]  # as the kernel shortens it


@contextmanager
def switched_under_a_program(site, barrier, call="exchange"):
    """Gives one that waits for the old database, while the peer stands just after the switch."""
    with barrier.after(call, site.name) as switched:
        with barrier.before(call, site.name) as switching:
            site.update()
            switching.wait()
            late = Program(site.database, old=True).at_a_lease()
        switched.wait()
        yield late


@pytest.mark.parametrize("call", ["exchange", "rename"])
def test_a_program_that_comes_in_a_switch_that_is_killed_gets_the_file_that_its_path_names(fleet, barrier, call):
    peer = fleet.machine()
    with mounted("ntfs", peer.out) if call == "rename" else nullcontext():
        site = Site(fleet, under=barrier.under(), peer=peer)
        with switched_under_a_program(site, barrier, call) as late:
            peer.kill()
        with late.opened():
            assert late.run("pragma user_version") == [version_of(site.database)]
            late("old")
        site.start()
        assert site.settled_rows() == {"old"}


@pytest.mark.parametrize("journal", ["wal", "delete"])
@pytest.mark.parametrize("peer", ["runs on", "is killed", "is stopped", "is not root"])
def test_so_do_programs_that_come_on_either_side_of_it(fleet, barrier, peer, journal):
    site = Site(fleet, journal=journal, under=[*barrier.under(), *(WITHOUT_OVERRIDE if "root" in peer else [])])
    with switched_under_a_program(site, barrier) as late:
        early = Program(site.database, old=True).at_a_lease()
        if "killed" in peer:
            site.peer.kill()
    with early:
        with late.opened():
            if "killed" not in peer:
                site.wait_until_held()
            if "stopped" in peer:
                site.peer.stop()
            assert late.run("pragma user_version") == [version_of(site.database)] == [1]
            late.run("begin")
            late("old")
            assert early.is_refused()
            if not early.is_refused("select * from note"):
                assert (journal, early.sees()) == ("delete", (2, set()))
            assert late.run("commit") is not None
        if site.peer.process.poll() is not None:
            site.start()
        early("new")
        assert version_of(site.database) == 2
        assert early.sees() == (2, {"new"})
        assert site.database.stat().st_mode & 0o777 == 0o444
    site.update()
    assert site.settled_rows() == {"old", "new"}


def test_a_reader_there_never_takes_the_old_databases_journal(fleet, barrier):
    """SQLite refuses it, except while the peer tries again. The peer's lock then makes the journal look in use."""
    site = Site(fleet, journal="delete", under=barrier.under())
    with switched_under_a_program(site, barrier) as late:
        reader = Program(site.database, "ro", old=True).opened()
        trying_again = barrier.before("symlink", site.peer.out / "*")
    with late.opened(), reader:
        with trying_again:
            trying_again.wait()
            assert reader.sees() == (2, set())
            late.overwrite_half()
            assert reader.sees() is None
            locked_again = barrier.before("lease", site.database.resolve())
        with locked_again:
            locked_again.wait()
            assert reader.sees() == (2, set())
        assert late.run("commit") is not None
        assert reader.sees() == (2, set())
    assert site.settled_rows() == {COMMITTED.upper()}


def stop_as_systemd_does(peer):
    """The peer's process is an `unshare`, whose namespace stands for the service's control group."""
    text = (Path(__file__).parents[2] / "packaging/kestrel.service").read_text()
    unit = dict(re.findall(r"^(\w+)=(.*)", text.replace("\\\n", " ").replace("$$", "$").replace("%n", ""), re.M))
    spaces = f"/proc/{peer.process.pid}/ns"
    enter = ["nsenter", f"--pid={spaces}/pid_for_children", f"--mount={spaces}/mnt"]

    def running():
        states = subprocess.run([*enter, "sh", "-c", "cat /proc/[0-9]*/stat"], capture_output=True, check=False)
        return {name: pid for pid, name in re.findall(r"(\d+) \((.*)\) [^Z]", states.stdout.decode())}

    assert "tail" in running()
    run(*enter, "sh", "-c", f"kill {running()[PROGRAM]}")
    wait_until(lambda: PROGRAM not in running(), "the peer to stop")
    if unit["KillMode"] != "process":
        run(*enter, "sh", "-c", f"kill -KILL {running()['tail']} {running()['lease-heir']}")
    run(*enter, *shlex.split(unit.get("ExecStopPost", "true")))
    wait_until(lambda: "tail" not in running(), "the service's other processes to end")
    assert "lease-heir" in running()


def test_a_program_stays_locked_out_when_the_service_is_stopped(fleet, barrier):
    service = ["unshare", "--pid", "--kill-child", "--mount-proc", "sh", "-c"]
    service += ['"$@" & tail -f /dev/null & exec sleep infinity', "sh"]
    site = Site(fleet, under=[*service, *barrier.under()])
    with switched_under_a_program(site, barrier) as late:
        early = Program(site.database, old=True).at_a_lease()
    with early:
        with late.opened():
            late("old")
            assert early.is_refused()
            stop_as_systemd_does(site.peer)
            assert early.is_refused("pragma user_version")
            late("stopped")
        early.kill()
    site.peer.kill()
    assert rows_under(site.peer.out) == {"old", "stopped"}


def test_one_that_is_locked_out_does_not_pass_for_a_writer_on_tmpfs(fleet, barrier):
    peer = fleet.machine()
    with mounted("tmpfs", peer.out):
        site = Site(fleet, under=barrier.under(), peer=peer)
        with switched_under_a_program(site, barrier) as late:
            reader = Program(site.database, "ro").at_a_lease()
        with reader:
            with late.opened():
                site.wait_until_held()
            peer.wait_for("complete", version=2)
            assert reader.sees() == (2, set())


@pytest.mark.parametrize("mode", ["rw", "ro"])
def test_one_whose_version_is_overtaken_stays_locked_out_and_holds_nothing_up(fleet, barrier, mode):
    site = Site(fleet, under=barrier.under())
    with switched_under_a_program(site, barrier) as late:
        early = Program(site.database, mode, old=True).at_a_lease()
    with early:
        with late:
            late("old")
            site.update()
            wait_until(lambda: site.peer.status()[0]["version"] == 3)
        site.peer.wait_for("complete", version=3)
        with Program(site.database, old=True) as clerk:
            clerk("new")
            assert early.is_refused("select * from note")
    site.update()
    assert site.settled_rows() == {"old", "new"}


def test_the_link_goes_back_for_one_that_is_slow_to_show_too(fleet, barrier):
    """Nothing tells it from one that has followed the old link, and was held up in its call to open."""
    site = Site(fleet, under=barrier.under())
    old = site.database.resolve()
    with barrier.after("getlease", old, skip=1) as looked:  # once before the switch, and once after it
        site.update()
        looked.wait()
        late, early = Program(old).at_a_lease(), Program(site.database, old=True).at_a_lease()
    with early:
        with late.opened():
            assert version_of(site.database) == 1
            assert early.is_refused()
        assert early.run("pragma user_version") == [version_of(site.database)] == [2]


def test_a_shared_file_that_passes_for_a_database_does_not_hold_the_switch(fleet):
    write_random(fleet.folder / "tree/field", 1001).with_name("field-journal").touch()
    site = Site(fleet, journal="delete")
    site.journal = "wal"  # so that readers count too
    site.update()
    assert site.settled_rows() == set()


def test_a_file_that_is_saved_over_the_link_is_kept_where_names_cannot_be_exchanged(fleet, barrier, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "v1", 1000)), fleet.machine()
    with mounted("ntfs", peer.out):
        peer.start(peers=[source], env=barrier.env()).wait_for("complete")
        (peer.out / "draft").write_bytes(WORK)
        with barrier.before("rename", peer.out / "maps") as switching:
            source.publish(write_random(tmp_path / "v2", 1000, seed=2))
            switching.wait()
            (peer.out / "draft").replace(peer.out / "maps")
            next_call = barrier.before("fsync symlink", peer.out / "*maps*")
        with next_call:
            assert next_call.wait()[0].name.startswith("0-"), "a power cut could keep the link and lose the file"
        peer.wait_for("complete", version=2)
        peer.stop()
        assert holders(peer.out)
        assert (peer.out / "maps").read_bytes() == (tmp_path / "v2").read_bytes()
