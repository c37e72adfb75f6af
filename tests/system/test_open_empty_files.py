"""Open bugs of empty files where a database is to come, and of journals that the peer may not read."""

import os
import sqlite3
import subprocess
import sys
from contextlib import closing, suppress

import pytest
from databases import program, rows_under
from harness import expect, known_bug, wait_until
from test_database_readers import reader_of
from test_open_databases import Site

AS_A_USER = ["setpriv", "--bounding-set=-dac_override,-dac_read_search,-fowner"]
# The capability only takes it through the closed folders of the test.
AS_ITS_OWNER = ["setpriv", "--reuid=12345", "--inh-caps=+dac_override", "--ambient-caps=+dac_override"]


def arrives(site):
    def done():
        return site.version in [event["version"] for event in site.peer.events("complete")]

    wait_until(lambda: done() or "a program" in site.peer.log())
    return done()


def rows_after_a_query(site, query):
    """A program commits a row to the new database, and dies after that query."""
    site.peer.stop()
    with program(site.database) as commit:
        commit("new")
        query()
        commit.process.kill()
    return rows_under(site.peer.out)


def look_into(connection):
    with suppress(sqlite3.Error):
        connection.execute("select * from sqlite_master").fetchall()


def site_with_an_empty_file(fleet, name):
    site = Site(fleet)
    site.signed, site.database = site.signed.with_name(name), site.database.with_name(name)
    site.signed.touch()
    site.source.publish(site.top, "maps")
    site.version = 2
    site.peer.wait_for("complete", version=2)
    return site


@known_bug("a reader of an empty file holds no update, and SQLite deletes a log that it finds beside such a file")
def test_a_reader_of_an_empty_file_deletes_no_log_of_its_successor(fleet):
    site = site_with_an_empty_file(fleet, "visits.db")
    with reader_of(site.database) as reader:
        look_into(reader)
        site.update()
        if arrives(site):
            expect("new" in rows_after_a_query(site, lambda: look_into(reader)), "a committed row is lost")


@known_bug("an empty file that a program has open is set aside if the version at hand has no database of that name")
def test_a_program_that_comes_two_versions_before_its_database_deletes_no_log(fleet):
    site = Site(fleet)
    with closing(sqlite3.connect(site.database.with_name("visits"))) as early:
        site.update()
        if not arrives(site):
            return
        site.signed, site.database = site.signed.with_name("visits"), site.database.with_name("visits")
        site.update()
        if arrives(site):
            expect("new" in rows_after_a_query(site, lambda: look_into(early)), "a committed row is lost")


@known_bug("a journal that undoes nothing holds an update for good if the peer may not read it")
@pytest.mark.parametrize("mode", ["persist", "died"])
def test_an_update_goes_on_once_the_owner_of_a_journal_has_read_the_database(fleet, mode):
    site = Site(fleet, lone=True, journal="delete", under=AS_A_USER)
    site.peer.stop()
    work = {"persist": "pragma journal_mode=persist", "died": "begin"}[mode] + "; insert into note values(1)"
    write = f"import os, sqlite3, sys; c = sqlite3.connect(sys.argv[1]); c.executescript({work!r}); os._exit(0)"
    subprocess.run([sys.executable, "-c", write, site.database], check=True)
    journal = site.database.with_name("maps-journal")
    os.chown(journal, 12345, 12345)
    journal.chmod(0o660)
    site.update()
    site.start()
    advice = "have its owner read from the database"
    wait_until(lambda: advice in site.peer.log() or 2 in [event["version"] for event in site.peer.events("complete")])
    if advice in site.peer.log():
        subprocess.run([*AS_ITS_OWNER, "sqlite3", site.database, "select * from note"], check=True)
        expect(not journal.exists(), "the journal stays, and so the update waits")
