"""Programs use the installed files while the peer updates and repairs them."""

import os
import sqlite3
from contextlib import closing
from pathlib import Path

from harness import KESTREL, events_in, kestrel, snapshot, wait_until, write_random, write_tree
from test_outside_changes import start_unprivileged
from trees import homes
from work import kept_files, wait_for_kept


def make_database(path):
    path.parent.mkdir(exist_ok=True)
    with closing(sqlite3.connect(path)) as database:
        database.executescript("pragma journal_mode=wal; create table note(text);")


def open_database(path):
    path.chmod(0o644)
    return closing(sqlite3.connect(path, isolation_level=None))


def notes_in(path):
    with closing(sqlite3.connect(path)) as database:
        assert database.execute("pragma integrity_check").fetchall() == [("ok",)]
        return [text for (text,) in database.execute("select text from note")]


def test_an_open_database_is_modified_and_keeps_every_row_through_its_repair(fleet, tmp_path):
    make_database(tmp_path / "v1/notes.db")
    peer = fleet.machine().start(peers=[fleet.source(tmp_path / "v1")])
    peer.wait_for("complete")
    with open_database(peer.out / "maps/notes.db") as database:
        database.execute("insert into note values('in the log')")
        peer.wait_for_log("still has it open")
        wait_until(lambda: not peer.status()[0]["complete"])
        database.execute("pragma wal_checkpoint")
        database.execute("insert into note values('later')")
    wait_until(lambda: len(peer.events("complete")) == 2)
    assert notes_in(wait_for_kept(peer, "notes.db")) == ["in the log", "later"]
    assert snapshot(peer.out / "maps") == snapshot(tmp_path / "v1")


def test_a_database_that_is_open_across_two_updates_keeps_every_row(fleet, tmp_path):
    make_database(tmp_path / "tree/notes.db")
    write_random(tmp_path / "tree/map", 1000)
    source = fleet.source(tmp_path / "tree")
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    with open_database(peer.out / "maps/notes.db") as database:
        for version in (2, 3):
            database.execute("insert into note values(?)", [f"before {version}"])
            write_random(tmp_path / "tree/map", 1000, seed=version)
            source.publish(tmp_path / "tree")
            peer.wait_for("progress", version=version, phase="files in use")
        database.execute("insert into note values('after')")
    peer.wait_for("complete", version=3)
    assert notes_in(wait_for_kept(peer, "notes.db")) == ["before 2", "before 3", "after"]
    assert snapshot(peer.out / "maps") == snapshot(tmp_path / "tree")

    # The first tree is kept as the previous version until one more update.
    source.publish(write_random(tmp_path / "tree/map", 1000, seed=4).parent)
    peer.wait_for("complete", version=4)
    wait_until(lambda: not (homes(peer)[0] / "maps/map").exists())
    assert notes_in(wait_for_kept(peer, "notes.db")) == ["before 2", "before 3", "after"]
    assert snapshot(peer.out / "maps") == snapshot(tmp_path / "tree")


def test_the_log_of_a_bundle_that_is_one_database_fails_verify_and_stays_with_it(fleet, tmp_path):
    make_database(tmp_path / "notes.db")
    peer = fleet.machine().start(peers=[fleet.source(tmp_path / "notes.db")])
    peer.wait_for("complete")
    home = (peer.out / "maps").resolve().parent
    with open_database(peer.out / "maps") as database:
        database.execute("insert into note values('mine')")
        (home / "maps-wal").chmod(0o444)  # as it is when root writes to the read-only file
        assert "maps-wal" in peer.verify(code=1).stdout
        peer.stop()
        left = {name: (home / name).read_bytes() for name in ("maps", "maps-wal")}
    for name, content in left.items():  # as if the program had crashed
        (home / name).write_bytes(content)
        (home / name).chmod(0o444)
    peer.start().wait_for("complete")
    assert wait_for_kept(peer, "maps-wal") == home / "maps-wal"
    assert notes_in(peer.out / "maps") == []
    assert notes_in(home / "maps") == ["mine"]


def test_an_unprivileged_peer_links_unchanged_files_and_keeps_the_old_folder_whole(fleet, tmp_path):
    tree = write_tree(tmp_path / "tree")
    write_random(tree / "large", 6_000_000)
    source = fleet.source(tree)
    peer = start_unprivileged(fleet.machine(), peers=[source])
    peer.wait_for("complete")
    top, first = peer.out / "maps", snapshot(tree)
    assert [path for path in top.rglob("*") if path.is_file() and path.stat().st_mode & 0o222] == []
    (top / "maps").chmod(0o700)
    before = {name: (top / name).stat() for name in ("large", "tool")}
    old = os.open(top, os.O_RDONLY)
    write_random(tree / "tool", before["tool"].st_size, seed=8)
    source.publish(tree)
    peer.wait_for("complete", version=2)
    peer.stop()
    assert (top / "large").stat().st_ino == before["large"].st_ino
    assert (top / "large").stat().st_mtime == before["large"].st_mtime
    assert (top / "tool").stat().st_mtime > before["tool"].st_mtime
    assert (peer.out / "_versions/maps").stat().st_mode & 0o777 == 0o700
    assert snapshot(Path(os.readlink(f"/proc/self/fd/{old}"))) == first
    os.close(old)


def test_a_private_bundle_is_readable_by_one_group(fleet, tmp_path):
    write_random(tmp_path / "records/patients", 1000).chmod(0o600)
    (tmp_path / "records").chmod(0o700)
    peer = fleet.machine().start(peers=[fleet.source(tmp_path / "records")], umask=0o022)
    peer.wait_for("complete")
    assert [(peer.out / name).stat().st_mode & 0o777 for name in ("maps", "maps/patients")] == [0o750, 0o440]


def on_exfat():
    shim = Path(KESTREL).with_name("libexfat_shim.so")
    return {**os.environ, "LD_PRELOAD": str(shim), "ASAN_OPTIONS": "verify_asan_link_order=0"}


def test_a_private_bundle_is_refused_where_there_are_no_modes(fleet, tmp_path):
    write_random(tmp_path / "records/patients", 1000).chmod(0o600)
    peer = fleet.machine().start(peers=[fleet.source(tmp_path / "records")], env=on_exfat())
    peer.wait_for_log("has no modes to keep other users out")
    peer.stop()
    assert not list(peer.out.rglob("patients"))


def test_only_a_changed_file_is_kept_where_modes_and_inodes_are_not_kept(fleet, tmp_path):
    source, peer = fleet.source(write_tree(tmp_path / "tree")), fleet.machine()
    run = ["run", *peer.places, "--listen", "127.0.0.1:0", "--peer", source.address, "--exit-when-complete"]
    for _ in range(2):
        kestrel(*run, env=on_exfat())
    assert [path.name for path in peer.out.glob(".kestrel/maps*")] == []
    (peer.out / "maps/notes.txt").write_text("mine")
    kestrel(*run, env=on_exfat())
    source.publish(write_tree(tmp_path / "v2", seed=5))
    source.wait_for("complete", version=2)
    kestrel(*run, env=on_exfat())
    assert (peer.out / "maps/tool").read_bytes() == (tmp_path / "v2/tool").read_bytes()
    assert [(path.name, path.read_text()) for path in kept_files(peer)] == [("notes.txt", "mine")]


def test_a_move_to_a_new_fleet_keeps_only_what_a_user_changed(make_fleet, tmp_path):
    old, new = make_fleet(), make_fleet()
    before = old.machine().start(peers=[old.source(write_tree(tmp_path / "v1"))])
    before.wait_for("complete")
    before.stop()
    (before.out / "maps/notes.txt").chmod(0o644)
    (before.out / "maps/notes.txt").write_text("mine")
    after = new.machine()
    after.state, after.out = before.state, before.out
    source = new.source(write_tree(tmp_path / "v2", seed=5))
    kestrel("run", *after.places, "--listen", "127.0.0.1:0", "--peer", source.address, "--exit-when-complete")
    shown = kestrel("status", *after.places[:6], "--json").stdout
    assert [(Path(path).name, Path(path).read_text()) for path in events_in(shown)[0]["kept"]] == [
        ("notes.txt", "mine")
    ]
