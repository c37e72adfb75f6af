"""Open bugs of the switch, and of finding a file's writers."""

import re
import sqlite3
import subprocess
import sys
from contextlib import closing

from databases import Stayer, program, tampered
from harness import KESTREL, expect, known_bug, wait_until, write_random
from mounted import BLIND, mounted
from test_hidden_writers import another_users_old_file
from test_open_databases import Site


@known_bug("a kill just after the exchange lets through a program that has found the old database")
def test_a_program_that_waits_at_the_switch_gets_the_named_file_though_the_peer_is_killed(fleet):
    site, rows = Site(fleet), set()
    old = site.database.stat().st_ino
    with tampered(site.peer, "renameat2", "delay_enter=3s:delay_exit=100s:when=1") as entered:
        site.update()
        entered()
        first = Stayer(site.database, rows)
        wait_until(lambda: site.database.stat().st_ino != old)
        site.peer.process.kill()
    site.peer.wait_for_exit()
    first.wait_until_open()
    first.commit("mine")
    strays = [log for log in site.database.parent.glob("notes-*") if log.is_file()]
    first.close()
    expect(not strays, "the old file's log lies beside the new one")


@known_bug("a read-only connection that first reads after an update takes the new database's log for its own")
def test_a_reader_from_before_an_update_sees_one_version(fleet):
    site = Site(fleet)
    with closing(sqlite3.connect(f"file:{site.database}?mode=ro", uri=True)) as reader:
        site.update()
        site.peer.wait_for("complete", version=2)
        site.peer.stop()
        write = "c = sqlite3.connect(sys.argv[1]); c.executescript('insert into depot1 values(7)'); os._exit(0)"
        subprocess.run([sys.executable, "-c", f"import os, sqlite3, sys; {write}", site.database], check=True)
        notes = reader.execute("select * from note").fetchall()
    expect(not notes, "it reads a row of another table of the new version")


@known_bug("each retry of a held switch walks the staged tree")
def test_the_staged_tree_is_not_surveyed_again_and_again_while_the_update_waits(fleet):
    site = Site(fleet)
    with program(site.database):
        site.update()
        site.wait_until_held()
        with tampered(site.peer, "%%stat", "delay_exit=1us"):
            trace = site.peer.folder / "trace"
            wait_until(lambda: trace.read_text().count('/out/maps/readme"') > 3)
    expect(not re.search(r'/maps@[0-9a-f]+/readme"', trace.read_text()), "each retry looks at the staged files")


@known_bug("publish signs another user's open file that has not been written since the machine started")
def test_publish_refuses_a_stalled_copy_that_it_cannot_see(fleet, tmp_path):
    places = [*fleet.machine().places[:6], "--key", fleet.key]
    with another_users_old_file(tmp_path / "drive") as tiles, tiles.open("ab"):
        done = subprocess.run([*BLIND, KESTREL, "publish", tiles, "--name", "maps", *places], check=False)
    expect(done.returncode != 0, "it signed a file that is open for writing")


@known_bug("other users cannot read an installed database that is in WAL mode")
def test_another_user_can_read_an_installed_database(fleet):
    site = Site(fleet)
    # The folders above are closed to that user, so the bundle is shown to it in a mount namespace of its own.
    script = 'mount --bind "$0" /mnt && exec setpriv --reuid 12345 --regid 12345 --clear-groups sh -c "$1"'

    def as_another_user(command):
        return subprocess.run(["unshare", "--mount", "sh", "-c", script, site.database.parent, command], check=False)

    assert as_another_user("cat /mnt/notes >/dev/null").returncode == 0
    expect(as_another_user("sqlite3 -readonly /mnt/notes 'select * from note'").returncode == 0, "SQLite refuses")


@known_bug("OUT/NAME is missing for a moment in each update where names cannot be exchanged")
def test_a_bundle_on_exfat_is_there_throughout_an_update(fleet, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "tree/doses", 100).parent), fleet.machine()
    with mounted("exfat", peer.out):
        peer.start(peers=[source]).wait_for("complete")
        there = is_whole_throughout(source, peer, write_random(tmp_path / "tree/doses", 100, seed=2).parent)
    expect(there, "OUT/maps was missing")


@known_bug("a bundle in the lower layer of an overlay is a part of a version during its first update")
def test_a_bundle_in_a_lower_layer_is_whole_throughout_an_update(fleet, tmp_path):
    for name in ("doses", "forms"):
        write_random(tmp_path / "tree" / name, 100)
    source, peer = fleet.source(tmp_path / "tree"), fleet.machine()
    peer.start(peers=[source]).wait_for("complete")
    peer.stop()
    with mounted("overlay", peer.out, lower=peer.out.rename(tmp_path / "lower")):
        peer.start(peers=[source]).wait_for("complete")
        whole = is_whole_throughout(source, peer, write_random(tmp_path / "tree/doses", 100, seed=2).parent)
    expect(whole, "OUT/maps was a part of a version")


def is_whole_throughout(source, peer, tree):
    """Each rename is drawn out, so that no look misses what it leaves."""

    def partial():
        return not all((peer.out / "maps" / path.name).exists() for path in tree.iterdir())

    with tampered(peer, "rename", "delay_exit=500ms"):
        source.publish(tree)
        outcome = wait_until(lambda: "partial" * partial() or len(peer.events("complete")) > 1)
    peer.stop()
    return outcome != "partial"
