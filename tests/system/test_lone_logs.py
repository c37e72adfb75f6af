"""The log of a bundle of one file cannot move with it, yet is never read with another version nor given to one."""

import itertools
import os
import shutil
import sqlite3
import subprocess
import sys
from contextlib import ExitStack, closing, contextmanager, suppress

import pytest
from databases import Stayer, kill_children, make_database, program, rows_under, tampered
from harness import WITHOUT_OVERRIDE, kestrel, wait_until, write_random
from mounted import mounted
from test_database_readers import reader_of, version_in
from test_open_databases import HELD, Site, version_of


def commit_and_die(database, text):
    with program(database) as commit:
        commit(text)
        commit.process.kill()


@contextmanager
def held_after_the_exchange(site, with_log):
    old = site.database.stat().st_ino
    with program(site.database) as commit:
        commit("old")
        site.update()
        site.wait_until_held()
        with tampered(site.peer, "renameat2", "delay_exit=100s:when=1", site.database):
            commit.process.kill() if with_log else commit.process.stdin.close()
            wait_until(lambda: site.database.stat().st_ino != old)
            yield


@pytest.mark.parametrize("killed", [False, True])
def test_no_connection_gets_the_new_file_with_the_old_log_even_if_it_asks_again(fleet, killed):
    site = Site(fleet, lone=True)
    with ExitStack() as later:
        with held_after_the_exchange(site, with_log=True):
            reader = later.enter_context(reader_of(site.database))
            with suppress(sqlite3.OperationalError):
                assert reader.execute("select * from note").fetchall() == []
            if killed:
                site.peer.process.kill()
        if killed:
            site.peer.wait_for_exit()
            with closing(sqlite3.connect(site.database)) as writer, pytest.raises(sqlite3.Error):
                version_in(writer)
            site.start()
        site.peer.wait_for("complete", version=2)
        site.peer.stop()
        assert site.database.read_bytes() == site.signed.read_bytes()
        assert version_in(reader) == 2
        assert reader.execute("select * from note").fetchall() == []
        with program(site.database) as commit:
            commit("new")
    assert rows_under(site.peer.out) == {"old", "new"}


def kill_between_the_swap_and_the_exchange(site, with_heir=True):
    with program(site.database) as commit:
        commit("old")
        site.update()
        site.wait_until_held()
        with tampered(site.peer, "renameat2", "delay_enter=100s:when=1", site.database) as entered:
            commit.process.kill()
            entered()
            if with_heir:
                kill_children(site.peer)
            site.peer.process.kill()
    site.peer.wait_for_exit()


def is_kept_aside(site, content):
    return any(path.is_file() and path.read_bytes() == content for path in site.peer.out.glob("_aside/*/*"))


def test_a_peer_that_is_killed_before_the_exchange_leaves_the_old_file_with_its_log(fleet):
    site = Site(fleet, lone=True)
    kill_between_the_swap_and_the_exchange(site, with_heir=False)
    with program(site.database) as commit:  # which waits until the heir has ended
        assert not (site.peer.out / "maps-wal").is_symlink()
        commit("new")
    site.start()
    assert site.settled_rows() == {"old", "new"}


@pytest.mark.parametrize("other_log", [False, True])
def test_a_log_whose_stopper_was_removed_is_set_aside_with_its_file(fleet, other_log):
    site = Site(fleet, lone=True)
    kill_between_the_swap_and_the_exchange(site)
    (site.peer.out / "maps-wal").unlink()
    if other_log:
        commit_and_die(site.database, "new")
    site.start()
    assert site.settled_rows() == {"old"} | ({"new"} if other_log else set())


def versions_with_logs(out):
    """Of the files that were set aside with a log as their own. A folder named `with-later-log` holds only a guess."""
    return [version_of(log.with_name("maps")) for log in out.glob("_aside/*/maps-wal")]


@pytest.mark.parametrize("exchanged", [False, True])
@pytest.mark.parametrize("then", ["nothing", "update", "withdrawal"])
def test_a_kept_log_finds_its_file_though_the_state_folder_is_lost(fleet, exchanged, then):
    site = Site(fleet, lone=True)
    if exchanged:
        with held_after_the_exchange(site, with_log=True):
            site.peer.process.kill()
        site.peer.wait_for_exit()
    else:
        kill_between_the_swap_and_the_exchange(site)
    shutil.rmtree(site.peer.state)
    if then == "update":
        site.update()
        site.source.wait_for("complete", version=3)
    if then == "withdrawal":
        kestrel("withdraw", "maps", "--key", fleet.key, *site.source.places[:6])
    site.start()
    if then != "withdrawal":
        site.peer.wait_for("complete", version=site.version)
    wait_until(lambda: list(site.peer.out.glob("_aside/*/maps-wal")))
    site.peer.stop()
    assert rows_under(site.peer.out) == {"old"}
    assert versions_with_logs(site.peer.out) == [1]


@pytest.mark.parametrize("with_heir", [False, True])
def test_a_log_finds_its_file_though_the_peer_has_used_another_output_folder_meanwhile(fleet, with_heir):
    site = Site(fleet, lone=True)
    kill_between_the_swap_and_the_exchange(site, with_heir)
    first, site.peer.out = site.peer.out, site.peer.folder / "other"
    site.start().wait_for("complete", version=2)
    site.peer.stop()
    site.peer.out = first
    site.start()
    wait_until(lambda: versions_with_logs(first))
    assert site.settled_rows() == {"old"}
    assert versions_with_logs(first) == [1]


@pytest.mark.parametrize("moves", [1, 2, 3])
@pytest.mark.parametrize("made_anew", [False, True])
def test_a_kill_in_a_withdrawal_never_leaves_the_file_without_its_log(fleet, moves, made_anew):
    site, rows = Site(fleet, lone=True), {"old"}

    def places():
        return {path for path in site.peer.out.rglob("maps*") if path.name.endswith(("maps", "-wal", ".old"))}

    with program(site.database) as commit:
        commit("old")
        kestrel("withdraw", "maps", "--key", fleet.key, *site.source.places[:6])
        site.peer.wait_for_log(HELD)
        with tampered(site.peer, "rename,renameat,renameat2", "delay_exit=1s"):
            seen = [places()]
            commit.process.kill()
            for _ in range(moves):
                seen.append(wait_until(lambda: (now := places()) != seen[-1] and now))
            site.peer.process.kill()
    site.peer.wait_for_exit()
    if site.database.exists():
        with program(site.database) as commit:
            commit("new")
        rows.add("new")
    elif made_anew:
        with suppress(sqlite3.OperationalError):  # a stopper lets it make the file, but no log
            make_database(site.database)
    site.start().wait_for("withdrawn")
    site.peer.stop()
    assert rows_under(site.peer.out / "_aside") == rows
    assert not list(site.peer.out.glob("maps*"))


@contextmanager
def held_withdrawal(site):
    """Gives a function that ends the program which holds it, and leaves a row in the log."""
    with program(site.database) as commit:
        commit("old")
        kestrel("withdraw", "maps", "--key", site.fleet.key, *site.source.places[:6])
        site.peer.wait_for_log(HELD)
        yield commit.process.kill


def test_a_program_that_makes_a_withdrawn_file_anew_cannot_delete_its_log_on_a_full_disk(fleet):
    peer = fleet.machine()
    with mounted("tmpfs", peer.out):
        site = Site(fleet, lone=True, peer=peer)
        filler = peer.out / "filler"
        with held_withdrawal(site) as let_go, tampered(peer, "rename", "delay_exit=100s:when=1", site.database):
            with suppress(OSError):
                filler.write_bytes(bytes(shutil.disk_usage(peer.out).total))
            let_go()
            wait_until(lambda: not site.database.exists())
            with closing(sqlite3.connect(site.database)) as late, suppress(sqlite3.OperationalError):
                late.execute("select * from note")
            filler.unlink()
        peer.wait_for("withdrawn")
        peer.stop()
        assert rows_under(peer.out / "_aside") == {"old"}
        assert not os.path.lexists(peer.out / "maps-wal")


@contextmanager
def withdrawal_on_full_exfat(fleet):
    """Gives the site once the database has left, or the peer has said why it stays."""
    peer = fleet.machine()
    with mounted("exfat", peer.out):
        site = Site(fleet, lone=True, peer=peer)
        with held_withdrawal(site) as let_go:
            with (peer.out / "filler").open("wb", buffering=0) as filler:
                for size in (1 << 20, 4096):
                    with suppress(OSError):
                        while filler.write(bytes(size)):
                            pass
            let_go()
            wait_until(lambda: not site.database.exists() or "needs a copy" in str(peer.status()))
        yield site


def test_a_withdrawal_waits_for_room_where_the_log_can_be_neither_swapped_nor_copied(fleet):
    with withdrawal_on_full_exfat(fleet) as site:
        assert site.database.exists()
        (site.peer.out / "filler").unlink()
        site.peer.wait_for("withdrawn")
        site.peer.stop()
        assert rows_under(site.peer.out / "_aside") == {"old"}


@pytest.mark.parametrize("stopper_removed", [False, True])
def test_a_log_that_was_swapped_for_a_withdrawal_finds_its_file_though_the_heir_is_killed_too(fleet, stopper_removed):
    site = Site(fleet, lone=True)
    with (
        held_withdrawal(site) as let_go,
        tampered(site.peer, "rename", "delay_enter=100s:when=1", site.database) as entered,
    ):
        let_go()
        entered()
        kill_children(site.peer)
        site.peer.process.kill()
    site.peer.wait_for_exit()
    assert (site.peer.out / "maps-wal").is_symlink()
    if stopper_removed:
        (site.peer.out / "maps-wal").unlink()
    site.start().wait_for("withdrawn")
    site.peer.stop()
    assert rows_under(site.peer.out / "_aside") == {"old"}
    assert not list(site.peer.out.glob("maps*"))


@pytest.mark.parametrize("kind", ["ext4", "exfat"])
@pytest.mark.parametrize(("overtaken", "made_anew"), [(False, False), (True, False), (True, True)])
def test_a_program_that_waits_at_a_killed_withdrawal_does_not_part_the_file_from_its_log(
    fleet, kind, overtaken, made_anew
):
    peer = fleet.machine()
    with mounted(kind, peer.out):
        site = Site(fleet, lone=True, peer=peer)
        with (
            held_withdrawal(site) as let_go,
            tampered(peer, "rename", "delay_enter=2s:delay_exit=100s:when=1", site.database) as entered,
        ):
            let_go()
            entered()
            late = Stayer(site.database, set())
            wait_until(lambda: not site.database.exists())
            if made_anew:
                site.database.touch()
            peer.process.kill()
        peer.wait_for_exit()
        late.close()
        if not overtaken:
            site.start().wait_for("withdrawn")
            peer.stop()
            assert not os.path.lexists(peer.out / "maps-wal")
        site.version += 1  # the withdrawal's
        site.update()
        site.source.wait_for("complete", version=3)
        site.start()
        wait_until(lambda: versions_with_logs(peer.out))
        assert site.settled_rows() == {"old"}
        assert versions_with_logs(peer.out) == [1]
        assert [path.name for path in peer.out.glob("maps*")] == ["maps"]


def test_a_log_that_the_peer_cannot_read_does_not_hold_up_a_withdrawal(fleet):
    site = Site(fleet, lone=True, under=WITHOUT_OVERRIDE)
    with held_withdrawal(site) as let_go:
        (site.peer.out / "maps-wal").chmod(0)
        let_go()
        site.peer.wait_for("withdrawn")
    site.peer.stop()
    assert not list(site.peer.out.glob("maps*"))
    assert rows_under(site.peer.out) == {"old"}


def test_a_log_whose_file_has_gone_aside_is_not_given_to_the_next_one(fleet):
    site = Site(fleet, lone=True)
    with program(site.database) as commit:
        commit("old")
        site.update()
        site.wait_until_held()
        with tampered(site.peer, "rename,renameat,renameat2", "delay_exit=1s"):
            commit.process.kill()
            wait_until((site.peer.out / "_aside/maps-1/maps").exists)
            site.peer.process.kill()
    site.peer.wait_for_exit()
    shutil.rmtree(site.peer.state)
    site.start()
    wait_until(lambda: versions_with_logs(site.peer.out))
    assert site.settled_rows() == {"old"}
    assert versions_with_logs(site.peer.out) == [1]


def test_a_replaced_file_gets_a_new_name_beside_the_log_of_a_removed_one(fleet):
    site = Site(fleet, lone=True)
    site.update()
    site.peer.wait_for("complete", version=2)
    [old] = wait_until(lambda: list(site.peer.out.glob(".kestrel/*.old")))
    site.peer.stop()
    shutil.rmtree(site.peer.state)  # so version 2 is installed once more
    orphan = write_random(old.with_name(old.name.replace(old.name[5:21], "f" * 16) + "-wal"), 1000)
    with old.open("ab"), orphan.open("ab"):  # which keeps both from being pruned
        site.start().wait_for("complete", version=2)
        site.update()
        site.peer.wait_for("complete", version=3)


def die_in_a_transaction(database):
    half = "c.execute('pragma cache_size=1'); c.executemany('insert into note values(?)', [['x' * 999]] * 999)"
    script = f"import os, sqlite3, sys; c = sqlite3.connect(sys.argv[1]); {half}; os._exit(0)"
    subprocess.run([sys.executable, "-c", script, database], check=True)


@pytest.mark.parametrize(("exchanged", "with_heir"), [(False, True), (True, True), (True, False)])
def test_a_writer_applies_the_old_journal_to_the_old_file_alone(fleet, exchanged, with_heir):
    site = Site(fleet, lone=True, journal="delete")
    old = site.database.stat().st_ino
    with program(site.database) as idle:
        idle("old")
        site.update()
        site.wait_until_held()
        die_in_a_transaction(site.database)
        delay = "delay_exit" if exchanged else "delay_enter"
        with tampered(site.peer, "renameat2", f"{delay}=100s:when=1", site.database) as entered:
            idle.process.kill()
            wait_until(lambda: site.database.stat().st_ino != old) if exchanged else entered()
            if with_heir:
                kill_children(site.peer)
            site.peer.process.kill()
    site.peer.wait_for_exit()
    before = site.database.read_bytes()
    # SQLite reads on if its user cannot reach what the journal's name leads to.
    subprocess.run(["test", "-e", "maps-journal"], cwd=site.peer.out, user=12345, extra_groups=[], check=True)
    with closing(sqlite3.connect(site.database)) as writer, pytest.raises(sqlite3.OperationalError):
        writer.execute("select * from note")
    assert site.database.read_bytes() == before
    site.start()
    assert site.settled_rows() == {"old"}
    assert site.database.read_bytes() == site.signed.read_bytes()
    assert [path.name for path in site.peer.out.glob("maps*")] == ["maps"]


@pytest.mark.parametrize("journal", ["wal", "delete"])
@pytest.mark.parametrize("moment", ["old file has left", "log has left", "new file has come"])
def test_on_exfat_the_new_file_never_lies_beside_the_old_log(fleet, journal, moment):
    peer = fleet.machine()
    with mounted("exfat", peer.out):
        site = Site(fleet, lone=True, journal=journal, peer=peer)
        log = peer.out / ("maps-wal" if journal == "wal" else "maps-journal")
        with program(site.database) as commit:
            commit("old")
            site.update()
            site.wait_until_held()
            if journal == "delete":
                die_in_a_transaction(site.database)
            reached = {
                "old file has left": lambda: not site.database.exists(),
                "log has left": lambda: not log.is_file(),
                "new file has come": lambda: version_of(site.database) == 2,
            }
            with tampered(peer, "rename,renameat", "delay_exit=1s"):
                commit.process.kill()
                wait_until(reached[moment])
                peer.process.kill()
        peer.wait_for_exit()
        assert not (version_of(site.database) == 2 and log.is_file())
        site.start()
        assert site.settled_rows() == {"old"}
        assert site.database.read_bytes() == site.signed.read_bytes()
        assert not log.exists()


def test_a_log_is_not_put_back_over_what_was_written_without_it(fleet):
    site = Site(fleet, lone=True)
    kill_between_the_swap_and_the_exchange(site)
    log = next(site.peer.out.glob(".kestrel/*.kept-wal")).read_bytes()
    (site.peer.out / "maps-wal").unlink()
    with program(site.database) as commit:
        commit("new")
    site.start()
    wait_until(lambda: is_kept_aside(site, log))
    assert site.settled_rows() == {"new"}


@pytest.mark.parametrize("swapped", [False, True])
def test_a_new_file_never_lies_beside_the_log_of_one_that_was_removed(fleet, swapped):
    site = Site(fleet, lone=True)
    if swapped:
        kill_between_the_swap_and_the_exchange(site)
    else:
        site.peer.stop()
        commit_and_die(site.database, "old")
        site.update()
    log = (next(site.peer.out.glob(".kestrel/*.kept-wal")) if swapped else site.peer.out / "maps-wal").read_bytes()
    site.database.unlink()
    site.under = ["strace", "-fDo", "/dev/null", "-e", "trace=/^rename", "-e", "inject=/^rename:delay_exit=1s"]
    site.under += ["-P", site.database]
    site.start()
    wait_until(site.database.exists)
    assert not (site.peer.out / "maps-wal").exists()
    site.peer.wait_for("complete", version=2)
    wait_until(lambda: is_kept_aside(site, log))


@pytest.mark.parametrize("overtaken", [False, True])
def test_a_kill_between_the_swap_of_the_log_and_the_exchange_loses_no_row(fleet, overtaken):
    site = Site(fleet, lone=True)
    kill_between_the_swap_and_the_exchange(site)
    with closing(sqlite3.connect(site.database)) as writer, pytest.raises(sqlite3.OperationalError):
        writer.execute("insert into note values('without the log')")
    if overtaken:
        site.update()
    site.start()
    assert site.settled_rows() == {"old"}
    assert site.database.read_bytes() == site.signed.read_bytes()


def test_a_bundle_that_is_named_like_a_journal_is_not_taken_for_one(fleet):
    site = Site(fleet, lone=True, journal="delete")
    site.source.publish(write_random(fleet.folder / "diary", 1000), "maps-journal")
    site.peer.wait_for("complete", name="maps-journal")
    for _ in range(2):
        site.update()
        site.peer.wait_for("complete", name="maps", version=site.version)
    site.peer.stop()
    assert not list(site.peer.out.glob("_aside/*"))


def test_a_log_that_is_begun_after_a_kill_stays_with_the_new_file(fleet):
    site = Site(fleet, lone=True)
    with held_after_the_exchange(site, with_log=False):
        site.peer.process.kill()
    site.peer.wait_for_exit()
    commit_and_die(site.database, "new")
    site.start()
    assert site.settled_rows() == {"old", "new"}


def test_a_program_that_outwaits_the_lease_keeps_its_log(fleet):
    site, rows = Site(fleet, lone=True), set()
    with held_after_the_exchange(site, with_log=False):
        late = Stayer(site.database, rows)
        late.wait_until_open()  # when the system gives the lease up, after 45 s
        late.commit("new")
        late.process.kill()
        late.close()
    assert rows == {"new"}
    assert site.settled_rows() == {"old", "new"}


def test_a_switch_that_is_undone_gives_the_log_back(fleet):
    site = Site(fleet, lone=True)
    site.peer.stop()
    commit_and_die(site.database, "old")
    with program(site.database) as commit, reader_of(site.database) as reader:
        assert reader.execute("select * from note").fetchall() == [("old",)]
        commit("held")
        site.start()
        site.update()
        site.wait_until_held()
        with tampered(site.peer, "renameat2", "error=EIO", site.database) as entered:
            commit.process.kill()
            entered("INJECTED")
            with program(site.database) as later:
                later("later")
            assert reader.execute("select * from note").fetchall() == [("old",), ("held",), ("later",)]
    assert site.settled_rows() == {"old", "held", "later"}


def test_a_file_that_is_made_anew_in_a_withdrawal_does_not_get_the_old_index(fleet):
    site = Site(fleet, lone=True)
    with ExitStack() as later:
        with (
            held_withdrawal(site) as let_go,
            tampered(site.peer, "rename", "delay_exit=100s:when=1", site.database),
        ):
            reader = later.enter_context(reader_of(site.database))
            assert reader.execute("select * from note").fetchall() == [("old",)]
            let_go()
            wait_until(lambda: not site.database.exists())
            site.database.touch()
        site.peer.wait_for("withdrawn")
        site.peer.stop()
        assert not os.path.lexists(site.peer.out / "maps-shm")
        make_database(site.database)
        commit_and_die(site.database, "new")
        assert reader.execute("select * from note").fetchall() == [("old",)]
    assert rows_under(site.peer.out) == {"old", "new"}


@pytest.mark.parametrize("killed", ["never", "before the move", "after the move"])
def test_a_lone_database_with_a_log_is_withdrawn_from_a_drive_that_has_no_inodes_left(fleet, killed):
    peer = fleet.machine()
    with mounted("ext4", peer.out):
        site, filler, rows = Site(fleet, lone=True, peer=peer), peer.out / "filler", {"old"}
        filler.mkdir()
        delay = "delay_enter" if killed == "before the move" else "delay_exit"
        with held_withdrawal(site) as let_go:
            with suppress(OSError):
                for number in itertools.count():
                    (filler / str(number)).touch()
            with tampered(peer, "rename", f"{delay}=100s:when=1", site.database) as entered:
                let_go()
                entered() if killed == "before the move" else wait_until(lambda: not site.database.exists())
                if killed != "never":
                    kill_children(peer)
                    peer.process.kill()
        if killed == "never":
            wait_until(lambda: not list(peer.out.glob("maps*")))
        shutil.rmtree(filler)
        if killed != "never":
            peer.wait_for_exit()
            if killed == "before the move":
                commit_and_die(site.database, "new")
                rows.add("new")
            else:
                make_database(site.database)
            site.start()
        peer.wait_for("withdrawn")
        wait_until(lambda: not list(peer.out.glob(".kestrel/*.old*")))  # _aside may have had no inode at first
        peer.stop()
        assert rows_under(peer.out / "_aside") == rows
        assert not list(peer.out.glob("maps*"))


@pytest.mark.parametrize("withdrawn", [False, True])
def test_a_journal_that_the_peer_cannot_read_stays_with_its_file(fleet, withdrawn):
    site = Site(fleet, lone=True, journal="delete", under=WITHOUT_OVERRIDE)
    journal = site.peer.out / "maps-journal"
    with program(site.database) as idle:
        idle("old")
        kestrel("withdraw", "maps", "--key", fleet.key, *site.source.places[:6]) if withdrawn else site.update()
        site.peer.wait_for_log(HELD)
        die_in_a_transaction(site.database)
        journal.chmod(0)
        idle.process.kill()
    if withdrawn:
        site.peer.wait_for("withdrawn")
        site.peer.stop()
        assert not list(site.peer.out.glob("maps*"))
        assert rows_under(site.peer.out) == {"old"}
    else:
        site.wait_until_held(journal, "must leave with its database")
        assert version_of(site.database) == 1
        journal.chmod(0o600)
        assert site.settled_rows() == {"old"}
        assert not journal.exists()


def assert_that_it_keeps_its_version_beside_a_writer(site, reader, version):
    site.peer.wait_for("complete", version=site.version)
    site.peer.stop()
    with program(site.database) as commit:
        commit("new" * 5000)
        assert version_in(reader) == version
        assert reader.execute("select * from note").fetchall() == []


def test_an_idle_journal_does_not_leave_a_reader_with_the_next_versions_log(fleet):
    site = Site(fleet, lone=True)
    (site.peer.out / "maps-journal").write_bytes(bytes(4096))
    with reader_of(site.database) as reader:
        assert version_in(reader) == 1
        site.update()
        assert_that_it_keeps_its_version_beside_a_writer(site, reader, 1)


@contextmanager
def reader_across_a_kill_after_the_exchange(site, before_the_kill=lambda: None):
    old = site.database.stat().st_ino
    with reader_of(site.database) as reader:
        assert version_in(reader) == 1
        with tampered(site.peer, "renameat2", "delay_exit=100s:when=1", site.database):
            site.update()
            wait_until(lambda: site.database.stat().st_ino != old)
            before_the_kill()
            site.peer.process.kill()
        site.peer.wait_for_exit()
        site.start()
        yield reader


def test_a_kill_after_the_exchange_does_not_leave_a_reader_with_the_next_versions_log(fleet):
    site = Site(fleet, lone=True)
    with reader_across_a_kill_after_the_exchange(site) as reader:
        assert_that_it_keeps_its_version_beside_a_writer(site, reader, 1)


def test_an_update_waits_for_a_log_that_the_peer_may_not_move(fleet):
    site = Site(fleet, lone=True, under=["setpriv", "--bounding-set=-fowner"])
    log = site.peer.out / "maps-wal"
    with program(site.database) as commit:
        commit("old")
        site.update()
        site.wait_until_held()
        for path in (site.peer.out, log):
            os.chown(path, 12345, 12345)
        site.peer.out.chmod(0o1777)
        commit.process.kill()
    site.wait_until_held(log, "must leave with its database")
    assert version_of(site.database) == 1
    site.peer.out.chmod(0o777)
    assert site.settled_rows() == {"old"}
