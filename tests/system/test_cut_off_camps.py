"""A camp that has lost its way out does not take its own machines for the fleet."""

import pytest
from harness import PATIENCE_S, wait_until
from operating import gives_a_go, publish
from test_evidence import roster  # noqa: F401
from watching import ask_json, get

# ruff: noqa: F811


@pytest.fixture
def camp(fleet):
    office = fleet.machine("office")
    publish(office, 1)
    office.start()
    laptops = [fleet.machine(name).start("--http", "0", peers=[office]) for name in "ab"]
    for laptop in laptops:
        laptop.wait_for("complete")
    return office, *laptops


def test_a_bundle_of_its_own_does_not_keep_a_camp_in_touch(camp):
    office, a, b = camp
    publish(b, 2, name="notes")
    a.wait_for("complete", name="notes")
    wait_until(lambda: "kestrel_neighbours 2" in get(a, "metrics") and a.status()[0]["in_touch"])
    office.stop()
    wait_until(lambda: not any(machine.status()[0]["in_touch"] for machine in (a, b)))


@pytest.mark.parametrize("other_label", [("--site", "camp-north"), (), ("--site", "Northern Camp")])
def test_first_contacts_in_one_camp_do_not_vouch_for_each_other(fleet, camp, roster, other_label):
    _, a, b = camp
    for machine in camp:
        machine.stop()
    a.start("--site", "Camp North", peers=camp, listen=a.address)
    b.start(*other_label, peers=camp, listen=b.address)
    view = wait_until(lambda: (it := ask_json(fleet, a, *roster("a\nb"), "--live", code=1))["verified"] == 2 and it)
    assert view["verdict"] == "unconfirmed"


@pytest.mark.parametrize("name", ["notes", "maps"])
@pytest.mark.parametrize("publisher", ["box", "laptop"])
def test_nor_does_a_publication_at_or_behind_the_camps_own_first_contact(fleet, publisher, name):
    office = fleet.machine("office")
    publish(office, 1)
    box = fleet.machine("box").start(peers=[office.start()])
    box.wait_for("complete")
    laptop = fleet.machine("laptop").start(peers=[box])
    laptop.wait_for("complete")
    signer, other = (box, laptop) if publisher == "box" else (laptop, box)
    publish(signer, 2, name=name)
    other.wait_for("complete", name=name, version=2 if name == "maps" else 1)
    ask_json(fleet, office, "--expect", "3", "--wait")
    wait_until(lambda: all(machine.status()[0]["in_touch"] for machine in (box, laptop)))
    office.stop()
    wait_until(lambda: not any(machine.status()[0]["in_touch"] for machine in (box, laptop)))


@pytest.mark.parametrize("has_third_contact", [False, True])
def test_two_publishers_are_in_touch_through_each_other_only_with_no_third_contact(fleet, camp, has_third_contact):
    office, a, b = camp
    for machine, other, name in ((a, b, "maps"), (b, a, "forms")):
        machine.stop()
        publish(machine, 2, name=name)
        machine.start(peers=[other, office] if has_third_contact else [other], listen=machine.address)
    ask_json(fleet, office, "--expect", "3", "--wait", "--live")
    office.stop()
    ask_json(fleet, a, code=1)
    wait_until(lambda: all(machine.status()[0]["in_touch"] != has_third_contact for machine in (a, b)))


def test_the_publishers_of_all_bundles_keep_a_laptop_in_touch_without_its_first_contact(fleet, camp):
    office, a, b = camp
    absent = fleet.machine().start()
    absent.stop()
    publish(b, 2, name="notes")
    for machine in camp:
        machine.stop()
    a.start(peers=[machine.start(peers=[absent]) for machine in (office, b)]).wait_for("complete", name="notes")
    wait_until(lambda: all(machine.status()[0]["in_touch"] for machine in camp))
    office.stop()
    wait_until(lambda: not any(machine.status()[0]["in_touch"] for machine in (a, b)))


def test_a_laptop_does_not_wait_for_word_from_behind_the_camps_own_publisher(fleet, camp):
    office, a, b = camp
    publish(a, 2, name="notes")
    third = fleet.machine().start("--http", "0", peers=[office])
    ask_json(fleet, office, "--expect", "4", "--wait")
    wait_until(lambda: all("kestrel_neighbours 3" in get(machine, "metrics") for machine in (b, third)))
    for machine in (office, third):
        machine.stop()
    wait_until(lambda: not b.status()[0]["in_touch"])
    assert third.start("--exit-when-complete", peers=[b]).wait_for_exit() == 1


def test_a_pair_of_first_contacts_is_in_touch_without_a_colleague(fleet):
    office, hub, colleague = (fleet.machine(name) for name in ("office", "hub", "colleague"))
    publish(office, 1)
    hub.start(peers=[office.start()]).wait_for("complete")
    publish(colleague, 2, name="orders")
    assert colleague.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
    question = ["--expect", 2, "--wait", "--timeout"]
    assert gives_a_go(hub, *question, PATIENCE_S)
    office.stop()
    office.start(peers=[hub], listen=office.address).wait_for("complete", name="orders")
    hub.stop()
    hub.start(peers=[office], listen=hub.address).wait_for("complete", name="orders")
    assert gives_a_go(hub, *question, PATIENCE_S)

    # Now the office has somebody further to ask, who does not answer.
    office.stop()
    office.start(peers=[hub, colleague], listen=office.address).wait_for("complete", name="orders")
    wait_until(lambda: not hub.status()[0]["in_touch"])
    ask_json(fleet, hub, "--expect", 2, code=1)
