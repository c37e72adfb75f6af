"""For SQLite before 3.39, a switch waits for a database's writers, and for its readers where they could err."""

import os
import shutil
import subprocess

import pytest
from databases import NO_WAIT, Program, Site, make_database, program, rows_under, version_of
from harness import KESTREL, PATIENCE_S, WITHOUT_OVERRIDE, events_in, kestrel, snapshot, wait_until, write_random
from mounted import BLIND, mounted
from trees import files_under, kept


def completed(site):
    return [event["version"] for event in site.peer.events("complete")]


@pytest.mark.parametrize("lone", [False, True])
@pytest.mark.parametrize("journal", ["wal", "delete"])
def test_an_update_waits_for_an_idle_writer_and_then_carries_on(fleet, lone, journal):
    site = Site(fleet, lone, journal)
    with program(site.database) as first:
        site.update()
        site.wait_until_held()
        with program(site.database) as second:
            second("second")
            first("first")
        assert (completed(site), version_of(site.database)) == ([1], 1)
    assert site.settled_rows() == {"first", "second"}


def test_the_fleets_view_says_that_the_files_are_in_use_and_gives_no_go(fleet):
    site = Site(fleet)
    with site.change_held_by_a_writer(site.update):
        command = ["fleet", *site.source.places[:6], "--expect", "2", "--json"]
        wait_until(lambda: '"in_use"' in kestrel(*command, code=1).stdout)
        assert events_in(kestrel(*command, code=1).stdout)[-1]["verdict"] == "no_go"


def test_the_new_tree_is_not_surveyed_again_and_again_while_the_update_waits(fleet, barrier):
    site = Site(fleet, under=barrier.under())
    with program(site.database):
        site.update()
        site.wait_until_held()
        looks = barrier.before("open", site.database.resolve(), skip=4)
        surveys = [barrier.before("stat open", path) for path in ("*/maps@*/readme", "*/maps/2-*/readme")]
        wait_until(lambda: any(stop.arrivals for stop in [looks, *surveys]))
        assert not any(stop.arrivals for stop in surveys)


def test_a_repair_of_another_file_waits_too(fleet):
    site = Site(fleet)
    with program(site.database) as writer:
        (site.name / "readme").unlink()
        site.wait_until_held()
        writer("mine")
    wait_until(lambda: completed(site) == [1, 1])
    assert site.settled_rows() == {"mine"}


@pytest.mark.parametrize("lone", [False, True])
def test_a_withdrawal_does_not_wait_and_leaves_the_program_its_database(fleet, lone):
    site = Site(fleet, lone)
    old = site.database.resolve()
    with program(site.database) as writer:
        site.withdraw()
        wait_until(lambda: str(old) in str(site.peer.status()[0].get("problem")))
        assert not os.path.lexists(site.name)
        writer("mine")
    assert site.withdrawn_rows() == {"mine"}
    assert files_under(site.peer.out / "_versions") == [old]


@pytest.mark.parametrize(
    ("name", "size", "companion"),
    [("new.db", 0, None), ("secret.sqlite", 4096, None), ("secret", 4096, "-wal"), ("secret", 4096, None)],
)
def test_an_added_database_counts_even_if_it_is_empty_or_encrypted(fleet, name, size, companion):
    site = Site(fleet)
    with (site.name / name).open("xb", buffering=0) as added:
        added.write(write_random(fleet.folder / "noise", size).read_bytes())
        if companion:
            (site.name / (name + companion)).touch()
        site.update()
        site.wait_until_held(site.name / name)
    site.peer.wait_for("complete", version=2)


@pytest.mark.parametrize("lone", [False, True])
@pytest.mark.parametrize("journal", ["wal", "delete"])
def test_a_map_server_on_an_untouched_bundle_holds_nothing_up(fleet, lone, journal):
    site = Site(fleet, lone, journal)
    with program(site.database, "ro") as server:
        for _ in range(3):
            assert server.sees() == (1, set())
            site.update()
            site.peer.wait_for("complete", version=site.version)
        assert server.sees() == (1, set())


def test_nor_does_a_writer_of_a_file_that_is_no_database(fleet):
    site = Site(fleet)
    (site.name / "app.log").write_text("started\n" * 512)
    with (site.name / "app.log").open("ab"), (site.name / "lock").open("w"):
        site.update()
        site.peer.wait_for("complete", version=2)


@pytest.mark.parametrize("lone", [False, True])
@pytest.mark.parametrize("reason", ["a dead writer's journal", "an update to a write-ahead log"])
def test_a_reader_holds_an_update_where_an_old_sqlite_would_give_it_the_wrong_log(fleet, lone, reason):
    site = Site(fleet, lone, "delete")
    with program(site.database, "ro") as reader:
        assert reader.sees() == (1, set())
        if "dead" in reason:
            with program(site.database) as writer:
                writer.overwrite_half()
                writer.kill()
        else:
            site.journal = "wal"
        site.update()
        site.wait_until_held()
        assert version_of(site.database) == 1
        assert reader.sees() == (None if "dead" in reason else (1, set()))
    assert not any(row.isupper() for row in site.settled_rows())


def test_a_writer_of_a_replaced_tree_holds_an_update_unless_the_wait_is_off(fleet):
    site = Site(fleet, options=NO_WAIT)
    old = site.database.resolve()
    with program(site.database) as writer:
        site.install()
        writer("mine")
        wait_until(lambda: old in kept(site.peer))
        site.peer.stop()
        site.options = []
        site.start()
        site.update()
        site.wait_until_held(old)
    assert site.settled_rows() == {"mine"}


def test_a_program_that_keeps_opening_a_database_holds_an_update_only_while_the_wait_is_on(fleet, barrier):
    """It comes in every switch, and is gone at every look."""
    site = Site(fleet, under=barrier.under())
    old, rows = site.database.resolve(), {"first", "second", "third"}
    stop = barrier.before("exchange", site.name)
    site.update()
    for text in sorted(rows):
        stop.wait()
        with Program(old.name, "rw", old.parent).at_a_lease() as visitor:
            stop, passed = barrier.before("exchange", site.name, skip=1), stop  # the exchange that points back
            passed.release()
            visitor(text)
    stop.wait()
    site.peer.kill()
    assert (completed(site), version_of(site.database)) == ([1], 1)

    site.options = NO_WAIT
    site.start()
    stop.release()
    with program(old) as visitor:
        site.peer.wait_for("complete", version=2)
        visitor("last")
    assert site.settled_rows() == rows | {"last"}


@pytest.mark.parametrize("hidden", ["no lease", "folder that cannot be listed"])
def test_a_database_whose_writers_do_not_show_holds_nothing_up_and_loses_no_row(fleet, hidden):
    make_database(fleet.folder / "tree/ward/notes")
    site = Site(fleet, under=[*BLIND, *(WITHOUT_OVERRIDE if "folder" in hidden else [])])
    site.peer.stop()
    path = site.name / "ward/notes"
    for owned in (path, path.parent) if "folder" in hidden else (path,):
        os.chown(owned, 12345, -1)
    path.parent.chmod(0o711)
    with program(path) as writer:
        site.update()
        site.start().wait_for("complete", version=2)
        site.install()
        site.peer.wait_for_log("part of an earlier copy")
        writer("mine")
    assert site.settled_rows() == {"mine"}


def switch_with_a_late_writer(site, barrier, meanwhile, companions=()):
    """Returns a program that came for the old database as the link was exchanged, and what `meanwhile` has returned."""
    with barrier.after("exchange", site.name) as after:
        with barrier.before("exchange", site.name) as before:
            site.update(companions)
            before.wait()
            late = Program(site.database).at_a_lease()
        after.wait()
        assert site.name.resolve().parent.name.startswith("2-")
        return late, meanwhile()


@pytest.mark.parametrize("killed", [False, True])
@pytest.mark.parametrize(("lone", "journal"), [(False, "wal"), (True, "wal"), (False, "delete")])
def test_the_link_is_pointed_back_before_a_late_writer_is_let_through(fleet, barrier, lone, journal, killed):
    site = Site(fleet, lone, journal, barrier.under())

    def meanwhile():
        second, reader = Program(site.database), Program(site.database, "ro")
        second.opened() if lone else second.at_a_lease()
        reader.opened() if lone or journal == "delete" else reader.at_a_lease()
        if killed:
            site.peer.kill()
        return second, reader

    late, (second, reader) = switch_with_a_late_writer(site, barrier, meanwhile)
    with late.opened(), second, reader:
        assert version_of(site.database) == (2 if killed and lone else 1)
        if killed:
            site.start()
        else:
            site.wait_until_held()
        late("old" * 3000)
        if lone:  # whose log every SQLite seeks beside the file itself
            second("new" * 3000)
        assert late.sees() == (1, {"old" * 3000})
        if not lone:
            assert second.is_refused()
            late.close()
            second("new" * 3000)
        assert second.sees() == reader.sees() == (2, {"new" * 3000})
    site.update()
    assert site.settled_rows() == {"old" * 3000, "new" * 3000}


def test_so_it_is_on_a_drive_with_no_exchange(fleet, barrier):
    peer = fleet.machine()
    with mounted("bindfs", peer.out):
        site = Site(fleet, under=barrier.under(), peer=peer)
        with barrier.before("rename", site.name) as stop:
            site.update()
            stop.wait()
            late = Program(site.database).at_a_lease()
        with late:
            late("mine")
            assert (late.sees(), version_of(site.database)) == ((1, {"mine"}), 1)
        assert site.settled_rows() == {"mine"}


@pytest.mark.parametrize("overtaken", [False, True])
def test_what_is_written_to_the_new_tree_after_the_link_was_pointed_back_is_kept(fleet, barrier, overtaken):
    site = Site(fleet, under=barrier.under())
    late, readme = switch_with_a_late_writer(site, barrier, lambda: (site.name / "readme").open("ab", buffering=0))
    with late, readme:
        site.wait_until_held()
        if overtaken:
            site.update()
            wait_until(lambda: site.peer.status()[0]["version"] == 3)
        readme.write(b"mine")
    wait_until(lambda: any(path.read_bytes().endswith(b"mine") for path in kept(site.peer) if path.is_file()))
    assert site.settled_rows() == set()


@pytest.mark.parametrize("lone", [False, True])
def test_an_update_arrives_however_often_it_is_written_to_and_the_link_is_pointed_back(fleet, barrier, lone):
    site, rows = Site(fleet, lone, under=barrier.under()), {f"row {n}" for n in range(4)}
    before = barrier.before("exchange", site.name)
    site.update()
    for row in rows:
        before.wait()
        with Program(site.database).at_a_lease(), barrier.after("exchange", site.name) as after:
            before.release()
            after.wait()
            new, by_link = site.database.resolve(), program(site.database) if lone else None
            before = barrier.before("exchange", site.name, skip=1)  # the exchange that points back
            with barrier.before("unlink", site.peer.out / "_versions/maps/0-*") as tidying:
                after.release()
                tidying.wait()
                with by_link or program(new) as clerk:
                    clerk(row)
                    assert clerk.sees() == (2, {row})
    before.release()
    assert site.settled_rows() == rows


def test_a_program_that_comes_and_goes_while_a_switch_is_prepared_does_not_undo_it(fleet, barrier):
    site = Site(fleet, under=barrier.under())
    undone = barrier.before("exchange", site.name, skip=1)
    with barrier.before("fsync", site.peer.out / "_versions/maps/0-*") as preparing:
        site.update()
        preparing.wait()
        with program(site.database) as visitor:
            visitor("mine")
    wait_until(lambda: undone.arrivals or 2 in completed(site))
    assert not undone.arrivals
    assert site.settled_rows() == {"mine"}


def test_a_restart_after_the_link_was_pointed_back_needs_no_fetch_and_keeps_nothing(fleet, barrier):
    site = Site(fleet, under=barrier.under())
    late, _ = switch_with_a_late_writer(site, barrier, lambda: None, ["-wal", "-shm"])
    with late:
        site.wait_until_held()
        site.peer.stop()
    site.source.stop()
    site.start()
    assert site.settled_rows() == set()
    assert not site.peer.events("discarded") + kept(site.peer)


@pytest.mark.parametrize("open_files", [400, 4000])
def test_a_program_waits_at_the_last_of_many_databases_or_keeps_its_version_there(fleet, barrier, open_files):
    for number in range(450):
        make_database(fleet.folder / f"tree/a{number}")
    site = Site(fleet, under=[*barrier.under(), "prlimit", f"--nofile={open_files}"])
    with barrier.before("exchange", site.name) as stop:
        site.update(["-wal"])
        stop.wait()
        late = Program(site.database).at_a_lease() if open_files > 1800 else Program(site.database)
    with late:
        late("mine")
        version, rows = late.sees()
        assert rows == {"mine"}
        assert open_files < 1800 or version == version_of(site.database) == 1, "its path names another file"
    site.update()
    assert site.settled_rows() == {"mine"}


def test_import_points_the_link_back_too(fleet, barrier, tmp_path):
    site = Site(fleet)
    site.peer.stop()
    site.update()
    kestrel("export", tmp_path / "stick", *site.source.places[:6])
    command = [KESTREL, "import", tmp_path / "stick", *site.peer.places]
    with barrier.before("exchange", site.name) as stop:
        importer = subprocess.Popen(command, env=barrier.env())
        stop.wait()
        late = Program(site.database).at_a_lease()
    with late:
        late("mine")
        assert version_of(site.database) == 1
    importer.wait(PATIENCE_S)
    kestrel(*command[1:])
    assert snapshot(site.name) == snapshot(site.top)
    assert rows_under(site.peer.out) == {"mine"}


def test_the_processes_are_not_examined_anew_for_each_empty_file(fleet, tmp_path):
    files, tree, trace = 500, write_random(tmp_path / "tree/readme", 100).parent, tmp_path / "trace"
    (tree / "package").mkdir()
    for number in range(files):
        (tree / f"package/{number}").touch()
    source, peer = fleet.source(tree), fleet.machine()
    container = ["unshare", "--pid", "--kill-child", "--mount-proc"]  # in which the peer may examine every process
    strace = ["strace", "-f", "--seccomp-bpf", "-o", trace, "-e", "trace=openat"]
    with mounted("overlay", peer.out):
        peer.launch([*container, *strace, *peer.command(peers=[source])])
        peer.wait_for("complete")
        shutil.rmtree(tree / "package")
        source.publish(tree, "maps", "--allow-shrink")
        peer.wait_for("complete", version=2)
        source.publish(write_random(tree / "readme", 100, seed=3).parent)
        peer.wait_for("complete", version=3)
        wait_until(lambda: not list(peer.out.glob("_versions/maps/*/maps/package")))
        peer.kill()
    readings = trace.read_text().count('"/proc", ')
    assert readings < files


def test_an_update_that_fits_is_not_called_too_large_for_an_open_empty_file(fleet, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "v1/map", 60 << 20).parent), fleet.machine()
    with mounted("tmpfs", peer.out):  # of 200 MiB
        peer.start(peers=[source]).wait_for("complete")
        (peer.out / "maps/lock").touch()
        with (peer.out / "maps/lock").open():  # as flock(1) and `tail -f` do
            for version, megabytes in ((2, 60), (3, 100)):
                source.publish(write_random(tmp_path / f"v{version}/map", megabytes << 20, version).parent)
                peer.wait_for("complete", version=version)
        peer.stop()
    assert "too full" not in peer.log()
