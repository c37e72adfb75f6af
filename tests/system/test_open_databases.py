"""OUT/NAME stays in its place while a program can write one of its databases, so no committed row is lost."""

import os
import random
import re
import sqlite3
import subprocess
import sys
import time
from contextlib import closing, nullcontext, suppress

import pytest
from databases import make_database, program, rows_under, tampered
from harness import events_in, kestrel, snapshot, wait_until, write_random
from mounted import BLIND, WITHOUT_LEASES, mounted

SWITCHES = int(os.environ.get("KESTREL_SWITCHES", "15"))
HELD = "open for writing, and could lose rows"


class Site:
    """A publisher, and a peer that has the first version of a bundle with a database."""

    def __init__(self, fleet, lone=False, journal="wal", under=(), peer=None):
        self.fleet, self.journal, self.under, self.version = fleet, journal, under, 1
        self.signed = make_database(fleet.folder / "tree/notes", journal=journal)
        write_random(fleet.folder / "tree/readme", 100)
        self.top = self.signed if lone else self.signed.parent
        self.source, self.peer = fleet.source(self.top), peer or fleet.machine()
        self.database = self.peer.out / ("maps" if lone else "maps/notes")
        self.start().wait_for("complete")

    def start(self):
        self.peer.launch([*self.under, *self.peer.command(peers=[self.source])])
        return self.peer

    def update(self, companions=()):
        self.version += 1
        make_database(self.signed, self.version, self.journal)
        for suffix in companions:
            self.signed.with_name(self.signed.name + suffix).touch()
        self.source.publish(self.top, "maps", "--allow-shrink")

    def wait_until_held(self, path=None, why=HELD):
        shown = wait_until(lambda: why in str(status := self.peer.status()[0]) and status)
        assert not shown["complete"]
        assert str(path or self.database) in str(shown)

    def settled_rows(self):
        self.peer.wait_for("complete", version=self.version)
        self.peer.stop()
        return rows_under(self.peer.out)


@pytest.mark.parametrize("lone", [False, True])
@pytest.mark.parametrize("journal", ["wal", "delete"])
def test_an_update_waits_for_an_idle_connection_and_then_carries_on(fleet, lone, journal):
    site = Site(fleet, lone, journal)
    with program(site.database) as commit:
        site.update()
        site.wait_until_held()
        with program(site.database) as second:
            second("second")
            commit("first")
        assert [event["version"] for event in site.peer.events("complete")] == [1]
    assert site.settled_rows() == {"first", "second"}
    assert snapshot(site.peer.out / "maps") == snapshot(site.top)


def test_the_fleets_view_says_that_the_files_are_in_use_and_gives_no_go(fleet):
    site = Site(fleet)
    with program(site.database):
        site.update()
        site.wait_until_held()
        command = ["fleet", *site.source.places[:6], "--expect", "2", "--json"]
        wait_until(lambda: '"in_use"' in kestrel(*command, code=1).stdout)
        assert events_in(kestrel(*command, code=1).stdout)[-1]["verdict"] == "no_go"


def test_the_staged_tree_is_not_surveyed_again_and_again_while_the_update_waits(fleet):
    site = Site(fleet)
    with program(site.database):
        site.update()
        site.wait_until_held()
        with tampered(site.peer, "%%stat,openat", "delay_exit=1us"):
            trace = site.peer.folder / "trace"
            wait_until(lambda: trace.read_text().count('/out/maps/notes", O_RDONLY') > 3)
    assert not re.search(r'/maps@[0-9a-f]+/readme"', trace.read_text())


@pytest.mark.parametrize("lone", [False, True])
def test_an_update_goes_on_waiting_if_the_open_database_is_moved_away(fleet, lone):
    site = Site(fleet, lone)
    with program(site.database):
        site.update()
        site.wait_until_held()
        with tampered(site.peer, "%%stat", "delay_exit=1us", site.database):
            (site.peer.out / "maps").rename(fleet.folder / "kept")
            trace = site.peer.folder / "trace"
            wait_until(lambda: site.database.exists() or trace.read_text().count("ENOENT") > 20)
        assert not site.database.exists()
    site.peer.wait_for("complete", version=2)


def test_so_it_does_if_the_database_is_moved_just_as_the_peer_opens_it(fleet):
    site = Site(fleet, lone=True)
    with program(site.database):
        site.update()
        site.wait_until_held()
        with tampered(site.peer, "openat", "delay_enter=1s", site.database) as entered:
            entered()
            site.database.rename(fleet.folder / "kept")
            trace = site.peer.folder / "trace"
            wait_until(lambda: site.database.exists() or trace.read_text().count("ENOENT") > 8)
        assert not site.database.exists()
    site.peer.wait_for("complete", version=2)


def test_a_repair_of_another_file_waits_too(fleet):
    site = Site(fleet)
    with program(site.database) as commit:
        (site.peer.out / "maps/readme").unlink()
        site.wait_until_held()
        commit("mine")
    wait_until((site.peer.out / "maps/readme").exists)
    assert site.settled_rows() == {"mine"}


def test_a_withdrawal_waits_too(fleet):
    site = Site(fleet)
    with program(site.database) as commit:
        kestrel("withdraw", "maps", "--key", fleet.key, *site.source.places[:6])
        site.peer.wait_for_log(HELD)
        commit("mine")
    wait_until(lambda: list(site.peer.out.glob("_aside/*/notes")))
    site.peer.stop()
    assert not (site.peer.out / "maps").exists()
    assert rows_under(site.peer.out) == {"mine"}


@pytest.mark.parametrize(
    ("name", "size", "companion"),
    [("new.db", 0, None), ("secret.sqlite", 4096, None), ("secret", 4096, "-wal"), ("secret", 4096, None)],
)
def test_an_added_database_counts_even_if_it_is_empty_or_encrypted(fleet, name, size, companion):
    site = Site(fleet)
    added = write_random(site.peer.out / "maps" / name, size)
    if companion:
        added.with_name(name + companion).touch()
    with added.open("r+b"):
        site.update()
        site.wait_until_held(added)
    site.peer.wait_for("complete", version=2)


def test_a_reader_and_a_writer_of_another_file_hold_nothing_up(fleet):
    site = Site(fleet)
    reader = sqlite3.connect(f"file:{site.database}?mode=ro", uri=True)
    log = site.peer.out / "maps/app.log"
    log.write_text("started\n" * 512)
    with closing(reader), log.open("ab"):
        reader.execute("select * from note").fetchall()
        site.update()
        site.peer.wait_for("complete", version=2)


def ran_apart(request, tmp_path):
    """Runs the test again with a process table of its own. A machine may have processes that even root cannot see."""
    if os.getpid() == 1:
        return False
    test = f"{request.node.path}::{request.node.name}"
    pytest_command = [sys.executable, "-m", "pytest", "-qs", f"--basetemp={tmp_path}/apart", test]
    subprocess.run(["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", *pytest_command], check=True)
    return True


def test_without_a_lease_the_process_table_shows_the_program(fleet, request, tmp_path):
    if ran_apart(request, tmp_path):
        return
    site = Site(fleet, under=WITHOUT_LEASES)
    os.chown(site.database, 12345, -1)
    with program(site.database) as commit:
        site.update()
        site.wait_until_held()
        commit("mine")
    assert site.settled_rows() == {"mine"}


def test_without_either_a_lock_shows_a_transaction(fleet):
    site = Site(fleet, journal="delete", under=BLIND)
    os.chown(site.database, 12345, -1)
    with closing(sqlite3.connect(site.database)) as database:
        database.execute("insert into note values('mine')")
        site.update()
        site.wait_until_held()
        database.commit()
    assert site.settled_rows() == {"mine"}


def test_where_nothing_would_show_a_program_the_update_waits_until_the_database_is_moved_away(fleet):
    site = Site(fleet, under=BLIND)
    os.chown(site.database, 12345, -1)
    with program(site.database) as commit:
        site.update()
        site.wait_until_held(why="cannot tell whether a program has")
        site.peer.stop()
        for memo in site.peer.out.glob(".kestrel/*.boot"):
            memo.write_text("an earlier start of the machine")  # after which programs start too
        site.start().wait_for_log("cannot tell whether a program has")
        commit("mine")
    assert not site.peer.status()[0]["complete"]
    site.database.rename(site.peer.out / "mine")
    assert site.settled_rows() == {"mine"}


@pytest.mark.parametrize("lone", [False, True])
def test_so_it_does_if_only_the_new_database_has_a_write_ahead_log(fleet, lone):
    site = Site(fleet, lone, journal="delete", under=BLIND)
    os.chown(site.database, 12345, -1)
    with program(site.database) as commit:
        site.journal, old = "wal", site.database.stat().st_ino
        site.update()
        wait_until(lambda: "cannot tell whether" in str(site.peer.status()) or site.database.stat().st_ino != old)
        assert site.database.stat().st_ino == old, "that program would write to the log of the new file"
        commit("mine")
    site.database.rename(site.peer.out / "mine")
    assert site.settled_rows() == {"mine"}


def test_a_database_in_a_folder_that_the_peer_may_not_list_holds_the_update(fleet):
    make_database(fleet.folder / "tree/ward/notes")
    site = Site(fleet, under=["setpriv", "--bounding-set=-dac_override,-dac_read_search"])
    site.peer.stop()
    hidden = site.peer.out / "maps/ward/notes"
    os.chown(hidden.parent, 12345, -1)
    hidden.parent.chmod(0o711)
    with program(hidden) as commit:
        site.update()
        site.start()
        site.wait_until_held(hidden)
        commit("mine")
    os.chown(hidden.parent, 0, -1)
    assert site.settled_rows() == {"mine"}


def test_a_program_that_opens_the_last_of_many_databases_at_the_moment_of_the_switch_gets_the_named_file(fleet):
    for number in range(450):
        make_database(fleet.folder / f"tree/a{number}")
    site = Site(fleet)
    report = ["sh", "-c", 'exec 3<>"$0"; read _; stat -L -c %i /dev/fd/3 "$0"', site.database]
    with tampered(site.peer, "renameat2", "delay_enter=3s:when=1") as entered:
        site.update()
        entered()
        with subprocess.Popen(report, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as opener:
            wait_until(lambda: HELD in site.peer.log() or len(site.peer.events("complete")) > 1)
            got, named = opener.communicate(b"\n")[0].split()
    assert got == named
    site.peer.wait_for("complete", version=2)


def commit_once(path, text):
    """It starts a program that may have to wait in its call of open."""
    code = (
        "import sqlite3, sys; d = sqlite3.connect(sys.argv[1]); d.execute('insert into note values(?)', sys.argv[2:])"
    )
    return subprocess.Popen([sys.executable, "-c", code + "; d.commit(); d.close()", path, text])


@pytest.mark.parametrize("second_program", [False, True])
def test_a_program_that_opens_the_database_at_the_moment_of_the_switch_keeps_its_row(fleet, second_program):
    site = Site(fleet)
    old = site.database.stat().st_ino
    with tampered(site.peer, "renameat2", "delay_enter=2s:delay_exit=2s:when=1") as entered:
        site.update()
        entered()
        programs = {"old": commit_once(site.database, "old")}
        if second_program:
            wait_until(lambda: site.database.stat().st_ino != old or programs["old"].poll() is not None)
            programs["new"] = commit_once(site.database, "new")
        committed = {text for text, process in programs.items() if process.wait() == 0}
        entered("DELAYED")
    # Two that have different files cannot both be served, so the first of them may be given an error.
    assert list(programs)[-1] in committed
    assert site.settled_rows() == committed


def test_a_lone_database_that_is_opened_just_after_the_switch_keeps_its_own_companions(fleet):
    site = Site(fleet, lone=True)
    old = site.database.stat().st_ino
    with tampered(site.peer, "fsync", "delay_exit=300ms"):
        site.update()
        wait_until(lambda: site.database.stat().st_ino != old)
        with closing(sqlite3.connect(site.database)) as database:
            database.execute("select * from note").fetchall()
            wait_until(lambda: list(site.peer.out.glob(".kestrel/*.old")))
            assert sorted(path.name for path in site.peer.out.glob("maps*")) == ["maps", "maps-shm", "maps-wal"]


def test_a_log_that_is_left_where_a_lone_database_was_does_not_pass_for_complete(fleet, tmp_path):
    site = Site(fleet, lone=True)
    crash_with_a_log(site)
    site.database.unlink()
    site.update()
    site.source.wait_for("complete", version=2)
    kestrel("export", tmp_path / "stick", *site.source.places[:6])
    kestrel("import", tmp_path / "stick", *site.peer.places)
    assert not (site.peer.out / "maps-wal").exists()


def crash_with_a_log(site):
    site.peer.stop()
    with program(site.database) as commit:
        commit("mine")
        commit.process.kill()


def test_a_lone_databases_log_leaves_with_it_whatever_its_date(fleet):
    site = Site(fleet, lone=True)
    crash_with_a_log(site)
    os.utime(f"{site.database}-wal", (1_700_000_000,) * 2)  # as tar leaves it, one time in two
    site.update()
    site.start().wait_for("complete", version=2)
    assert not (site.peer.out / "maps-wal").exists()
    assert site.settled_rows() == {"mine"}


def test_a_lone_databases_log_counts_and_leaves_with_it_although_its_header_has_decayed(fleet):
    site = Site(fleet, lone=True)
    crash_with_a_log(site)
    with open(f"{site.database}-wal", "r+b") as log:
        log.write(b"\0")
    assert "maps-wal" in site.peer.verify(code=1).stdout
    site.start()
    wait_until(lambda: list(site.peer.out.glob("_aside/*/maps-wal")))


def test_a_lone_database_keeps_its_log_if_the_peer_is_killed_as_it_switches(fleet):
    site = Site(fleet, lone=True)
    old = site.database.stat().st_ino
    with program(site.database) as commit:
        commit("mine")
        site.update()
        wait_until(lambda: HELD in site.peer.log() or site.database.stat().st_ino != old)
        with tampered(site.peer, "renameat2", "delay_exit=100s", site.database):
            commit.process.kill()
            wait_until(lambda: site.database.stat().st_ino != old)
            site.peer.process.kill()
    site.peer.wait_for_exit()
    # As on a drive with no links, where the log cannot be swapped for a stopper.
    next(site.peer.out.glob(".kestrel/*.kept-wal")).rename(site.peer.out / "maps-wal")
    with closing(sqlite3.connect(site.database)) as reader, suppress(sqlite3.DatabaseError):
        reader.execute("select * from note").fetchall()
    assert not (site.peer.out / "maps-wal").exists(), "the reader has used the log up"
    site.start()
    assert site.settled_rows() >= {"mine"}


def cut_a_transfer_short(first, second):
    """The program is killed in its commit, when it has written the first database and not the second."""
    kill = ["strace", "-o", "/dev/null", "-P", second, "-e", "inject=pwrite64,write:signal=KILL:when=1"]
    rows = "insert into main.note values('taken'); insert into other.note values('given');"
    subprocess.run([*kill, "sqlite3", first, f"attach '{second}' as other; begin; {rows} commit"], check=False)
    assert b"taken" in first.read_bytes()
    assert b"given" not in second.read_bytes()


def test_a_commit_to_two_databases_that_was_cut_short_is_undone_in_both_after_their_move(fleet):
    site = Site(fleet, journal="delete")
    site.peer.stop()
    cut_a_transfer_short(site.database, make_database(site.database.with_name("other"), journal="delete"))
    site.start()
    wait_until(lambda: list(site.peer.out.glob("_aside/*/other-journal")))
    assert site.settled_rows() == set()


def test_such_a_commit_holds_the_tree_while_a_database_outside_depends_on_it(fleet, tmp_path):
    site = Site(fleet, journal="delete")
    site.peer.stop()
    outside = make_database(tmp_path / "mine/other", journal="delete")
    cut_a_transfer_short(site.database, outside)
    site.start()
    site.wait_until_held(why="was cut short")
    for path in (outside, site.database):
        subprocess.run(["sqlite3", path, "select * from note"], check=True)
    assert site.settled_rows() == rows_under(outside.parent) == set()


def version_of(database):
    with suppress(FileNotFoundError), database.open("rb") as file:
        return int.from_bytes(file.read(64)[60:], "big")
    return None


CLERK = """import itertools, os, random, sqlite3, sys, time
path, name, stop, rest, pause = sys.argv[1:]
for n in itertools.takewhile(lambda _: not os.path.exists(stop), itertools.count()):
    time.sleep(random.expovariate(1 / float(pause)))
    if os.path.exists(rest):
        continue
    try:
        database = sqlite3.connect(f"file:{path}?mode=rw", uri=True, isolation_level=None, timeout=100)
    except sqlite3.Error:
        continue
    time.sleep(random.random() * 0.01)
    try:
        database.execute("insert into note values(?)", [f"{name}-{n}"])
        os.write(1, f"{name}-{n}{os.linesep}".encode())
    except sqlite3.Error:
        pass
    database.close()"""


def wait_until_complete_beside_clerks(site, rest):
    """A file that a clerk changes before the peer calls it complete is not, and its repair waits for a rest."""

    def said(**fields):
        return any({"version": site.version, **fields}.items() <= event.items() for event in site.peer.events())

    wait_until(lambda: said(event="complete") or said(event="discarded") or said(phase="modified"))
    if not said(event="complete"):
        assert version_of(site.database) == site.version
        rest.touch()
    site.peer.wait_for("complete", version=site.version)
    rest.unlink(missing_ok=True)


@pytest.mark.parametrize("setting", ["wal", "rollback", "lone", "overlay", "bindfs", "no leases"])
@pytest.mark.parametrize("kills", [False, True])
def test_programs_that_open_commit_and_close_lose_no_row_across_many_switches(fleet, request, tmp_path, setting, kills):
    chance = random.Random(1)
    peer, leaseless = fleet.machine(), setting == "no leases"
    if leaseless and ran_apart(request, tmp_path):
        return
    with mounted(setting, peer.out) if setting in ("overlay", "bindfs") else nullcontext():
        journal = "delete" if setting == "rollback" else "wal"
        site = Site(fleet, setting == "lone", journal, WITHOUT_LEASES if leaseless else (), peer)
        command = [sys.executable, "-c", CLERK, site.database]
        with (tmp_path / "committed").open("a") as committed:
            pause = "5" if leaseless else "0.06"
            orders = [tmp_path / "stop", tmp_path / "rest", pause]
            clerks = [subprocess.Popen([*command, name, *orders], stdout=committed) for name in "abc"]
        try:
            for _ in range(SWITCHES // 3 if leaseless else SWITCHES):
                if leaseless:
                    os.chown(site.database, 12345, -1)
                site.update()
                if kills:
                    time.sleep(chance.random() * 0.5)
                    peer.process.kill()
                    peer.wait_for_exit()
                    site.start()
                    # A version that was installed before the kill has been changed since, and is not complete.
                    wait_until(lambda: version_of(site.database) == site.version)
                else:
                    wait_until_complete_beside_clerks(site, tmp_path / "rest")
            wait_until((tmp_path / "committed").read_text)
        finally:
            (tmp_path / "stop").touch()
            for clerk in clerks:
                clerk.wait()
        rows = set((tmp_path / "committed").read_text().split())
        print(f"{len(rows)} rows")
        if kills:
            site.update()
        assert rows - site.settled_rows() == set()
