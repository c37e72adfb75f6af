"""A withdrawal holds against every version whose signer had not heard of it."""

import re
import shutil
from pathlib import Path

import pytest
from harness import expect, known_bug, snapshot, wait_until, write_random
from operating import enrol, event_of, gives_a_go, publish, run_on, versions_on
from stored_state import STATES, fleet_at_home, restore, sign
from test_push import push, signed


def files_with(machine, path):
    return [it for it in machine.out.rglob("*") if it.is_file() and it.read_bytes() == path.read_bytes()]


def sign_apart(fleet, versions):
    """The office withdraws version 1, while the deputy publishes. Gives them, a laptop and the deputy's last file."""
    office, deputy, laptop = map(fleet.machine, ("office", "deputy", "laptop"))
    publish(office, 1)
    office.start()
    for machine in (deputy, laptop):
        assert machine.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
    run_on(office, "withdraw", "maps")
    return office, deputy, laptop, [publish(deputy, seed) for seed in range(2, 2 + versions)][-1]


@pytest.mark.parametrize("versions", [1, 3])
def test_a_laptop_that_has_heard_it_neither_shows_nor_hooks_a_later_number(fleet, tmp_path, versions):
    office, deputy, laptop, unaware = sign_apart(fleet, versions)
    laptop.start("--on-complete", f"echo $KESTREL_VERSION >>{tmp_path}/runs", peers=[office]).wait_for("withdrawn")
    deputy.start(peers=[office, laptop]).wait_for("withdrawn")
    wait_until(lambda: f"ignored v{1 + versions}" in run_on(deputy, "status").stdout)
    assert unaware.exists()
    assert not files_with(laptop, unaware)
    assert not gives_a_go(office, "--expect", 3)

    deputy.publish(unaware)
    laptop.wait_for("complete", version=2 + versions)
    assert gives_a_go(office, "--expect", 3, "--wait")
    assert set((tmp_path / "runs").read_text().split()) - {"1"} == {str(2 + versions)}


@pytest.mark.parametrize("versions", [1, 4])
@pytest.mark.parametrize("is_published_again", [False, True])
@pytest.mark.parametrize("by_stick", [False, True])
def test_one_that_hears_it_later_removes_such_a_version(fleet, tmp_path, versions, is_published_again, by_stick):
    office, deputy, laptop, unaware = sign_apart(fleet, versions)
    office.stop()
    assert laptop.start("--exit-when-complete", peers=[deputy.start()]).wait_for_exit() == 0
    deputy.stop()
    assert files_with(laptop, unaware)
    clean = publish(office, 9) if is_published_again else None
    if by_stick:
        run_on(office, "export", tmp_path / "stick")
        run_on(laptop, "import", tmp_path / "stick", "--out", laptop.out)
    else:
        laptop.start(peers=[office.start()]).wait_for("complete" if clean else "withdrawn", version=3 if clean else 2)
    wait_until(lambda: not files_with(laptop, unaware))
    assert versions_on(laptop) == {"maps": 3 if clean else 2}
    if clean:
        assert snapshot(laptop.out / "maps") == snapshot(clean)
    if not by_stick:
        wait_until(lambda: "ignored" in run_on(laptop, "status").stdout)
        publish(office, 10)
        (roster := tmp_path / "roster").write_text("office\nlaptop\n")
        assert gives_a_go(office, "--roster", roster, "--wait")
        laptop.stop()
        laptop.verify()


@pytest.mark.parametrize("size", [20_000, 30_000_000])  # the deputy's own copy of the larger is unfinished
def test_the_files_that_such_a_rollback_made_leave_the_state_folder(fleet, size):
    office, deputy, _, _ = sign_apart(fleet, 1)
    deputy.publish(write_random(deputy.folder / "good", size))
    publish(deputy, 4)
    run_on(deputy, "rollback", "maps", 3)
    assert list(deputy.state.glob("publisher/maps.past/*/files"))
    deputy.start(peers=[office]).wait_for("withdrawn")
    assert not list(deputy.state.glob("publisher/maps.past/*/files"))


def test_its_signer_cannot_roll_back_to_such_a_version(fleet):
    office, deputy, _, _ = sign_apart(fleet, 4)
    publish(office, 9)
    deputy.start(peers=[office]).wait_for("complete", version=3)
    run_on(deputy, "rollback", "maps", 4, code=2)


def withdraw_apart(fleet):
    """As above, but the deputy then withdraws too, and publishes version 4."""
    office, deputy, laptop, unaware = sign_apart(fleet, 1)
    run_on(deputy, "withdraw", "maps")
    deputy.publish(unaware)
    return office, deputy, laptop, unaware


def carry(source, machine):
    """By a new stick. Gives the import's exit code and words."""
    stick = source.folder / f"stick{len(list(source.folder.iterdir()))}"
    run_on(source, "export", stick)
    return run_on(machine, "import", stick, "--out", machine.out, under=["sh", "-c", '"$@" 2>&1; echo $?', "-"]).stdout


@pytest.mark.parametrize("has_heard_both", [True, False])
def test_a_version_that_followed_another_withdrawal_does_not_pass_it(fleet, has_heard_both):
    office, deputy, laptop, unaware = withdraw_apart(fleet)
    office.stop()
    carry(office, laptop)
    for machine in (laptop, laptop, office):
        said = carry(deputy, machine)
        assert "ignored the withdrawal maps v2" in said and said.endswith("\n2\n")
        assert not files_with(machine, unaware)
    publish(deputy, 8)
    assert carry(deputy, laptop).endswith("\n2\n") and not (laptop.out / "maps").exists()

    signer = office if has_heard_both else deputy
    if not has_heard_both:
        run_on(deputy, "withdraw", "maps")
    carry(deputy, office if has_heard_both else laptop)
    clean = publish(signer, 9)
    assert carry(signer, laptop).endswith("\n0\n")
    assert snapshot(laptop.out / "maps") == snapshot(clean)


def test_the_signer_of_the_lower_withdrawal_may_follow_the_higher(fleet):
    office, deputy, laptop, _ = sign_apart(fleet, 1)
    office.stop()
    run_on(deputy, "withdraw", "maps")
    carry(office, laptop)
    carry(deputy, office)
    clean = publish(office, 9)
    carry(office, laptop)
    assert snapshot(laptop.out / "maps") == snapshot(clean)


def wait_until_held(machine):
    wait_until(lambda: any(it["version"] == 4 and it["phase"] == "blocked" for it in machine.events("progress")))


@pytest.mark.parametrize("is_accepted", [False, True])
def test_nor_on_a_running_laptop_until_a_publisher_has_heard_of_both(fleet, tmp_path, is_accepted):
    office, deputy, laptop, unaware = withdraw_apart(fleet)
    hook = ["--on-complete", f"echo $KESTREL_VERSION >>{tmp_path}/runs"]
    (tmp_path / "runs").touch()
    laptop.start(*hook, peers=[office]).wait_for("withdrawn")
    deputy.start(peers=[office, laptop])
    wait_until_held(laptop)
    laptop.stop()
    wait_until_held(laptop.start(*hook, peers=[office, deputy]))
    assert not gives_a_go(office, "--expect", 3)
    assert not files_with(laptop, unaware) and "4" not in (tmp_path / "runs").read_text()

    if is_accepted:
        wait_until(lambda: "to accept" in office.log())
        Path(re.findall(r"delete (\S+) to accept", office.log())[0]).unlink()
    else:
        wait_until_held(office)
        publish(office, 9)
    laptop.wait_for("complete", version=4 if is_accepted else 5)
    assert gives_a_go(office, "--expect", 3, "--wait")


def test_a_stick_with_both_removes_the_withdrawn_files(fleet, tmp_path):
    office, deputy, laptop, _ = withdraw_apart(fleet)
    for machine in (office, deputy):
        run_on(machine, "export", tmp_path / "stick")
    assert list(laptop.out.glob("_versions/maps/1-*"))
    run_on(laptop, "import", tmp_path / "stick", "--out", laptop.out, code=2)
    assert not list(laptop.out.glob("_versions/maps/1-*"))


def test_a_push_from_a_waiting_machine_ends_the_wait(fleet, tmp_path):
    office, deputy, laptop, _ = withdraw_apart(fleet)
    laptop.start(peers=[office]).wait_for("withdrawn")
    deputy.start(peers=[laptop])
    wait_until_held(laptop)
    build = write_random(tmp_path / "build/maps", 20_000, 9)
    assert signed(push(laptop, build, deputy)) == [5]
    deputy.wait_for("complete", version=5)


@pytest.mark.parametrize(
    "is_waiting", [True, pytest.param(False, marks=known_bug("no stick carries the answer to a protest"))]
)
def test_the_same_files_again_end_it_on_a_laptop_that_gets_only_sticks(fleet, is_waiting):
    office, deputy, laptop, unaware = withdraw_apart(fleet)
    other = fleet.machine("other")
    carry(office, other)
    office.stop()
    carry(office, laptop)
    deputy.start()
    wait_until_held(laptop.start(peers=[deputy]))
    if is_waiting:
        laptop.publish(unaware)
    else:
        wait_until(lambda: deputy.publish(unaware) and files_with(laptop, unaware))
    laptop.wait_for("complete")
    carry(laptop, other)
    expect(files_with(other, unaware), "it still waits")


@known_bug("the answer to a protest is forgotten at the next version, though that is only a trial")
def test_a_laptop_that_was_off_until_a_trial_does_not_wait(fleet):
    office, deputy, laptop, unaware = withdraw_apart(fleet)
    office.stop()
    carry(office, laptop)
    deputy.start()
    tester = fleet.machine("tester")
    carry(office, tester)
    wait_until_held(tester.start(peers=[deputy]))
    wait_until(lambda: deputy.publish(unaware) and files_with(tester, unaware))
    publish(deputy, 9, "--to", "tester")
    tester.wait_for("complete", version=5)
    laptop.start(peers=[deputy])
    phases = wait_until(
        lambda: {it["phase"] for it in laptop.events("progress") if it["version"] == 4} & {"blocked", "complete"}
    )
    expect("blocked" not in phases, "it waits")


@known_bug("a machine that has installed such a version keeps it, though it then hears of the lower withdrawal")
def test_nor_on_a_laptop_that_has_it_first(fleet):
    office, deputy, laptop, unaware = withdraw_apart(fleet)
    for machine in (deputy, office):
        carry(machine, laptop)
    expect(not files_with(laptop, unaware), "the files stay")


ONLY_ONCE = pytest.param(
    False, marks=known_bug("a withdrawal of an earlier release can be passed until it is repeated")
)


@pytest.mark.parametrize("is_repeated", [True, ONLY_ONCE])
def test_so_it_is_with_a_withdrawal_from_before_the_upgrade(is_repeated):
    with fleet_at_home() as (fleet, office, peer):
        deputy = fleet.machine("deputy")
        restore(STATES / "0.4.0+ea5b9df9-history.tar.gz")
        deputy.state.mkdir(exist_ok=True)
        for records in office.state.glob("trust-*"):
            shutil.copy(records, deputy.state)
        if is_repeated:
            sign(office, "withdraw", "forms")
        unaware = publish(deputy, 1, "--number", 9, name="forms")
        for machine in (office, deputy):
            run_on(machine, "export", machine.folder / "stick")
            run_on(peer, "import", machine.folder / "stick", "--out", peer.out, under=["sh", "-c", '"$@"; :', "-"])
        expect(not files_with(peer, unaware), "the files are back")


FOLLOWED = pytest.param(True, marks=known_bug("a thief's withdrawal is upheld if the thief has published after it"))


@pytest.mark.parametrize("thief_publishes", [False, FOLLOWED])
def test_a_thiefs_withdrawal_costs_a_laptop_that_was_off_nothing(fleet, tmp_path, thief_publishes):
    office, laptop, thief = (enrol(fleet, name) for name in ("office", "laptop", "thief"))
    maps = publish(office, 1)
    office.start()
    for machine in (laptop, thief):
        assert machine.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
    run_on(thief, "withdraw", "maps", "--key", fleet.key)
    if thief_publishes:
        publish(thief, 3)
    thief.start(peers=[office])
    office.wait_for("complete" if thief_publishes else "withdrawn", version=2 + thief_publishes)
    thief.stop()
    office.fleet.key = tmp_path / "new.key"
    replace = ["key", "replace", office.fleet.key, "--recovery", fleet.key.with_name("recovery.key")]
    assert ("(a withdrawal)" in run_on(office, *replace, code=2).stderr) != thief_publishes
    run_on(office, *replace, "--drop", "maps")
    office.publish(maps)
    laptop.start(peers=[office]).wait_for("complete", version=3 + thief_publishes)
    expect("withdrawn" not in laptop.log(), "the laptop has deleted its copy")


@pytest.mark.parametrize("thief_withdraws", [False, True])
def test_a_new_machine_upholds_the_withdrawal_that_a_dropped_version_tells_of(fleet, tmp_path, thief_withdraws):
    office, hub, laptop, new = (enrol(fleet, name) for name in ("office", "hub", "laptop", "new"))
    secret = publish(office, 1)
    hub.start(peers=[office.start()]).wait_for("complete")
    assert laptop.start("--exit-when-complete", peers=[hub]).wait_for_exit() == 0
    run_on(office, "withdraw", "maps", "--key", fleet.key)
    publish(office, 3)
    run_on(office, "withdraw", "maps", "--key", fleet.key) if thief_withdraws else publish(office, 4)
    hub.wait_for("withdrawn" if thief_withdraws else "complete", version=4)
    office.stop()
    new.fleet.key = tmp_path / "new.key"
    recovery = ["--recovery", fleet.key.with_name("recovery.key")]
    event_of(new, "key", "replace", new.fleet.key, *recovery, "--drop", "maps", "--peer", hub.address)
    publish(new, 5)
    publish(new, 6, name="orders")
    new.start(peers=[hub])
    hub.wait_for("complete", version=5)
    shutil.copy(new.fleet.file, laptop.fleet.file)
    laptop.start("--only", "orders", peers=[hub])
    wait_until(lambda: not files_with(laptop, secret))


@known_bug("the head that joins two lines with the same files names only the last version of the losing line")
def test_an_earlier_version_of_a_line_that_ended_with_the_same_files_was_not_ignored(fleet):
    office, deputy, laptop = map(fleet.machine, ("office", "deputy", "laptop"))
    publish(office, 1)
    assert deputy.start("--exit-when-complete", peers=[office.start()]).wait_for_exit() == 0
    publish(office, 2)
    assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
    office.publish([publish(deputy, seed) for seed in (3, 4, 5)][-1])
    deputy.start(peers=[office])
    office.wait_for("complete", version=4)
    (roster := fleet.folder / "roster").write_text("office\ndeputy\n")
    assert gives_a_go(office, "--roster", roster, "--wait")
    publish(office, 6)
    deputy.wait_for("complete", version=5)
    office.stop()  # which alone could vouch for its version 2
    laptop.start(peers=[deputy]).wait_for("complete", version=5)
    expect("ignored" not in run_on(laptop, "status").stdout, "it protests for version 2")
