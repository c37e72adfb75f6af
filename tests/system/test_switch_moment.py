"""What programs do in the very moment of a switch.

SQLite before 3.39 seeks a log by the path that it was given, so that path must name the file that it has opened.
"""

import os
from contextlib import contextmanager, nullcontext

import pytest
from databases import NO_WAIT, Program, Site, make_database, program, rows_under, version_of
from harness import WITHOUT_OVERRIDE, expect, known_bug, wait_until, write_random
from mounted import mounted

CONTAINER = ["unshare", "--pid", "--kill-child", "--mount-proc"]  # a kill ends every process of the peer


@contextmanager
def switched_under_a_program(site, barrier, old=True):
    """Gives one that waits for the old database, while the peer stands just after it has changed the name."""
    pointer = site.peer.state / "links/.current/maps"
    calls = ("unlink", pointer) if pointer.exists() else ("exchange rename", site.name)
    with barrier.after(*calls) as switched:
        with barrier.before(*calls) as switching:
            site.update()
            switching.wait()
            late = Program(site.database, old=old).at_a_lease()
        switched.wait()
        yield late


@pytest.mark.parametrize("journal", ["wal", "delete"])
@pytest.mark.parametrize("setting", ["plain", "not root", "bindfs", "ntfs", "exfat"])
def test_a_program_that_comes_in_a_switch_gets_the_file_that_its_path_names(fleet, barrier, setting, journal):
    peer, rights = fleet.machine(), WITHOUT_OVERRIDE if "root" in setting else []
    with mounted(setting, peer.out) if setting not in ("plain", "not root") else nullcontext():
        site = Site(fleet, journal=journal, under=[*barrier.under(), *rights], peer=peer)
        with switched_under_a_program(site, barrier) as late:
            assert version_of(site.database) is None, "another program could open the new database"
        with late.opened():
            assert version_of(site.database) == 1
            late("old")
            site.wait_until_held()
            with Program(site.database, old=True) as next_one:
                next_one("next")
                assert late.sees() == next_one.sees() == (1, {"old", "next"})
        assert site.settled_rows() == {"old", "next"}


@pytest.mark.parametrize("journal", ["wal", "delete"])
def test_if_the_peers_container_is_stopped_then_it_is_refused_until_the_name_is_back(fleet, barrier, journal):
    site = Site(fleet, journal=journal, under=[*CONTAINER, *barrier.under()])
    with switched_under_a_program(site, barrier) as late:
        site.peer.kill()
    site.under = barrier.under()
    with late.opened():
        assert version_of(site.database) is None
        assert late.is_refused()
        with barrier.before("read", "*/maps/2-*/readme") as checking:
            site.start()
            checking.wait()
            assert version_of(site.database) == 1, "programs have no files while the new ones are checked"
        site.wait_until_held(site.database)
        late("old")
        assert late.sees() == (1, {"old"})
    assert site.settled_rows() == {"old"}


def test_the_old_tree_does_not_come_back_once_the_new_one_has_been_shown(fleet, barrier):
    site = Site(fleet, under=barrier.under())
    old = site.database.resolve()
    with barrier.after("symlink", site.name) as shown:
        site.update()
        shown.wait()
        by_its_real_path, by_the_link = program(old), Program(site.database, old=True).opened()
        site.peer.kill()
    with by_its_real_path, by_the_link:
        site.start().wait_for("listening")
        by_its_real_path("old")
        by_the_link("new")
        assert by_the_link.sees() == (2, {"new"})
        assert version_of(site.database) == 2
    site.update()
    assert site.settled_rows() == {"old", "new"}


def test_the_name_goes_back_for_a_database_that_is_made_in_that_moment(fleet, barrier):
    site = Site(fleet, under=barrier.under())
    make_database(site.top / "visits.db")
    with barrier.before("exchange rename", site.name) as switching:
        site.update()
        switching.wait()
        clerk = Program(site.name / "visits.db", old=True).opened()
    with clerk:
        site.wait_until_held(path := next(site.peer.out.glob("_versions/maps/1-*/maps/visits.db")))
        wait_until(lambda: os.path.lexists(site.name))
        assert (site.name / "visits.db").resolve() == path
        clerk.run("create table note(text)")
        clerk("mine")
    site.peer.wait_for("complete", version=2)
    site.peer.stop()
    assert rows_under(site.peer.out) == {"mine"}


@known_bug("with SQLite before 3.39, an open that is held up behind the link for a whole switch loses its rows")
def test_a_program_that_is_held_up_between_the_link_and_the_file_keeps_its_rows(fleet, barrier):
    site = Site(fleet)
    with barrier.before("open", site.database.resolve()) as opening:
        slow = Program(site.database, old=True, barrier=barrier)
        opening.wait()
        site.update()
        site.peer.wait_for("complete", version=2)
    site.peer.stop()
    slow("mine")
    slow.kill()
    expect(rows_under(site.peer.out) == {"mine"}, "its log lies beside the new database")


def test_a_bundles_first_database_keeps_its_rows_if_it_is_made_in_that_moment(fleet, barrier):
    site = Site(fleet, under=barrier.under())
    site.signed.unlink()
    site.install()
    with barrier.before("exchange rename", site.name) as switching:
        site.update()
        switching.wait()
        clerk = Program(site.database, old=True)
        clerk.run("create table note(text)")
        clerk.run("pragma journal_mode=wal")
    site.wait_until_held(next(site.peer.out.glob(f"_versions/maps/2-*/maps/{site.database.name}")))
    wait_until(lambda: os.path.lexists(site.name))
    clerk("mine")
    clerk.kill()
    site.peer.wait_for("complete", version=3)
    site.peer.stop()
    assert rows_under(site.peer.out) == {"mine"}


@pytest.mark.parametrize("bundle", ["no database", "one file", "the wait is off"])
def test_the_name_of_any_other_bundle_is_never_missing(fleet, barrier, bundle):
    site = Site(fleet, bundle == "one file", under=barrier.under(), options=NO_WAIT if "off" in bundle else [])
    if bundle == "no database":
        site.signed.unlink()
        site.install()
    with barrier.after("exchange rename unlink", site.name) as changed:
        site.publish() if bundle == "no database" else site.update()
        changed.wait()
        assert site.name.resolve().parent.name.startswith(f"{site.version}-")


def test_a_shared_file_that_passes_for_a_database_does_not_hold_the_switch(fleet):
    write_random(fleet.folder / "tree/field", 1001).with_name("field-journal").touch()
    site = Site(fleet, journal="delete")
    site.journal = "wal"  # so that readers count too
    site.update()
    assert site.settled_rows() == set()
