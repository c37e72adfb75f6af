"""Only a file's owner can see whether it is open, unless the peer has the service's rights. These tests need root."""

import os
import re

import pytest
from databases import Program, Site, make_database
from harness import WITHOUT_OVERRIDE, wait_until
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
