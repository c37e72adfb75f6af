"""For SQLite before 3.39, a switch waits for a database's writers, and for its readers where they could err."""

import os
import shutil
import subprocess

import pytest
from databases import NO_WAIT, Program, Site, make_database, program, rows_under, version_of
from harness import KESTREL, PATIENCE_S, WITHOUT_OVERRIDE, events_in, kestrel, snapshot, wait_until, write_random
from mounted import BLIND, mounted
from test_switch_moment import switched_under_a_program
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
    stop = barrier.before("rename", site.name)
    site.update()
    for text in sorted(rows):
        stop.wait()
        with Program(old.name, "rw", old.parent).at_a_lease() as visitor:
            stop, passed = barrier.before("rename", site.name), stop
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
def test_a_database_whose_writers_do_not_show_loses_no_row_if_nothing_waits_for_it(fleet, hidden):
    make_database(fleet.folder / "tree/ward/notes")
    site = Site(fleet, under=[*BLIND, *(WITHOUT_OVERRIDE if "folder" in hidden else [])], options=NO_WAIT)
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


@pytest.mark.parametrize("killed", [False, True])
def test_the_switch_of_a_lone_database_stands_and_a_late_writer_keeps_its_version(fleet, barrier, killed):
    """Every SQLite seeks its log beside the file itself."""
    site = Site(fleet, lone=True, under=barrier.under())
    with switched_under_a_program(site, barrier, old=False) as late:
        second = program(site.database)
        if killed:
            site.peer.kill()
    with late.opened(), second:
        if killed:
            site.start()
        late("old" * 3000)
        second("new" * 3000)
        assert (late.sees(), second.sees()) == ((1, {"old" * 3000}), (2, {"new" * 3000}))
        assert version_of(site.database) == 2
    site.update()
    assert site.settled_rows() == {"old" * 3000, "new" * 3000}


def test_a_program_that_comes_and_goes_while_a_switch_is_prepared_does_not_undo_it(fleet, barrier):
    site = Site(fleet, under=barrier.under())
    undone = barrier.before("rename", site.name, skip=1)
    with barrier.before("symlink", site.peer.out / ".kestrel/_home*") as preparing:
        site.update()
        preparing.wait()
        with program(site.database) as visitor:
            visitor("mine")
    wait_until(lambda: undone.arrivals or 2 in completed(site))
    assert not undone.arrivals
    assert site.settled_rows() == {"mine"}


def test_a_restart_after_the_link_was_pointed_back_needs_no_fetch_and_keeps_nothing(fleet, barrier):
    site = Site(fleet, under=barrier.under())
    with barrier.before("rename", site.name) as stop:
        site.update(["-wal", "-shm"])
        stop.wait()
        late = Program(site.database).at_a_lease()
    with late:
        site.wait_until_held()
        site.peer.stop()
    site.source.stop()
    site.start()
    assert site.settled_rows() == set()
    assert not site.peer.events("discarded") + kept(site.peer)


@pytest.mark.parametrize("open_files", [400, 4000])
def test_a_program_that_comes_for_the_last_of_many_databases_keeps_its_version(fleet, barrier, open_files):
    for number in range(450):
        make_database(fleet.folder / f"tree/a{number}")
    site = Site(fleet, under=[*barrier.under(), "prlimit", f"--nofile={open_files}"])
    with barrier.before("rename", site.name) as stop:
        site.update(["-wal"])
        stop.wait()
        late = Program(site.database).at_a_lease()
    with late:
        late("mine")
        version, rows = late.sees()
        assert rows == {"mine"}
        assert version == version_of(site.database) == 1, "its path names another file"
    site.update()
    assert site.settled_rows() == {"mine"}


def test_import_points_the_link_back_too(fleet, barrier, tmp_path):
    site = Site(fleet)
    site.peer.stop()
    site.update()
    kestrel("export", tmp_path / "stick", *site.source.places[:6])
    command = [KESTREL, "import", tmp_path / "stick", *site.peer.places]
    with barrier.before("rename", site.name) as stop:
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
