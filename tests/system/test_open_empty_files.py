"""Open bugs of empty files where a database is to come, and of journals that the peer may not read."""

import os
import re
import sqlite3
import subprocess
import sys
from contextlib import closing

import pytest
from databases import make_database, program, rows_under
from harness import expect, known_bug, wait_until
from test_open_databases import Site

AS_A_USER = ["setpriv", "--bounding-set=-dac_override,-dac_read_search,-fowner"]
# The capability only takes it through the closed folders of the test.
AS_ITS_OWNER = ["setpriv", "--reuid=12345", "--inh-caps=+dac_override", "--ambient-caps=+dac_override"]
ADVICE = "have its owner"
COMMIT = "insert into note values('kept');"
WORK = {
    "persist": f"pragma journal_mode=persist; {COMMIT}",
    "died early": f"{COMMIT} begin; delete from note",
    "died late": f"{COMMIT} pragma cache_size=1; begin; delete from note; insert into note values(zeroblob(999999))",
}


@known_bug("an empty file that a program has open passes for a lock file if no version has a database of that name")
def test_a_program_with_an_empty_file_of_its_own_deletes_no_log_of_one_that_is_made_anew(fleet):
    site = Site(fleet)
    own = site.database.with_name("visits")
    with closing(sqlite3.connect(own)) as early:
        site.update()
        site.peer.wait_for("complete", version=2)
        site.peer.stop()
        with program(make_database(own)) as commit:
            commit("new")
            early.execute("select * from sqlite_master")
            commit.process.kill()
    expect("new" in rows_under(site.peer.out), "a committed row is lost")


def site_with_a_closed_journal(fleet, work):
    """Gives it once the update has come, or the peer has said why it waits."""
    site = Site(fleet, lone=True, journal="delete", under=AS_A_USER)
    site.peer.stop()
    write = f"import os, sqlite3, sys; c = sqlite3.connect(sys.argv[1]); c.executescript({work!r}); os._exit(0)"
    subprocess.run([sys.executable, "-c", write, site.database], check=True)
    journal = site.database.with_name("maps-journal")
    os.chown(journal, 12345, 12345)
    journal.chmod(0o660)
    site.update()
    site.start()
    wait_until(lambda: ADVICE in site.peer.log() or 2 in [event["version"] for event in site.peer.events("complete")])
    return site


@known_bug("a journal that undoes nothing holds an update if the peer may not read it")
def test_an_idle_journal_that_the_peer_may_not_read_holds_no_update(fleet):
    site = site_with_a_closed_journal(fleet, WORK["persist"])
    expect(ADVICE not in site.peer.log(), "the update waits")


@pytest.mark.parametrize("work", WORK)
def test_an_update_goes_on_once_the_owner_of_a_journal_has_done_what_the_log_says(fleet, work):
    site = site_with_a_closed_journal(fleet, WORK[work])
    [statements] = set(re.findall(f"{ADVICE} run `(.*)` on the database", site.peer.log()))
    subprocess.run([*AS_ITS_OWNER, "sqlite3", site.database, statements], check=True)
    site.peer.wait_for("complete", version=2)
    wait_until(lambda: list(site.peer.out.glob("_aside/*/maps")))
    assert site.settled_rows() == {"kept"}
