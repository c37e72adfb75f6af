"""A new `site` or `only` starts the peer again inside its process. Nothing may keep it out of the fleet for that."""

import signal
import subprocess

import pytest
from harness import expect, known_bug, wait_until, write_random
from operating import gives_a_go, publish, run_on


@pytest.fixture
def office(fleet):
    machine = fleet.machine("office")
    publish(machine, 1)
    return machine.start()


def relabel(office):
    run_on(office, "set", "--machine", "laptop", "site=east")


def has_started_again(laptop):
    return len(laptop.events("listening")) == 2


def test_a_running_command_holds_up_nothing_and_its_one_run_counts(fleet, office, tmp_path):
    runs, end = tmp_path / "runs", tmp_path / "end"
    hook = f"test $KESTREL_NAME = orders || {{ echo >> {runs}; until test -e {end}; do sleep 0.1; done; }}"
    laptop = fleet.machine("laptop").start("--on-complete", hook, peers=[office])
    try:
        wait_until(runs.exists)
        relabel(office)
        wait_until(lambda: has_started_again(laptop))
        publish(office, 2, name="orders")
        laptop.wait_for("complete", name="orders")
        assert not gives_a_go(office, "--site", "east", "--expect", 1)
    finally:
        end.touch()
    wait_until(lambda: gives_a_go(office, "--site", "east", "--expect", 1))
    assert runs.read_text() == "\n"


def test_the_command_is_not_repeated_for_a_bundle_that_has_been_dropped(fleet, office):
    def runs(name):
        return sum(it["name"] == name for it in laptop.events("hook"))

    laptop = fleet.machine("laptop").start("--on-complete", "false", peers=[office])
    laptop.wait_for("hook")
    run_on(office, "set", "only=orders")
    wait_until(lambda: has_started_again(laptop))
    publish(office, 2, name="orders")
    laptop.wait_for("hook", name="orders")
    before = runs("maps")
    wait_until(lambda: runs("orders") == 3)  # as long as its first two pauses
    assert runs("maps") == before


def test_a_seed_that_has_been_unplugged_is_left_out(fleet, office, tmp_path):
    seed = write_random(tmp_path / "seed", 1000)
    laptop = fleet.machine("laptop").start("--seed-from", seed, peers=[office])
    laptop.wait_for("complete")
    seed.unlink()
    relabel(office)
    wait_until(lambda: has_started_again(laptop))


@pytest.fixture
def beside_a_hung_seed(fleet, office, tmp_path):
    """A laptop that has been given a new site, and the share's server."""
    share = tmp_path / "share"
    for folder in (share, tmp_path / "server"):
        folder.mkdir()
    with subprocess.Popen(["bindfs", "-f", tmp_path / "server", share]) as server:
        try:
            wait_until(share.is_mount)
            laptop = fleet.machine("laptop").start("--seed-from", share, peers=[office])
            laptop.wait_for("complete")
            server.send_signal(signal.SIGSTOP)
            relabel(office)
            wait_until(lambda: has_started_again(laptop) or "carries on as it was" in laptop.log())
            yield laptop, server
        finally:
            server.kill()
            subprocess.run(["umount", "--lazy", share], check=True)


def test_a_peer_with_a_hung_share_stays_in_the_fleet(office, beside_a_hung_seed):
    laptop, server = beside_a_hung_seed
    run_on(office, "withdraw", "maps")
    wait_until(lambda: not (laptop.out / "maps").exists(), "the withdrawal")
    server.send_signal(signal.SIGCONT)
    wait_until(lambda: has_started_again(laptop))


@known_bug("a new site or only stays pending while a drive or share of that peer hangs")
def test_a_hung_seed_does_not_hold_up_a_new_site(beside_a_hung_seed):
    expect(has_started_again(beside_a_hung_seed[0]), "it has kept its old site")
