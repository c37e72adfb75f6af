"""What a replaced tree holds is judged rightly, however little the records say of it."""

import shutil
import signal
import subprocess

import pytest
from harness import snapshot, wait_until, write_random
from test_installed_files import make_database, notes_in, open_database
from trees import replaced
from work import kept_files, wait_for_kept, wait_until_pruned


@pytest.mark.parametrize("published", ["", "notes.db"])
def test_a_row_survives_a_program_that_first_writes_after_an_update_and_exits(fleet, tmp_path, published):
    for version in ("v1", "v2"):
        make_database(tmp_path / version / "notes.db")
    with open_database(tmp_path / "v2/notes.db") as database:
        database.executescript("drop table note; create table dose(mg); create table note(text)")
    source = fleet.source(tmp_path / "v1" / published)
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    with open_database(peer.out / "maps" / ("" if published else "notes.db")) as database:
        source.publish(tmp_path / "v2" / published)
        peer.wait_for_log("a program has the database")
        peer.process.send_signal(signal.SIGSTOP)
        database.execute("insert into note values('late')")
    peer.process.send_signal(signal.SIGCONT)
    peer.wait_for("complete", version=2)
    name = "maps" if published else "notes.db"
    mine = wait_for_kept(peer, name)
    peer.stop()
    assert snapshot(peer.out / "maps") == snapshot(tmp_path / "v2" / published)
    assert notes_in(mine) == ["late"]


@pytest.mark.parametrize("records", ["lost", "restored"])
def test_a_replaced_tree_is_not_written_when_its_records_are_lost_or_older(fleet, tmp_path, records):
    source = fleet.source(write_random(tmp_path / "v1/table", 100_000).parent)
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    peer.stop()  # or a record may be renamed under the copy
    subprocess.run(["cp", "-a", peer.state, tmp_path / "backup"], check=True)
    peer.start(peers=[source])
    source.publish(write_random(tmp_path / "v2/table", 100_000, seed=2).parent)
    peer.wait_for("complete", version=2)
    peer.stop()

    table = replaced(peer)[0] / "table"
    table.chmod(0o644)
    table.write_text("a user's work")
    shutil.rmtree(peer.state)
    if records == "restored":
        (tmp_path / "backup").rename(peer.state)
    peer.start(peers=[source]).wait_for("complete", version=2)
    wait_until(lambda: table in kept_files(peer))
    assert [path.read_text() for path in kept_files(peer)] == ["a user's work"]
    assert snapshot(peer.out / "maps") == snapshot(tmp_path / "v2")


def test_a_file_that_goes_back_to_its_earlier_content_gets_a_later_date(fleet, tmp_path):
    source = fleet.machine().start()
    peer, dates = fleet.machine().start(peers=[source]), []
    for version, seed in enumerate([1, 2, 1], 1):
        source.publish(write_random(tmp_path / f"v{version}/table", 100_000, seed).parent)
        peer.wait_for("complete", version=version)
        dates.append((peer.out / "maps/table").stat().st_mtime)
    assert dates[0] < dates[1] < dates[2]


def test_a_tree_whose_successor_has_no_record_is_still_known_to_be_untouched(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "v1", 100_000))
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    peer.stop()
    (peer.out / "maps").unlink()  # as by a withdrawal on a full disk
    for version in (2, 3, 4):
        source.publish(write_random(tmp_path / f"v{version}", 90_000, seed=version))
        if version == 2:
            source.wait_for("complete", version=2)
            peer.start(peers=[source])
        peer.wait_for("complete", version=version)
    wait_until_pruned(peer, homes_left=2)


def test_a_file_that_a_repair_cut_back_is_not_kept_for_its_neighbours_change(fleet, tmp_path):
    for seed, path in enumerate(f"{version}/{name}" for version in ("v1", "v2") for name in "abc"):
        write_random(tmp_path / path, 900, seed)
    source = fleet.source(tmp_path / "v1")
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    for name in "ab":
        (peer.out / "maps" / name).chmod(0o644)
    with (peer.out / "maps/a").open("ab") as file:
        file.write(b"more")
    first = wait_for_kept(peer, "a")
    (peer.out / "maps/b").chmod(0o644)
    with (peer.out / "maps/b").open("r+b", buffering=0) as file:
        file.write(b"edit")
        source.publish(tmp_path / "v2")
        peer.wait_for("complete", version=2)
    second = wait_for_kept(peer, "b")
    assert kept_files(peer) == [first, second]
