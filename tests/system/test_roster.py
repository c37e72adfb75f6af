"""A go is about named machines, and says what it rests on."""

import csv
import json
import shutil

import pytest
from harness import kestrel, wait_until, write_random
from held_link import HeldLink
from operating import id_of
from watching import ask, ask_json, by_name, get, join, own_cache  # noqa: F401


@pytest.fixture
def office(fleet, tmp_path):
    return fleet.source(write_random(tmp_path / "v1", 300_000), "--name", "office", "--site", "hq", "--http", "0")


@pytest.fixture
def roster(tmp_path):
    def write(text, encoding="utf-8"):
        (tmp_path / "roster.csv").write_bytes(text.encode(encoding))
        return ["--roster", tmp_path / "roster.csv"]

    return write


def finish_and_leave(fleet, office, name, *options):
    laptop = join(fleet, office, name, "--exit-when-complete", *options)
    assert laptop.wait_for_exit() == 0
    return laptop


def test_a_roster_names_the_laptop_that_was_never_switched_on(fleet, office, roster):
    for name in ("c1", "d1"):
        join(fleet, office, name).wait_for("complete")
    convoy = roster('Driver;Host name\r\n"Doe; J";C1\r\nRoe; \u00c9cole \r\n', "utf-16")
    table = ask(fleet, office, *convoy, code=1).stdout
    assert table.startswith(
        "NO-GO: 1 of 2 machines on the roster hold a verified copy of maps v1. Missing: \u00c9cole."
    )
    rows = list(csv.DictReader(ask(fleet, office, *convoy, "--csv", code=1).stdout.splitlines()))
    assert [(row["name"], row["state"]) for row in rows] == [("\u00c9cole", "missing"), ("c1", "verified")]

    join(fleet, office, "\u00e9cole")
    view = ask_json(fleet, office, *convoy, "--wait")
    assert (view["missing"], view["expected"], sorted(by_name(view))) == ([], 2, ["c1", "\u00e9cole"])


@pytest.mark.parametrize(
    ("text", "cause"),
    [("Name,Host\nAda,c1\n", "is ambiguous"), ("c1\nC1\n", "twice, in lines 1 and 2"), ("", "no machine")],
)
def test_a_roster_that_may_be_misread_is_refused(fleet, roster, text, cause):
    assert cause in kestrel("fleet", *fleet.machine().places[:6], *roster(text), code=2).stderr


def test_so_is_one_that_cannot_be_read(fleet, tmp_path):
    places = fleet.machine().places[:6]
    for path, cause in [(tmp_path / "none", "No such file"), (tmp_path, "Is a directory"), ("/dev/zero", "is over")]:
        assert cause in kestrel("fleet", *places, "--roster", path, code=2).stderr


def test_a_site_is_judged_by_itself_on_the_page_too(fleet, office, roster):
    with HeldLink(office, 50_000) as link:
        join(fleet, link, "d1", "--site", "depot")
        link.wait_until_held()
        both = roster("office\nd1\n")
        assert ask_json(fleet, office, *both, code=1)["reasons"] == ["too_few", "peer_not_ready"]
        assert ask_json(fleet, office, *both, "--site", "HQ", code=1)["verdict"] == "unconfirmed"
        said = ask(fleet, office, *both, "--site", "HQ", "--expect", "1").stdout
        assert "1 of 1 machines on the roster at the site 'HQ'" in said
        wait_until(lambda: json.loads(get(office, "fleet.json?expect=1&site=hq"))["verdict"] == "go")
        assert json.loads(get(office, "fleet.json?expect=1"))["verdict"] == "no_go"


def test_a_laptop_that_is_off_counts_for_what_it_last_said_unless_all_must_answer(fleet, office, roster):
    """Nothing can know what a machine holds while it is off."""
    shutil.rmtree(finish_and_leave(fleet, office, "laptop").out)
    both = roster("office\nlaptop\n")
    assert (
        "Answering now: 1. Off or out of reach, and complete when last heard: 1, as of "
        in ask(fleet, office, *both).stdout
    )
    assert "but not answering: laptop." in ask(fleet, office, *both, "--live", code=1).stdout


def test_a_spare_does_not_hide_an_unfinished_laptop_even_under_its_name(fleet, office, roster):
    with HeldLink(office, 50_000) as link:
        laptop = join(fleet, link, "laptop")
        link.wait_until_held()
        assert "laptop" in by_name(ask_json(fleet, office, "--expect", "2", code=1))
        laptop.kill()
    spare = join(fleet, office, "spare")
    spare.wait_for("complete")
    wait_until(lambda: ask_json(fleet, office, "--expect", "2", code=1)["reasons"] == ["silent_peer_not_ready"])
    ask(fleet, office, *roster("office\nspare\n"))
    ask(fleet, office, "--expect", "2", "--forget", "1s")

    spare.stop()
    spare.start("--name", "laptop", peers=[office])
    pinned = roster(f"Name,ID\noffice,\nlaptop,{id_of(spare)[:16]}\n")
    ask(fleet, office, *pinned, "--wait", "--live")
    assert "silent_peer_not_ready" in ask_json(fleet, office, "--expect", "2", code=1)["reasons"]
    spare.stop()
    ask(fleet, office, *pinned)


def test_a_laptop_that_was_wiped_unwatched_is_not_credited_with_its_old_copy(fleet, office, roster):
    laptop = join(fleet, office, "laptop")
    ask(fleet, office, *roster("laptop"), "--wait")
    laptop.stop()
    for folder in (laptop.state, laptop.out):
        shutil.rmtree(folder)
    with HeldLink(office, 50_000) as link:
        laptop.start("--name", "laptop", peers=[link])
        link.wait_until_held()
        laptop.stop()
    ask(fleet, office, *roster("laptop"), code=1)


def test_laptops_that_share_a_name_count_once(fleet, office):
    for _ in range(2):
        finish_and_leave(fleet, office, "debian")
    view = ask_json(fleet, office, "--expect", "3", code=1)
    assert view["verified"] == 2
    assert "a --name of its own" in view["summary"]


def test_switching_an_unready_namesake_off_gives_no_go(fleet, office, roster):
    join(fleet, office, "debian").wait_for("complete")
    failing = join(fleet, office, "Debian", "--on-complete", "false")
    failing.wait_for("hook")
    wait_until(lambda: len(ask_json(fleet, office, code=1)["peers"]) == 3)
    failing.stop()
    assert "a --name of its own" in ask(fleet, office, *roster("debian"), code=1).stdout
    failing.start("--name", "other", peers=[office])
    ask(fleet, office, *roster("debian"), "--wait")


def test_a_laptop_that_was_set_up_anew_under_another_name_counts_once(fleet, office, roster):
    laptop = finish_and_leave(fleet, office, "old")
    shutil.rmtree(laptop.state)
    laptop.start("--name", "new", peers=[office]).wait_for("complete")
    assert sorted(by_name(ask_json(fleet, office, "--expect", "3", code=1))) == ["new", "office"]
    assert ask_json(fleet, office, *roster("office\nnew\nthird\n"), code=1)["missing"] == ["third"]


def test_a_laptop_whose_output_folder_was_copied_counts_once_it_has_run_again(fleet, office):
    first, second = finish_and_leave(fleet, office, "first"), fleet.machine("second")
    shutil.copytree(first.out, second.out, symlinks=True)
    second.start(peers=[office]).wait_for("complete")
    assert first.start("--name", "first", "--exit-when-complete", peers=[office]).wait_for_exit() == 0
    ask(fleet, office, "--expect", "3")


def test_a_laptop_whose_output_folder_was_copied_still_owes_the_next_version(fleet, office, tmp_path):
    first, second = finish_and_leave(fleet, office, "first"), fleet.machine("second")
    shutil.copytree(first.out, second.out, symlinks=True)
    office.publish(write_random(tmp_path / "v2", 300_000, seed=2))
    second.start(peers=[office]).wait_for("complete", version=2)
    assert "(first)" in ask_json(fleet, office, "--expect", "2", code=1)["summary"]


def test_a_roster_names_a_laptop_that_went_off_with_all_who_knew_of_it(fleet, office, roster):
    """No running machine has the fact that it finished."""
    camp = join(fleet, office, "camp")
    camp.wait_for("complete")
    office.stop()
    laptop = join(fleet, camp, "laptop")
    laptop.wait_for("complete")
    for machine in (laptop, camp):
        machine.kill()
    assert ask_json(fleet, office.start("--name", "office"), *roster("office\nlaptop\n"), code=1)["missing"] == [
        "laptop"
    ]


def test_a_camp_that_is_cut_off_gets_a_go_only_for_a_version_that_the_operator_names(fleet, office, roster):
    camp = join(fleet, office, "camp")
    camp.wait_for("complete")
    office.stop()
    kestrel("withdraw", "maps", "--key", fleet.key, *office.places[:6])
    camp.stop()
    camp.start("--name", "camp", peers=[office])
    table = ask(fleet, camp, *roster("camp"), code=1).stdout
    assert table.startswith("UNCONFIRMED")
    assert "newest" not in table
    assert ask_json(fleet, camp, *roster("camp"), "--min-version", "1")["in_touch"] is False


def test_the_lowest_version_that_counts_invents_none(fleet, office, tmp_path):
    office.publish(write_random(tmp_path / "forms", 100), "forms", "--number", "7")
    office.wait_for("complete", name="forms")
    view = ask_json(fleet, office, "--expect", "1", "--min-version", "7", code=1)
    assert [(each["name"], each["version"]) for each in view["versions"]] == [("forms", 7), ("maps", 1)]
    assert "version_too_old" in view["reasons"]
    ask(fleet, office, "--expect", "1", "--min-version", "7", "--bundle", "forms")
