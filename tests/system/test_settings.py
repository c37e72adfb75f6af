"""kestrel set, --allowance and --hours, on links that lose packets."""

import time

import pytest
from harness import events_in, kestrel, snapshot, status_text, wait_until, write_random
from operating import event_of, gives_a_go, run_on
from watching import by_name, own_cache  # noqa: F401

LOSSY = ["--link-loss", "15", "--link-rtt", "60"]
METERED = ["--metered", "lo", "--link-down", "20mbit", "--link-loss", "10"]


def sign(office, *words, **options):
    return run_on(office, "set", *words, **options)


def view(office):
    return by_name(event_of(office, "fleet", code=1))


def hours_from_now(first, last):
    return "-".join(time.strftime("%H:%M", time.localtime(time.time() + 3600 * ahead)) for ahead in (first, last))


def holds(laptop, *names):
    wait_until(lambda: all((laptop.out / name).exists() for name in names), f"{names} to be installed")


@pytest.fixture
def office(fleet, tmp_path):
    machine = fleet.machine("office")
    machine.publish(write_random(tmp_path / "maps", 50_000))
    return machine.start("--site", "hq")


@pytest.fixture
def laptop(fleet, office):
    machine = fleet.machine("Laptop").start("--site", "Camp North", "--down", "50mbit", *LOSSY, peers=[office])
    machine.wait_for("complete")
    return machine


def test_the_narrowest_setting_wins_and_outlasts_a_restart(office, laptop):
    def cap_is(bits):
        wait_until(lambda: event_of_limit()["down_cap_bits_per_second"] == bits, f"a cap of {bits}")

    def event_of_limit():
        return events_in(kestrel("limit", "--config", "/dev/null", "--state", laptop.state, "--json").stdout)[0]

    sign(office, "--machine", "LAPTOP", "down=3mbit")
    sign(office, "--site", "camp-north", "down=2mbit")
    sign(office, "Down = 1 Mbit/s")
    wait_until(lambda: sign(laptop).stdout.count("down=") == 3)
    cap_is(3e6)
    sign(office, "--machine", "laptop", "down=")
    cap_is(2e6)
    wait_until(lambda: view(office)["Laptop"]["settings"] == "applied")
    laptop.stop()
    sign(office, "--site", "camp north", "down=")
    assert view(office)["Laptop"]["settings"] == "pending"
    laptop.start("--site", "Camp North", "--down", "50mbit", peers=[office])
    cap_is(1e6)
    sign(office, "down=")
    cap_is(50e6)


def test_no_setting_cuts_a_machine_off_from_the_next_or_from_a_withdrawal(office, laptop, tmp_path):
    harsh = ["up=8kbit", "down=8kbit", "paused=true", "metered=true", "allowance=0MB/day", "site=nowhere"]
    harsh += [f"hours={hours_from_now(3, 4)}"]
    sign(office, *harsh[:5], harsh[6])
    sign(office, "--machine", "laptop", harsh[5])
    wait_until(lambda: len(laptop.events("listening")) == 2)
    run_on(office, "withdraw", "maps")
    wait_until(lambda: not (laptop.out / "maps").exists(), "the withdrawal")
    office.publish(write_random(tmp_path / "orders", 50_000), "orders")
    sign(office, *[word.split("=")[0] + "=" for word in harsh if "site" not in word])
    holds(laptop, "orders")


def test_a_new_only_or_site_gives_no_go_until_it_is_applied(fleet, office, tmp_path):
    office.publish(write_random(tmp_path / "orders", 50_000, 2), "orders")
    sign(office, "--machine", "laptop", "only=maps")
    options = ["--site", "north", *LOSSY]
    laptop = fleet.machine("laptop").start(*options, peers=[office])
    wait_until(lambda: gives_a_go(office, "--expect", 2))
    assert not (laptop.out / "orders").exists()
    laptop.stop()
    sign(office, "--machine", "laptop", "site=hq")
    assert not gives_a_go(office, "--site", "hq", "--expect", 1)
    sign(office, "--machine", "laptop", "site=")
    assert gives_a_go(office, "--expect", 2)
    sign(office, "--machine", "laptop", "only=")
    assert not gives_a_go(office, "--expect", 2)
    laptop.start(*options, peers=[office])
    holds(laptop, "maps", "orders")
    sign(office, "--site", "north", "site=south", "only=orders")
    wait_until(lambda: gives_a_go(office, "--site", "south", "--expect", 1))
    assert snapshot(laptop.out / "maps") == snapshot(tmp_path / "maps")


def test_replacing_a_key_voids_its_settings(fleet, office, laptop):
    sign(office, "--machine", "laptop", "paused=yes")
    wait_until(lambda: "paused" in status_text(laptop))
    run_on(office, "key", "replace", fleet.folder / "new.key")
    wait_until(lambda: "paused" not in status_text(laptop))
    assert "Nothing is set" in sign(office).stdout
    sign(office, "paused=yes", code=2)


@pytest.mark.parametrize("whom", [[], ["--site", "island"]])
def test_an_import_obeys_the_only_that_its_stick_has_brought(fleet, office, tmp_path, whom):
    office.publish(write_random(tmp_path / "orders", 1000, 2), "orders")
    office.wait_for("complete", name="orders")
    (stick := tmp_path / "stick").mkdir()
    island = fleet.machine()
    for only, installed in [("orders", {"orders"}), ("", {"maps", "orders"})]:
        sign(office, *whom, f"only={only}")
        kestrel("export", stick, *office.places[:6])
        kestrel("import", stick, "--site", "Island", *island.places)
        assert {name for name in ("maps", "orders") if (island.out / name).exists()} == installed
        assert {event["name"] for event in island.status() if event.get("complete")} == installed


def test_settings_travel_by_stick(fleet, office, tmp_path):
    sign(office, "--site", "island", "paused=true")
    (tmp_path / "stick").mkdir()
    kestrel("export", tmp_path / "stick", *office.places[:6])
    island = fleet.machine()
    kestrel("import", tmp_path / "stick", *island.places)
    island.start("--site", "island")
    wait_until(lambda: "paused" in status_text(island))


@pytest.mark.parametrize("words", [["--bundle", "videos", "priority=5"], ["first=vid*"]])
def test_a_hurried_bundle_goes_first_and_keeps_its_version(fleet, office, laptop, tmp_path, words):
    sign(office, *words)
    assert gives_a_go(office, "--expect", 2)
    for name, size in (("orders", 1_500_000), ("videos", 3_000_000)):
        office.publish(write_random(tmp_path / name, size, size), name)
    late = fleet.machine().start("--link-down", "8mbit", "--only", "orders,videos", *LOSSY, peers=[office])
    assert late.wait_for("complete").items() >= {"name": "videos", "version": 1}.items()


def test_publishing_the_same_files_with_a_priority_keeps_packed_laptops_counting(office, laptop, tmp_path):
    wait_until(lambda: gives_a_go(office, "--expect", 2))
    laptop.stop()
    assert office.publish(tmp_path / "maps", "maps", "--priority", 5)["version"] == 1
    assert "bundle maps: priority=5" in sign(office).stdout
    assert gives_a_go(office, "--expect", 2)


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        (["on-complete=reboot"], "one of the keys"),
        (["down"], "KEY=VALUE"),
        (["down=1bit"], "least is 8kbit"),
        (["only=/"], "can match no bundle"),
        (["hours=22-6"], "22:00-06:00"),
        (["hours=06:00-06:00"], "two different"),
        (["allowance=1GB"], "500MB/day"),
        (["site=camp"], "needs --machine"),
        (["priority=1"], "--bundle"),
        (["--bundle", "maps", "paused=1"], "--bundle"),
        (["up=1mbit", "up=2mbit"], "twice"),
    ],
)
def test_wrong_input_signs_nothing(fleet, words, cause):
    office = fleet.machine()
    assert cause in sign(office, "paused=no", *words, code=2).stderr
    assert "Nothing is set" in sign(office).stdout


def test_a_misspelt_name_gets_a_warning(office, laptop):
    wait_until(lambda: "Laptop" in view(office) and not sign(office, "--machine", "laptop", "up=").stderr)
    assert "spelling" in sign(office, "--machine", "labtop", "up=1mbit").stderr
    assert "spelling" in sign(office, "--bundle", "mpas", "priority=1").stderr
    assert not sign(office, "--bundle", "maps", "priority=1").stderr


def test_a_site_is_shown_as_people_spell_it_and_a_misspelt_one_gets_a_warning(office, laptop):
    wait_until(lambda: "Laptop" in view(office) and not sign(office, "--site", "campnorth", "up=", "--dry-run").stderr)
    assert "site camp-north: up=" in sign(office, "--site", "camp-north", "up=1mbit").stdout
    assert "site camp north: up=" in sign(office).stdout
    assert 'no record of "camp-nroth"' in sign(office, "--site", "camp-nroth", "up=1mbit").stderr
    sign(office, "--machine", "yet-to-come", "site=camp-south")
    assert not sign(office, "--site", "Camp South", "up=1mbit").stderr


def test_an_allowance_holds_across_restarts_until_it_is_lifted(fleet, office, tmp_path):
    office.publish(write_random(tmp_path / "maps", 6_000_000), "maps")
    options = ["--site", "camp", "--allowance", "1MB/day", *METERED]
    laptop = fleet.machine("laptop")
    for _ in range(2):
        laptop.start(*options, peers=[office])
        wait_until(lambda: "maps v2 waits, since its site has spent the allowance of 1.0 MB" in status_text(laptop))
        wait_until(lambda: "allowance" in (view(office).get("laptop", {}).get("cause") or ""))
        row = view(office)["laptop"]
        assert row["metered"] and 0.95e6 < row["spent_bytes"] < 2e6
        laptop.stop()
    assert laptop.events("progress")[-1]["packets_received"] == 0
    laptop.start(*options, peers=[office])
    sign(office, "--site", "camp", "allowance=unlimited")
    laptop.wait_for("complete")


def test_a_site_fetches_by_its_free_link_and_shares_one_allowance(fleet, office, tmp_path):
    phone = fleet.machine("phone").start("--site", "camp", "--allowance", "1MB/day", *METERED, peers=[office])
    free = fleet.machine().start("--site", "camp", "--link-loss", "10", peers=[office, phone])
    holds(phone, "maps")
    holds(free, "maps")
    office.publish(write_random(tmp_path / "orders", 3_000_000, 2), "orders")
    holds(phone, "orders")  # which its allowance could not have paid for
    assert "waits" not in status_text(phone) and view(office)["phone"]["spent_bytes"] < 500_000

    free.stop()
    office.publish(write_random(tmp_path / "videos", 6_000_000, 3), "videos")
    wait_until(lambda: "spent the allowance" in status_text(phone))
    second = fleet.machine().start("--site", "camp", "--allowance", "1MB/day", *METERED, peers=[office, phone])
    wait_until(lambda: "videos v1 waits, since its site has spent" in status_text(second))
    spent = view(office)
    assert spent[second.folder.name]["spent_bytes"] == spent["phone"]["spent_bytes"] < 1.9e6


def test_a_metered_machine_passes_on_only_what_it_has_published(fleet, office, tmp_path):
    phone = fleet.machine().start("--site", "camp", *METERED, peers=[office])
    phone.wait_for("complete")
    office.stop()
    phone.publish(write_random(tmp_path / "survey", 500_000, 2), "survey")
    other = fleet.machine().start("--site", "south", *LOSSY, peers=[phone])
    other.wait_for("complete", name="survey")
    assert not other.wait_for("progress", name="maps")["packets_received"]
    holds(fleet.machine().start("--site", "camp", peers=[phone]), "maps")


def test_bundles_wait_for_their_hours(fleet, office):
    laptop = fleet.machine().start("--site", "camp", "--hours", hours_from_now(2, 3), *LOSSY, peers=[office])
    wait_until(lambda: "maps v1 waits for the hours" in status_text(laptop))
    assert not any(event["packets_received"] for event in laptop.events("progress"))
    sign(office, f"hours={hours_from_now(-1, 1)}")
    laptop.wait_for("complete")
