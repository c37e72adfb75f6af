"""A go needs evidence for each machine that was asked about."""

import shutil

import pytest
from harness import kestrel, wait_until, write_random
from operating import enrol, event_of, id_of
from watching import ask, ask_json, by_name, join, page_says


@pytest.fixture
def edition(tmp_path):
    return lambda number: write_random(tmp_path / f"v{number}", 1000, seed=number)


@pytest.fixture
def office(fleet, edition):
    return fleet.source(edition(1), "--name", "office")


@pytest.fixture
def roster(tmp_path):
    def write(text):
        (tmp_path / "roster").write_text(text)
        return ["--roster", tmp_path / "roster"]

    return write


def age_cards(keeper, seconds):
    """As if its date had been so much earlier when it stopped."""
    [kept] = keeper.state.glob("kept-????????")
    cards = kept.read_bytes()
    kept.write_bytes((int.from_bytes(cards[:8], "little") - seconds).to_bytes(8, "little") + cards[8:])


def sign(machine, *words):
    kestrel(*words, "--key", machine.fleet.key, *machine.places[:6])


@pytest.mark.parametrize("more", [[], ["--bundle", "maps"]], ids=["all", "one"])
def test_the_lowest_version_is_owed_by_laptops_that_no_version_is_meant_for(fleet, edition, roster, more):
    office = fleet.machine()
    office.publish(edition(1), "maps", "--to", "c1")
    join(fleet, office.start(), "c2")
    join(fleet, office, "c1").wait_for("complete")
    view = ask_json(fleet, office, *roster("c1\nc2\n"), "--min-version", 1, *more, code=1)
    assert {name: peer["state"] for name, peer in by_name(view).items()} == {"c1": "verified", "c2": "no_bundle"}


@pytest.mark.parametrize(
    ("rows", "label", "said"),
    [
        ("n1,North\nn2,North\nn3,North\n", "North", "Missing: n3."),
        ("n1,camp-north\nn3,camp-nroth\n", "depot", "heard there: n3 (camp-nroth)."),
        ("n1,camp-north\nn2,North\n", None, "hook failed (n2)"),
        ("n1,\nn2,\n", "Camp North", "hook failed (n2)"),
    ],
    ids=["word_as_label", "mistyped_row", "no_label", "two_labels"],
)
def test_a_site_that_is_spelt_in_two_ways_hides_no_laptop(fleet, office, roster, rows, label, said):
    join(fleet, office, "n1", "--site", "camp-north").wait_for("complete")
    join(fleet, office, "n2", "--on-complete", "false", *(["--site", label] if label else [])).wait_for("hook")
    assert said in ask(fleet, office, *roster("Name,Site\n" + rows), "--site", "camp-north", code=1).stdout


def test_a_lettered_laptop_is_no_heading(fleet, office, roster):
    assert ask_json(fleet, office, *roster("laptop-s\noffice\n"), code=1)["missing"] == ["laptop-s"]


def test_a_heading_that_a_machine_is_called_by_is_that_machine(fleet, office, roster):
    join(fleet, office, "kestrel", "--on-complete", "false").wait_for("hook")
    assert "(kestrel)" in ask(fleet, office, *roster("kestrel\noffice\n"), code=1).stdout


def test_a_title_is_passed_over_and_named(fleet, office, roster):
    assert "Convoy to the north" in ask(fleet, office, *roster("Convoy to the north,\n,\nName,Site\noffice,\n")).stderr


def test_a_name_like_a_comment_stays_on_a_roster_that_the_command_wrote(fleet, office, roster):
    join(fleet, office, "# 3").wait_for("complete")
    written = ask(fleet, office, "--expect", 2, "--wait", "--csv").stdout
    assert sorted(by_name(ask_json(fleet, office, *roster(written)))) == ["# 3", "office"]


@pytest.mark.parametrize("fate", ["revoked", "wiped", "does_without"])
def test_a_trial_that_can_reach_no_laptop_gets_no_go(fleet, office, edition, roster, fate):
    tester, named = join(fleet, office, "tester"), "tester"
    tester.wait_for("complete")
    if fate == "wiped":
        named = by_name(ask_json(fleet, office, "--expect", 2, "--wait"))["tester"]["id"][:12]
    tester.stop()
    if fate == "revoked":
        sign(office, "revoke", "tester")
    elif fate == "wiped":
        shutil.rmtree(tester.state)
        tester.start("--name", "tester", peers=[office]).wait_for("complete")
    else:
        office.publish(edition(3), "forms")
        tester.start("--name", "tester", "--only", "forms", peers=[office]).wait_for("complete")
    office.publish(edition(2), "maps", "--to", named)
    office.wait_for("complete", version=2)
    assert ask_json(fleet, office, *roster("office\n"), code=1)["reasons"] == ["unknown_machine"]


def test_a_rollback_ends_a_trial_for_a_misspelt_name(fleet, office, edition):
    office.publish(edition(2), "maps", "--to", "tseter")
    sign(office, "rollback", "maps", 1, "--to", "tseter")
    office.wait_for("complete", version=3)
    ask(fleet, office, "--expect", 1)


@pytest.mark.parametrize("signed_last", [False, True], ids=["former", "running"])
def test_one_of_two_publishers_does_not_vouch_for_a_camp_that_is_cut_off(fleet, edition, roster, signed_last):
    office = fleet.machine("office").start()
    branch, camp = (fleet.machine(name).start(peers=[office]) for name in ("branch", "camp"))
    first, second = (office, branch) if signed_last else (branch, office)
    first.publish(edition(1))
    second.wait_for("complete")
    if not signed_last:
        branch.stop()
    second.publish(edition(2))
    for machine in (office, camp):
        machine.wait_for("complete", version=2)
    office.stop()
    office.publish(edition(3))
    done = kestrel("fleet", *branch.places[:6], "--peer", camp.address, *roster("camp\n"), code=1)
    assert done.stdout.startswith("UNCONFIRMED")


def test_a_relay_that_is_paused_or_dead_is_named_so_and_must_answer_a_live_roster(fleet, office, roster):
    box = join(fleet, office, "box", "--relay-only")
    both = roster("office\nbox\n")
    kestrel("pause", "--config", "/dev/null", "--state", box.state)
    assert "install nothing: box (paused)." in ask(fleet, office, *both, "--wait").stdout
    box.stop()
    assert by_name(ask_json(fleet, office, *both, "--live", code=1))["box"]["state"] == "silent"


def test_a_relay_that_cannot_remove_a_withdrawn_file_is_named(fleet, office):
    box = join(fleet, office, "box")
    box.wait_for("complete")
    box.stop()
    with (box.out / "maps").open("ab") as file:
        file.write(b"a note")
    box.start("--name", "box", "--relay-only", peers=[office])
    sign(office, "withdraw", "maps")
    office.wait_for("withdrawn")
    view = ask_json(fleet, office, code=1)
    assert not view["withdrawn"]
    assert "It may still be on: box." in view["summary"]


@pytest.mark.parametrize("withdrawn", [False, True], ids=["updated", "withdrawn"])
def test_a_laptop_that_is_off_keeps_a_withdrawn_copy_though_its_name_is_published_again(
    fleet, edition, roster, withdrawn
):
    office = fleet.source(edition(1), "--http", "0")
    office.publish(edition(9), "forms")
    clinic = join(fleet, office, "clinic")
    clinic.wait_for("complete", name="maps")
    clinic.stop()
    briefly = ["--name", "clinic", "--only", "forms", "--exit-when-complete"]
    assert clinic.start(*briefly, peers=[office]).wait_for_exit() == 0
    if withdrawn:
        sign(office, "withdraw", "maps")
    office.wait_for("complete", name="maps", version=office.publish(edition(2))["version"])
    ask(fleet, office, *roster("clinic"), code=int(withdrawn))
    view = page_says(office, lambda view: view["verdict"] != "counting")
    assert by_name(view)["clinic"]["straggler"] == withdrawn


def test_a_spare_that_took_a_revoked_laptops_name_counts_when_it_is_off(fleet, office, roster):
    assert join(fleet, office, "c1", "--exit-when-complete").wait_for_exit() == 0
    sign(office, "revoke", "c1")
    assert join(fleet, office, "c1", "--exit-when-complete").wait_for_exit() == 0
    ask(fleet, office, *roster("c1"))


def test_a_wrong_date_does_not_bring_back_a_wiped_laptops_copy(fleet, office, roster):
    laptop = enrol(fleet, "c1").start("--exit-when-complete", peers=[office])
    assert laptop.wait_for_exit() == 0
    sign(office, "revoke", "ab" * 32)
    ask(fleet, office, *roster("c1"))
    for folder in (laptop.state, laptop.out):
        shutil.rmtree(folder)
    laptop.start(peers=[office]).wait_for_log("is waiting to be admitted")
    [kept] = office.state.glob("kept-????????")
    new_id = bytes.fromhex(id_of(laptop))
    wait_until(lambda: new_id in kept.read_bytes())
    for machine in (laptop, office):
        machine.stop()
    age_cards(office, 3600)
    assert ask_json(fleet, office.start(), *roster("c1"), code=1)["missing"] == ["c1"]


@pytest.fixture
def box(fleet, office):
    """The fleet's second first contact."""
    machine = fleet.machine("box").start()
    machine.stop()
    machine.start(peers=[office, machine], listen=machine.address).wait_for("complete")
    return machine


def test_a_first_contact_confirms_no_exit_while_all_the_others_are_silent(fleet, office, box, edition):
    assert join(fleet, box, "early", "--exit-when-complete").wait_for_exit() == 0
    office.stop()
    office.publish(edition(2))
    assert join(fleet, box, "laptop", "--exit-when-complete").wait_for_exit() == 1


def test_a_first_contact_does_not_vouch_while_all_the_others_are_silent(fleet, office, box, edition, roster):
    ask(fleet, box, *roster("box"))
    office.stop()
    office.publish(edition(2))
    assert ask(fleet, box, *roster("box"), code=1).stdout.startswith("UNCONFIRMED")


@pytest.mark.parametrize("other_site", ["camp", "depot"])
def test_two_first_contacts_do_not_vouch_for_each_other_while_a_third_is_silent(fleet, office, roster, other_site):
    boxes = [fleet.machine(name).start() for name in ("a", "b")]
    for machine, site in zip(boxes, ("camp", other_site), strict=True):
        machine.stop()
        machine.start("--site", site, peers=[office, *boxes], listen=machine.address).wait_for("complete")
    ask(fleet, boxes[0], *roster("a\nb"), "--wait")
    office.stop()
    ask(fleet, boxes[0], *roster("a\nb"), code=1)


def test_a_trial_hides_no_ignored_publication_from_a_publisher_whose_peer_is_off(fleet, office, edition, roster):
    branch = fleet.machine()
    office.publish(edition(2))
    office.wait_for("complete", version=2)
    branch.publish(edition(8))
    branch.publish(edition(9), "maps", "--number", "3", "--to", "tester")
    view = event_of(branch, "fleet", "--peer", office.address, *roster("office"), code=1)
    assert "publication_ignored" in view["reasons"]
