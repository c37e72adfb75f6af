"""Only a file's owner can see whether it is open, unless the peer has the service's rights. These tests need root."""

import os
import re

import pytest
from databases import Program, Site, make_database
from harness import WITHOUT_OVERRIDE, expect, wait_until, write_random
from installation import PACKAGING
from mounted import BLIND
from users import site  # noqa: F401

# ruff: noqa: F811

OTHER = 12345


@pytest.mark.parametrize("mode", [0o644, 0o600])
def test_an_update_waits_until_the_database_is_the_peers_and_is_closed(fleet, mode):
    site = Site(fleet, under=[*BLIND, *WITHOUT_OVERRIDE])
    site.peer.stop()
    own = make_database(site.name / "own.db")
    own.chmod(mode)
    os.chown(own, OTHER, -1)
    with Program(own, old=True).opened() as writer:
        site.update()
        site.start()
        site.wait_until_held(own, why="does not own")
        os.chown(own, 0, -1)
        site.wait_until_held(own)
        writer("mine")
    assert site.settled_rows() == {"mine"}


@pytest.mark.parametrize("mode", [0o755, 0o711, 0o700])
@pytest.mark.parametrize("name", ["own", "notes"])
def test_an_update_waits_for_an_open_database_in_another_users_folder(fleet, mode, name):
    make_database(fleet.folder / "tree/ward/notes")
    site = Site(fleet, under=[*BLIND, *WITHOUT_OVERRIDE])
    site.peer.stop()
    path = site.name / "ward" / name
    if not path.exists():
        make_database(path)
    for owned in (path, path.parent):
        os.chown(owned, OTHER, -1)
    path.parent.chmod(mode)
    with Program(path, old=True).opened():
        site.update()
        peer = site.start()

        def has_switched():
            return any(event["version"] == 2 for event in peer.events("complete"))

        wait_until(lambda: has_switched() or "cannot tell whether a program" in peer.log(), "a switch or a wait")
        expect(not has_switched(), "the update passed an open database")


def test_it_holds_no_withdrawal(fleet):
    site = Site(fleet, under=BLIND)
    os.chown(make_database(site.name / "own.db"), OTHER, -1)
    site.withdraw()
    wait_until(lambda: not site.name.exists(), "the name to go")


def test_the_service_waits_only_while_it_is_open(site):
    given = re.search("^AmbientCapabilities=(.*)", (PACKAGING / "kestrel.service").read_text(), re.MULTILINE)[1]
    rights = ",".join(given.lower().replace("cap_", "+").split())
    site.start(rights=[f"--inh-caps={rights}", f"--ambient-caps={rights}"]).publish()
    with Program(make_database(site.top / "own.db"), old=True).opened() as writer:
        site.publish(wait=False)
        site.peer.wait_for_log("a program has the database")
        writer("mine")
    site.peer.wait_for("complete", version=2)


def test_an_update_does_not_wait_for_a_database_that_it_brings_itself(fleet, tmp_path):
    ward = write_random(tmp_path / "tree/ward/list", 100).parent
    source, laptop = fleet.source(ward.parent), fleet.machine()
    command = [*BLIND, *WITHOUT_OVERRIDE, *laptop.command(peers=[source])]
    laptop.launch(command)
    laptop.wait_for("complete")
    laptop.stop()
    os.chown(laptop.out / "maps/ward", OTHER, -1)
    (laptop.out / "maps/ward").chmod(0o700)
    make_database(ward / "notes.db")
    source.publish(ward.parent, "maps", "--allow-shrink")
    laptop.launch(command)

    def has_switched():
        return any(event["version"] == 2 for event in laptop.events("complete"))

    wait_until(lambda: has_switched() or "notes.db" in laptop.log(), "the update to end, or be held")
    expect(has_switched(), "it waits for a database that does not exist")
