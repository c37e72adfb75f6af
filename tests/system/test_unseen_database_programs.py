"""An update waits for every program that has a database open, since SQLite before 3.39 would lose its rows."""

import os

import pytest
from databases import HELD, Program, Site, rows_under
from harness import expect, known_bug, wait_until
from mounted import WITHOUT_LEASES, mounted, run


def update_until_it_waits_or_ends(site):
    site.update()
    wait_until(lambda: site.peer.events("complete")[1:] or HELD in site.peer.log(), "a switch or a wait")


def expect_a_row_to_last(site, clerk, out):
    site.peer.stop()
    clerk("mine")
    clerk.kill()
    expect(rows_under(out) == {"mine"}, "its log lies in the new version's folder")


ELSEWHERE = known_bug("on a share, nothing shows another machine's program that holds no lock yet")


@pytest.mark.parametrize("where", ["here", pytest.param("at the server", marks=ELSEWHERE)])
def test_a_program_keeps_its_rows_on_a_share(fleet, where):
    peer = fleet.machine()
    with mounted("bindfs", peer.out) as server:
        site = Site(fleet, peer=peer, options=["--links", peer.out / "links"])
        at_the_server = ["unshare", "--mount", "sh", "-c", f'mount --bind {server} {peer.out} && exec "$@"', "-"]
        with Program(site.database, old=True, under=() if where == "here" else at_the_server).opened() as clerk:
            update_until_it_waits_or_ends(site)
            expect_a_row_to_last(site, clerk, server)


@known_bug("an open empty file holds no update that lacks a file of its name")
def test_one_that_has_opened_an_empty_file_costs_no_other_its_rows(fleet):
    site = Site(fleet)
    with Program(site.name / "visits", old=True).opened() as clerk:
        update_until_it_waits_or_ends(site)
        site.peer.stop()
        with Program(site.name / "visits", old=True) as colleague:
            for statement in ("pragma journal_mode=wal", "create table note(text)"):
                colleague.run(statement)
            colleague("mine")
            colleague.kill()
        assert rows_under(site.peer.out) == {"mine"}
        clerk.sees()
    expect(rows_under(site.peer.out) == {"mine"}, "it has deleted the log of the new folder's database")


WITHOUT_THE_RIGHT = known_bug("with no lease on a drive that is mounted for another user, only write locks are seen")


@pytest.mark.parametrize("rights", [[], pytest.param(WITHOUT_LEASES, marks=WITHOUT_THE_RIGHT)], ids=["lease", "none"])
def test_a_program_keeps_its_rows_on_a_drive_that_is_mounted_for_another_user(fleet, rights):
    peer = fleet.machine()
    with mounted("exfat", peer.out) as beneath:
        run("umount", peer.out)
        run("mount", "-t", "exfat-fuse", "-o", "loop,uid=12345", beneath / "image", peer.out)
        site = Site(fleet, peer=peer, under=rights)
        assert os.stat(site.database).st_uid == 12345
        with Program(site.database, old=True).opened() as clerk:
            update_until_it_waits_or_ends(site)
            expect_a_row_to_last(site, clerk, peer.out)
