"""Work in old homes is listed, and nothing withdrawn is left, whatever has become of the folder, fleet or seed."""

import os
import re
import shutil
import sqlite3
import subprocess
from contextlib import closing
from pathlib import Path

import pytest
from harness import KESTREL, events_in, kestrel, wait_until, write_random, write_tree
from trees import files_under, homes, kept
from work import withdraw


def start(fleet, tmp_path):
    source = fleet.source(write_tree(tmp_path / "v1"))
    laptop = fleet.machine().start(peers=[source])
    laptop.wait_for("complete")
    return source, laptop


def update(source, laptop, tmp_path, *numbers):
    for number in numbers:
        source.publish(write_tree(tmp_path / f"v{number}", seed=10 * number))
        laptop.wait_for("complete", version=number)


def test_a_move_to_another_output_folder_names_the_work_in_the_old_one(fleet, tmp_path):
    source, laptop = start(fleet, tmp_path)
    mine = (laptop.out / "maps").resolve() / "mine"
    mine.write_text("my work")
    update(source, laptop, tmp_path, 2)
    wait_until(lambda: kept(laptop) == [mine])
    laptop.stop()
    laptop.out = laptop.folder / "out2"
    laptop.start(peers=[source]).wait_for("complete")
    wait_until(lambda: mine in kept(laptop))


def half_fetched_then_new_fleet(fleet, make_fleet, tmp_path, held):
    source = fleet.machine()
    source.publish(write_random(tmp_path / "old/records", 3_000_000).parent, "maps", "--number", "7")
    link = held(source.start(), 1_500_000)
    laptop = fleet.machine().start(peers=[link])
    link.wait_until_held()
    laptop.wait_for("progress", lambda event: event["decoded_bytes"] > 0)
    laptop.stop()
    laptop.fleet = make_fleet()
    return laptop.fleet.source(write_tree(tmp_path / "new")), laptop


def test_a_withdrawal_removes_an_old_fleets_download_from_a_former_folder(fleet, make_fleet, tmp_path, held):
    source, laptop = half_fetched_then_new_fleet(fleet, make_fleet, tmp_path, held)
    former, laptop.out = laptop.out, laptop.folder / "out2"
    withdraw(source)
    laptop.start(peers=[source]).wait_for("withdrawn")
    assert not list(former.glob(".kestrel/maps@*/records"))


def test_an_old_fleets_unfinished_download_goes(fleet, make_fleet, tmp_path, held):
    source, laptop = half_fetched_then_new_fleet(fleet, make_fleet, tmp_path, held)
    laptop.start(peers=[source]).wait_for("complete")
    update(source, laptop, tmp_path, 2, 3)
    wait_until(lambda: not list(laptop.out.glob(".kestrel/maps@*/records")))


def test_work_in_the_tree_that_a_seed_named_is_listed(fleet, tmp_path):
    source, laptop = start(fleet, tmp_path)
    laptop.stop()
    mine = (laptop.out / "maps").resolve() / "mine"
    mine.write_text("my work")
    laptop.start("--seed-from", laptop.out / "maps", peers=[source]).wait_for("complete")
    update(source, laptop, tmp_path, 2)
    wait_until(lambda: mine in kept(laptop))


def test_a_withdrawal_removes_the_peers_own_tree_that_a_seed_named(fleet, tmp_path):
    source, laptop = start(fleet, tmp_path)
    laptop.stop()
    laptop.start("--seed-from", laptop.out / "maps", peers=[source]).wait_for("complete")
    withdraw(source)
    laptop.wait_for("withdrawn")


def test_a_later_save_beside_a_kept_file_is_listed(fleet, tmp_path):
    source, laptop = start(fleet, tmp_path)
    old = (laptop.out / "maps").resolve()  # an editor's or a shell's folder
    (old / "monday").write_text("my work")
    update(source, laptop, tmp_path, 2, 3, 4, 5)
    wait_until(lambda: len(homes(laptop)) == 3)
    (old / "tuesday").write_text("more")
    wait_until(lambda: old / "tuesday" in kept(laptop))


def test_a_log_beside_the_link_prevents_the_go_of_a_withdrawal(fleet, tmp_path):
    with closing(sqlite3.connect(tmp_path / "v1")) as database:
        database.executescript("create table patients(name); insert into patients values('signed record')")
    source = fleet.source(tmp_path / "v1")
    laptop = fleet.machine().start(peers=[source])
    laptop.wait_for("complete")
    database = sqlite3.connect(shutil.copy(tmp_path / "v1", tmp_path / "copy"))
    database.executescript("pragma journal_mode=wal; insert into patients values('added record')")
    log = shutil.copy(tmp_path / "copy-wal", laptop.out / "maps-wal")  # where SQLite before 3.10 puts it
    withdraw(source)
    status = wait_until(lambda: (it := laptop.status()[0])["withdrawn"] and (it["complete"] or it["problem"]) and it)
    assert not (status["complete"] and os.path.exists(log))


def with_database(folder, seed, size=10):
    write_tree(folder, seed=seed)
    with closing(sqlite3.connect(folder / "tiles.db")) as database:
        database.executescript(f"create table tiles(x); insert into tiles values(randomblob({size}))")
    return folder


def reader(path):
    connection = sqlite3.connect(f"file:{path}?mode=ro", uri=True)
    connection.execute("select count(*) from tiles").fetchall()
    return connection


def test_a_database_that_a_reader_holds_is_not_read_again_and_again(fleet, tmp_path):
    source = fleet.source(with_database(tmp_path / "v1", 1, 20_000_000))
    laptop = fleet.machine().start(peers=[source])
    laptop.wait_for("complete")
    old = (laptop.out / "maps").resolve()
    with closing(reader(old / "tiles.db")), open(old / "server.log", "w"):
        for number in (2, 3):
            source.publish(with_database(tmp_path / f"v{number}", 10 * number), "maps", "--allow-shrink")
            laptop.wait_for("complete", version=number)
        wait_until(lambda: not (old / "tool").exists())

        def read_after_pass(name):
            (old / name).touch()
            wait_until(lambda: old / name in kept(laptop))
            return int(re.search(r"rchar: (\d+)", Path(f"/proc/{laptop.process.pid}/io").read_text())[1])

        first = read_after_pass("a")
        assert read_after_pass("b") - first < 20_000_000


def test_a_withdrawal_removes_the_snapshot_of_a_killed_publish(fleet, tmp_path, barrier):
    source = fleet.source(tree := write_tree(tmp_path / "tree"))
    other = fleet.machine().start(peers=[source])
    other.wait_for("complete")
    write_random(tree / "new", 50_000, 9)
    with barrier.before("rename", source.state / "*") as stop:
        command = [KESTREL, "publish", tree, "--name", "maps", "--key", fleet.key, *source.places[:6]]
        publish = subprocess.Popen(command, env=barrier.env())
        stop.wait()
        publish.kill()
        publish.wait()
    kestrel("withdraw", "maps", "--key", fleet.key, *other.places[:6])
    source.wait_for("withdrawn")
    assert not [path for path in files_under(source.state) if path.is_file() and b"supplies" in path.read_bytes()]


@pytest.mark.parametrize("number", range(4, 8))  # the order of a folder's entries depends on their names
def test_a_kill_while_a_record_is_dropped_leaves_no_damage(fleet, make_fleet, tmp_path, barrier, number):
    source = fleet.machine()
    source.publish(write_tree(tmp_path / "first"), "maps", "--number", number)
    laptop = fleet.machine().start(peers=[source.start()], env=barrier.env())
    laptop.wait_for("complete")
    with barrier.after("unlink", laptop.state / "versions/*/ledger") as stop:
        source.publish(write_tree(tmp_path / "second", seed=10))
        laptop.wait_for("complete", version=number + 1)
        source.publish(write_tree(tmp_path / "third", seed=20))
        stop.wait()
        laptop.kill()
    laptop.start(peers=[source]).wait_for("complete", version=number + 2)
    laptop.stop()
    laptop.fleet = make_fleet()
    laptop.start(peers=[laptop.fleet.source(write_tree(tmp_path / "new", seed=99))]).wait_for("complete")
    (status,) = events_in(kestrel("status", *laptop.places[:6], "--json").stdout)
    assert status["complete"], status["problem"]
    laptop.verify()


def test_a_later_save_in_any_of_many_old_homes_is_listed(fleet, tmp_path):
    source, laptop = start(fleet, tmp_path)
    olds = []
    for number in range(2, 10):
        olds.append((laptop.out / "maps").resolve())
        (olds[-1] / "monday").write_text("my work")
        update(source, laptop, tmp_path, number)
    for day in ("monday", "tuesday", "wednesday"):
        saved = {old / day for old in olds}
        for path in saved:
            path.write_text("my work")
        wait_until(lambda saved=saved: saved <= set(kept(laptop)))
