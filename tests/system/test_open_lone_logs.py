"""Open bugs of the logs of a bundle that is one database."""

import re
from pathlib import Path

import pytest
from databases import Stayer, kill_children, program
from harness import expect, known_bug, wait_until
from test_database_readers import version_in
from test_lone_logs import reader_across_a_kill_after_the_exchange
from test_open_databases import Site


@known_bug("a kill after the exchange can leave the index of the old file's reader to the new file")
@pytest.mark.parametrize("also", ["the heir is killed", "a writer waits"])
def test_a_reader_keeps_its_version_across_a_kill_after_the_exchange(fleet, also):
    site, writers = Site(fleet, lone=True), []

    def before_the_kill():
        if also == "the heir is killed":
            kill_children(site.peer)
        else:
            writers.append(Stayer(site.database, set()))
            wait_until(
                lambda: re.search(rf"BREAKER +WRITE +{writers[0].process.pid} ", Path("/proc/locks").read_text())
            )

    with reader_across_a_kill_after_the_exchange(site, before_the_kill) as reader:
        for writer in writers:
            writer.close()
        site.peer.wait_for("complete", version=2)
        site.peer.stop()
        with program(site.database) as commit:
            commit("new" * 5000)  # which changes the first page too
            expect(version_in(reader) == 1, "it reads the new version's log")
