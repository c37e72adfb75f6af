"""No trial, pattern or repeated command hides that the fleet ignored a publication or a withdrawal."""

import pytest
from harness import expect, kestrel, known_bug, wait_until
from operating import enrol, event_of, publish, run_on, versions_on
from watching import own_cache  # noqa: F401


def sign(machine, command, code=0):
    return run_on(machine, command, "maps", "--key", machine.fleet.key, code=code)


def obstacle(machine):
    return " ".join(event.get("obstacle") or "" for event in machine.status())


def verdict(asker, *options, code):
    return event_of(asker, "fleet", "--peer", asker.address, "--live", "--expect", 2, *options, code=code)


def expect_no_go(office, objector):
    wait_until(lambda: "ignored" in obstacle(objector), "the objection")
    assert "publication_ignored" in verdict(office, code=1)["reasons"]


def set_apart(fleet):
    """The office has v3 for all. The branch has had only v1, and is off."""
    office, branch = fleet.machine("office"), fleet.machine("branch")
    publish(office, 1)
    branch.start(peers=[office.start()]).wait_for("complete")
    branch.stop()
    for seed in (2, 3):
        publish(office, seed)
    return office, branch


@pytest.fixture
def apart(fleet):
    return set_apart(fleet)


def test_trials_after_a_publication_for_all_do_not_stand_in_for_it(apart):
    office, branch = apart
    fix = publish(branch, 12)
    for seed in (13, 14):
        publish(branch, seed, "--to", "branch")
    branch.start(peers=[office]).wait_for_log("ignored v2")
    expect_no_go(office, branch)
    branch.publish(fix, "maps", "--allow-shrink")
    verdict(office, "--wait", code=0)


def test_nor_do_the_same_files_on_trial(apart):
    office, branch = apart
    publish(office, 12, "--to", "office")
    publish(branch, 12)
    branch.start(peers=[office]).wait_for_log("ignored v2")
    expect_no_go(office, branch)


def test_a_loser_with_the_winners_files_is_no_objection_when_its_holder_returns_after_a_later_version(apart):
    office, branch = apart
    laptop, witness = office.fleet.machine("laptop"), office.fleet.machine("witness")
    office.stop()
    publish(branch, 3)
    branch.start()
    for each in (laptop, witness):
        each.start(peers=[branch]).wait_for("complete", version=2)
    for each in (laptop, witness, branch):
        each.stop()
    witness.start(peers=[office.start()]).wait_for("complete", version=3)
    wait_until((office.state / "publications/maps.heard").exists, "word of the loser")
    publish(office, 4)
    laptop.start(peers=[office]).wait_for("complete", version=4)
    assert "ignored" not in obstacle(laptop)


@known_bug("if no peer has met both versions, nothing shows that they had the same files")
def test_nor_if_no_peer_has_met_the_two(apart):
    office, branch = apart
    laptop = office.fleet.machine("laptop")
    office.stop()
    publish(branch, 3)
    laptop.start(peers=[branch.start()]).wait_for("complete", version=2)
    for each in (laptop, branch):
        each.stop()
    publish(office, 4)
    laptop.start(peers=[office.start()]).wait_for("complete", version=4)
    said = obstacle(laptop)
    laptop.stop()
    expect("ignored" not in said + laptop.log(), "it objects")


@known_bug("a repeat with a higher number than the withdrawal that overruled it outlasts the next version")
def test_a_new_version_ends_the_objection_for_a_repeat_that_a_withdrawal_overruled(apart):
    office, branch = apart
    laptop = office.fleet.machine("laptop")
    for seed in (4, 5, 5):
        publish(office, seed)
    laptop.start(peers=[office]).wait_for("complete", version=5)
    wait_until((laptop.state / "publications/maps.heard").exists, "word of the repeat")
    office.stop()
    sign(branch, "withdraw")
    branch.start(peers=[laptop])
    wait_until(lambda: "ignored" in obstacle(laptop), "the objection")
    wait_until((branch.state / "publications/maps.heard").exists, "word of it")
    publish(branch, 9)
    laptop.wait_for("complete", version=3)
    expect("ignored" not in obstacle(laptop), "it still objects")


def test_a_publisher_objects_though_it_leaves_that_bundle_out(apart):
    office, branch = apart
    publish(office, 1, name="orders")
    publish(branch, 12)
    branch.start("--only", "orders", peers=[office]).wait_for_log("ignored v2")
    expect_no_go(office, branch)


def test_promoting_again_does_not_accept_the_rival(apart):
    office, branch = apart
    publish(branch, 12, "--to", "branch")
    sign(branch, "promote")
    branch.start(peers=[office]).wait_for("complete", version=3)
    assert "publish them again" in sign(branch, "promote", code=2).stderr
    expect_no_go(office, branch)


def test_a_laptop_upholds_a_withdrawal_whose_signer_is_off(fleet):
    office, branch, laptop = map(fleet.machine, ("office", "branch", "laptop"))
    publish(office, 1)
    laptop.start(peers=[office.start()]).wait_for("complete")
    office.stop()
    branch.start(peers=[laptop]).wait_for("complete")
    sign(branch, "withdraw")
    laptop.wait_for("withdrawn")
    branch.stop()
    revived = publish(office, 2)
    office.start(peers=[laptop]).wait_for("withdrawn")
    wait_until(lambda: "ignored" in obstacle(office), "the objection")
    expect_no_go(office, office)
    assert not (laptop.out / "maps").exists()
    office.publish(revived)
    laptop.wait_for("complete", version=3)
    wait_until(lambda: not obstacle(office) and not obstacle(laptop), "the end of the objection")


def test_a_laptop_objects_for_a_fix_whose_signer_is_off(fleet, apart):
    office, branch = apart
    office.stop()
    publish(branch, 12)
    laptop = fleet.machine("laptop").start(peers=[branch.start()])
    laptop.wait_for("complete", version=2)
    for machine in (branch, laptop):
        machine.stop()
    code = laptop.start("--exit-when-complete", peers=[office.start()]).wait_for_exit()
    assert laptop.events("complete")[-1]["version"] == 3
    assert code == 1


def carry_fix(fleet, office, branch, *options):
    """Returns a laptop that has had a fix from the branch. All three are then off."""
    office.stop()
    publish(branch, 12, *options)
    laptop = fleet.machine("laptop").start(peers=[branch.start()])
    laptop.wait_for("complete")
    for machine in (branch, laptop):
        machine.stop()
    return laptop


def test_only_a_publisher_who_has_heard_the_protest_ends_it(fleet, apart):
    office, _ = apart
    laptop = carry_fix(fleet, *apart)
    expect_no_go(office.start(), laptop.start(peers=[office]))
    for machine in (office, laptop):
        machine.stop()
    (office.state / "publications/maps.heard").unlink(missing_ok=True)
    unaware = publish(office, 4)
    laptop.start(peers=[office.start()]).wait_for("complete", version=4)
    expect_no_go(office, laptop)
    assert office.publish(unaware)["unchanged"]
    (roster := fleet.folder / "roster").write_text("office\nlaptop\n")
    verdict(office, "--wait", "--roster", roster, code=0)


def test_a_laptop_that_goes_off_as_the_answer_comes_objects_no_more(fleet, apart):
    office, _ = apart
    laptop = carry_fix(fleet, *apart)
    publish(office, 1, name="orders")
    laptop.start(peers=[office.start()]).wait_for_log("ignored maps v2")
    laptop.stop()
    expect_no_go(office, laptop.start("--only", "orders", peers=[office]))
    publish(office, 4)
    laptop.stop()
    (roster := fleet.folder / "roster").write_text("office\n")
    run_on(office, "fleet", "--roster", roster, "--wait")


def test_a_laptop_that_missed_a_theft_does_not_object_for_the_trial_before_it(fleet):
    office, branch, laptop = (enrol(fleet, name) for name in ("office", "branch", "laptop"))
    recovery = ("--recovery", fleet.key.with_name("recovery.key"))
    publish(office, 1)
    [stolen] = event_of(office.start(), "key", "list")["publishers"]
    branch.fleet.key = fleet.key.with_name("branch.key")
    run_on(office, "key", "add", branch.fleet.key, *recovery)
    for machine in (branch, laptop):
        machine.start(peers=[office]).wait_for("complete")
    publish(branch, 2, "--to", "laptop")
    laptop.wait_for("complete", version=2)
    laptop.stop()
    branch.fleet.key = fleet.key
    wait_until(lambda: versions_on(office)["maps"] == 2)
    kestrel("pause", "--config", "/dev/null", "--state", office.state)
    publish(branch, 3)
    wait_until(lambda: versions_on(office)["maps"] == 3)
    branch.stop()
    kestrel("resume", "--config", "/dev/null", "--state", office.state)
    office.fleet.key = fleet.key.with_name("new.key")
    run_on(office, "key", "replace", office.fleet.key, "--old", stolen, "--drop", "maps", *recovery)
    publish(office, 4)
    laptop.start(peers=[office]).wait_for("complete", version=4)
    laptop.stop()
    assert "ignored" not in obstacle(laptop)


def test_the_signer_can_accept_the_fleets_version_for_all(fleet, apart):
    office, branch = apart
    laptop = carry_fix(fleet, *apart)
    laptop.start(peers=[office.start()]).wait_for_log("ignored maps v2")
    branch.start(peers=[office]).wait_for_log("ignored v2")
    (branch.state / "publications/maps.last").unlink()
    verdict(office, "--wait", code=0)


def test_a_laptop_that_comes_back_after_the_fix_was_made_again_does_not_object(fleet, apart):
    office, branch = apart
    laptop = carry_fix(fleet, *apart)
    branch.start(peers=[office.start()]).wait_for_log("ignored v2")
    publish(branch, 12)
    laptop.start(peers=[office]).wait_for("complete", version=4)
    verdict(office, "--wait", code=0)


def test_a_version_from_a_stick_is_protested_too(fleet, apart, tmp_path):
    office, _ = apart
    laptop = carry_fix(fleet, *apart)
    (stick := tmp_path / "stick").mkdir()
    run_on(office, "export", stick)
    kestrel("import", stick, *laptop.places)
    assert "ignored" in obstacle(laptop)
    expect_no_go(office.start(), laptop.start(peers=[office]))


@pytest.mark.parametrize("by_date", [False, True])
def test_neither_many_versions_nor_numbers_by_date_hide_the_loss(fleet, apart, by_date):
    office, _ = apart
    laptop = carry_fix(fleet, *apart, *["--number", 20270101] * by_date)
    if by_date:
        publish(office, 4, "--number", 20270102)
    else:
        for seed in range(20, 54):
            publish(office, seed)
    expect_no_go(office.start(), laptop.start(peers=[office]))


def test_a_number_by_date_does_not_hide_a_fix_with_the_next_number(fleet):
    office, branch = fleet.machine("office"), fleet.machine("branch")
    publish(office, 1, "--number", 20270101)
    branch.start(peers=[office.start()]).wait_for("complete")
    branch.stop()
    laptop = carry_fix(fleet, office, branch)
    publish(office, 2, "--number", 20270108)
    expect_no_go(office.start(), laptop.start(peers=[office]))


def test_a_protest_is_saved_by_the_time_that_the_winner_is_complete(fleet, apart):
    office, _ = apart
    laptop = carry_fix(fleet, *apart)
    office.start().wait_for("complete")
    laptop.start(peers=[office]).wait_for("complete", version=3)
    laptop.kill()
    assert "ignored" in obstacle(laptop)


def test_a_laptop_that_is_only_far_behind_does_not_object(apart):
    office, branch = apart
    for seed in range(20, 54):
        publish(office, seed)
    assert branch.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0


@pytest.mark.parametrize("_draw", range(6))  # of the versions' ids
def test_nor_does_one_that_comes_back_with_an_earlier_fix(fleet, apart, _draw):
    office, branch = apart
    laptop = carry_fix(fleet, *apart)
    publish(branch, 13)
    publish(office, 4)
    branch.start(peers=[office.start()]).wait_for_log("ignored v3")
    publish(branch, 13)
    office.wait_for("complete", version=5)
    laptop.start(peers=[office]).wait_for("complete", version=5)
    verdict(office, "--wait", code=0)
    wait_until(lambda: not obstacle(laptop), "the end of the objection")


def test_but_the_later_fix_is_still_missed_until_it_is_made_again(fleet, apart):
    office, branch = apart
    laptop = carry_fix(fleet, *apart)
    publish(branch, 13)
    publish(office, 4)
    laptop.start(peers=[office.start()]).wait_for("complete", version=4)
    branch.start(peers=[office]).wait_for_log("ignored v3")
    expect_no_go(office, branch)
    branch.stop()
    assert "publication_ignored" in verdict(office, code=1)["reasons"]
    assert "ignored maps v2" in obstacle(laptop)
