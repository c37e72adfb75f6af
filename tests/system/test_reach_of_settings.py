"""A setting reaches the machines that the operator meant, and only members. If it cannot, the operator is told."""

import os
import subprocess

import pytest
from harness import events_in, kestrel, status_text, wait_until
from operating import enrol, event_of, gives_a_go, id_of, publish, run_on
from watching import by_name, own_cache  # noqa: F401


def sign(machine, *words, **options):
    return run_on(machine, "set", *words, **options)


def listed(machine):
    return {(it["name"], it["key"]): it["value"] for it in events_in(sign(machine, "--json").stdout)}


def wait_for_row(office, **fields):
    def row():
        return by_name(event_of(office, "fleet", code=1)).get("laptop", {})

    wait_until(lambda: row().items() >= fields.items(), f"a row with {fields}")


@pytest.fixture
def office(fleet):
    machine = fleet.machine("office")
    publish(machine, 1)
    return machine.start("--site", "hq")


@pytest.fixture
def laptop(fleet, office):
    machine = enrol(fleet, "laptop").start("--site", "north", peers=[office])
    machine.wait_for("complete")
    wait_until(lambda: not sign(office, "--machine", "laptop", "up=", "--dry-run").stderr)
    return machine


def test_a_sites_settings_follow_it_through_each_new_label(office, laptop):
    sign(office, "--site", "north", "down=2mbit")
    for old, new in [("north", "east"), ("east", "west"), ("west", "north"), ("north", "south"), ("north", "")]:
        sign(office, "--site", old, f"site={new}")
        wait_for_row(office, site=new or old, settings="applied", down_cap_bits_per_second=2e6)


@pytest.mark.parametrize("leaves_for", ["west", ""])
@pytest.mark.parametrize("comes", [("--site", "south"), ("--machine", "laptop")])
def test_a_label_that_is_used_again_does_not_bring_back_its_old_settings(fleet, leaves_for, comes):
    office = fleet.machine()
    sign(office, "--site", "north", "paused=true")
    sign(office, "--site", "north", "site=east")
    sign(office, "--site", "north", f"site={leaves_for}")
    assert "east still has paused=true" in sign(office, *comes, "site=east", code=2).stderr
    sign(office, "--site", "east", "paused=")
    sign(office, *comes, "site=east")
    assert ("east", "paused") not in listed(office)


def test_a_machine_that_was_moved_goes_with_its_new_site(office, laptop):
    sign(office, "--machine", "laptop", "site=east")
    sign(office, "--site", "east", "site=west", "down=2mbit")
    wait_for_row(office, site="west", settings="applied", down_cap_bits_per_second=2e6)


def move_twice_and_relabel(signer, laptop, code=0):
    sign(signer, "--machine", "laptop", "site=east")
    sign(signer, "--machine", id_of(laptop), "site=south")
    return sign(signer, "--site", "east", "site=west", "down=2mbit", code=code)


def test_one_that_has_been_moved_on_stays_where_it_is(office, laptop):
    assert "machine laptop" not in move_twice_and_relabel(office, laptop).stdout
    wait_for_row(office, site="south", settings="applied")


def test_a_signer_that_has_never_met_it_asks_where_it_is(fleet, laptop):
    desk = fleet.machine("desk")
    assert "cannot tell whether laptop" in move_twice_and_relabel(desk, laptop, code=2).stderr
    sign(desk, "--machine", "laptop", "site=south")
    assert "machine laptop" not in sign(desk, "--site", "east", "site=west").stdout


def test_two_sites_can_swap_their_labels(fleet):
    office = fleet.machine()
    sign(office, "--site", "a", "down=1mbit")
    sign(office, "--site", "b", "down=2mbit")
    caps = listed(office)
    for old, new in [("a", "spare"), ("b", "a"), ("spare", "b")]:
        sign(office, "--site", old, f"site={new}")
    swapped = {
        ("a", "site"): "b",
        ("b", "site"): "a",
        ("a", "down"): caps["b", "down"],
        ("b", "down"): caps["a", "down"],
    }
    assert listed(office).items() >= swapped.items()


def test_what_would_miss_its_site_or_hit_another_is_refused(office, laptop):
    sign(office, "--site", "north", "site=east", "paused=true")
    before = listed(office)
    assert "now called east" in sign(office, "--site", "north", "paused=false", code=2).stderr
    assert "earlier label" in sign(office, "--site", "east", "site=", code=2).stderr
    sign(office, "--site", "south", "paused=false")
    assert "holds for both" in sign(office, "--site", "east", "site=south", code=2).stderr
    assert listed(office).items() > before.items()
    assert "site east: paused=true" in sign(office, "paused=").stderr


def test_the_last_setting_wins_whether_it_gives_a_name_or_an_id(office, laptop):
    whole = id_of(laptop)
    for whom, value in [(whole, "true"), ("laptop", "false"), (whole[:6], "true"), ("laptop", "")]:
        assert not sign(office, "--machine", whom, f"paused={value}").stderr
        wait_for_row(office, paused=value == "true", settings="applied" if value else None)
    assert not listed(office)


def test_metered_false_lifts_a_machines_own_mark(fleet, office):
    options = ["--site", "camp", "--metered", "lo", "--allowance", "0B/day"]
    laptop = fleet.machine("laptop").start(*options, peers=[office])
    wait_until(lambda: "spent the allowance" in status_text(laptop))
    sign(office, "--machine", "laptop", "metered=false")
    laptop.wait_for("complete")


def test_a_signer_whose_setting_lost_unseen_is_told_and_gives_no_go(fleet, office, laptop):
    branch = fleet.machine("branch")
    sign(branch, "--machine", "laptop", "only=maps,orders")
    sign(office, "--machine", "laptop", "only=maps")
    branch.start(peers=[office]).wait_for_log("has lost to a setting")
    wait_until(lambda: gives_a_go(office, "--expect", 3))
    assert "only=maps,orders" in run_on(branch, "fleet", "--expect", 3, code=1).stderr
    assert "has lost" in sign(branch).stderr
    sign(branch, "--machine", "laptop", "only=map*")
    wait_until(lambda: listed(office) == listed(branch))
    for patterns in ("ma*", "m*"):
        sign(office, "--machine", "laptop", f"only={patterns}")
    wait_until(lambda: listed(office) == listed(branch) and gives_a_go(branch, "--expect", 3))
    assert not sign(branch).stderr and not sign(office).stderr


def test_so_is_one_who_had_not_heard_of_a_sites_new_label(fleet, office, laptop):
    sign(office, "--site", "north", "site=east")
    branch = fleet.machine("branch")
    sign(branch, "--site", "north", "paused=true")
    branch.start(peers=[office]).wait_for_log("site east: paused=true")
    wait_for_row(branch, site="east", settings="pending")
    sign(branch, "--site", "east", "paused=true")
    wait_for_row(branch, settings="applied", paused=True)


@pytest.mark.parametrize("by_id", [False, True])
def test_and_one_who_gave_the_name_where_the_other_gave_the_id(fleet, office, laptop, by_id):
    branch = fleet.machine("branch")
    here, there = (id_of(laptop), "laptop") if by_id else ("laptop", id_of(laptop))
    sign(branch, "--machine", here, "only=maps,orders")
    sign(office, "--machine", there, "only=maps")
    branch.start(peers=[office])
    wait_until(lambda: gives_a_go(office, "--expect", 3))
    assert "has lost" in run_on(branch, "fleet", "--expect", 3, code=1).stderr

    sign(branch, "--machine", here, "only=map*")
    wait_until(lambda: listed(office).keys() == {(here, "only")})
    sign(office, "--machine", there, "only=ma*")
    wait_until(lambda: "ma*" in listed(branch).values() and gives_a_go(branch, "--expect", 3))


def test_a_waiting_fleet_command_goes_by_what_is_signed_beside_it(fleet, office, laptop):
    desk = fleet.machine("desk")
    options = ["--peer", office.address, "--wait", "--expect", 3, "--timeout", "1min", "--json"]
    desk.launch([office.command()[0], "fleet", *map(str, options), *desk.places[:6]])
    desk.wait_for("fleet")
    sign(desk, "--machine", "laptop", "site=east")
    fleet.machine().start(peers=[office])
    desk.wait_for("fleet", lambda view: view["verdict"] == "go" or view["states"]["old_settings"])
    assert desk.events("fleet")[-1]["verdict"] != "go"


def test_nothing_is_signed_over_a_damaged_record(fleet):
    office = fleet.machine()
    sign(office, "paused=true")
    (record,) = office.state.glob("trust-*.signed")
    record.write_bytes(damaged := record.read_bytes()[:-1])
    assert "damaged" in sign(office, "up=1mbit", code=2).stderr
    assert record.read_bytes() == damaged


def test_a_replacement_names_the_settings_that_come_back(fleet, office, tmp_path):
    first = event_of(office, "key", "list")["publishers"][0]
    run_on(office, "key", "add", tmp_path / "branch.key")
    wait_until(lambda: len(event_of(office, "key", "list")["publishers"]) == 2)
    sign(office, "first=maps", "--key", tmp_path / "branch.key")  # not `only`, for which the peer starts again
    sign(office, "first=")
    assert "fleet: first=maps" in run_on(office, "key", "replace", tmp_path / "new.key", "--old", first).stdout


def test_only_members_read_settings(fleet, office, laptop, tmp_path):
    stranger = enrol(fleet, "stranger")
    run_on(office, "revoke", "laptop")
    sign(office, "--machine", "office", "hours=always")
    run_on(office, "admit", "ab" * 32)
    stranger.start(peers=[office])
    member = enrol(fleet, "member").start(peers=[office])
    wait_until(lambda: listed(member))
    (stick := tmp_path / "stick").mkdir()
    kestrel("export", stick, *office.places[:6])
    for outsider in (laptop, stranger):
        outsider.wait_for("trust", members=len(event_of(office, "key", "list")["members"]))
        outsider.stop()
        kestrel("import", stick, *outsider.places, code=2)
        assert not listed(outsider)


def test_a_peer_that_waits_is_not_called_admitted_by_a_fleet_file_that_it_has_not_read(fleet, office):
    spare = enrol(fleet, "spare")
    run_on(office, "revoke", "ab" * 32)
    spare.start(peers=[office])
    wait_until(lambda: "restart the peer" in status_text(spare))
    spare.fleet.file.write_text(fleet.file.read_text())
    assert event_of(spare, "key", "list")["standing"] == "waiting"


def test_a_rewritten_fleet_file_keeps_its_access_list(fleet, office):
    subprocess.run(["setfacl", "-m", "u:1234:r", fleet.file], check=True)
    before = os.getxattr(fleet.file, "system.posix_acl_access")
    run_on(office, "revoke", "ab" * 32)
    assert os.getxattr(fleet.file, "system.posix_acl_access") == before
