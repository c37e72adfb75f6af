"""Commands that do the right thing, but say or ask too much or too little. These are open bugs."""

import shutil

from harness import expect, known_bug, wait_until, write_random
from operating import enrol, id_of, run_on
from test_push import push


@known_bug("set gives no warning for a site that nobody has")
def test_a_misspelt_site_gets_a_warning(fleet):
    office = fleet.machine().start("--site", "north")
    expect("spelling" in run_on(office, "set", "--site", "nroth", "down=2mbit").stderr, "there is no warning")


@known_bug("admit does not prefer the waiting machine to a revoked one of its name")
def test_a_machine_that_was_revoked_and_cleared_is_admitted_by_its_name(fleet):
    office = fleet.machine("office").start()
    laptop = enrol(fleet, "laptop").start(peers=[office])
    either_way = {"under": ["sh", "-c", '"$@" 2>&1; :', "-"]}
    wait_until(lambda: "laptop" in run_on(office, "fleet", **either_way).stdout, "the laptop to be known")
    run_on(office, "revoke", id_of(laptop))
    laptop.stop()
    shutil.rmtree(laptop.state)
    laptop.start(peers=[office]).wait_for_log("kestrel admit")
    expect("several" not in run_on(office, "admit", "laptop", "--dry-run", **either_way).stdout, "it asks for the id")


@known_bug("a push with a kept state folder takes the next version's files for damage to the last")
def test_a_second_push_of_an_edited_folder_gives_no_alarm(fleet, tmp_path):
    hub, server = fleet.machine().start(), fleet.machine()
    for seed in (1, 2):
        done = push(server, write_random(tmp_path / "maps/north", 1000, seed).parent, hub)
    expect("differs from what was signed" not in done.stderr, "it warns of the edit")


@known_bug("revoke lists a build server that has gone as a machine with no name")
def test_a_build_server_is_not_listed_as_a_stranger(fleet, tmp_path):
    hub, server = fleet.machine().start(), fleet.machine()
    laptop = fleet.machine().start(peers=[hub])
    push(server, write_random(tmp_path / "maps", 1000), hub)
    said = run_on(hub, "revoke", id_of(laptop), "--dry-run").stdout
    expect(id_of(server)[:8] not in said, "it is listed by its id")
