"""A version is signed by what is known when it comes out, and only where a peer will pass it on."""

import pytest
from harness import KESTREL, wait_until, write_random, write_tree
from operating import enrol, run_on, versions_on


@pytest.fixture
def maps(tmp_path):
    return write_tree(tmp_path / "maps")


@pytest.fixture
def overtaken(fleet, maps, barrier, tmp_path):
    """Runs a command on the office while a deputy makes its patch, and gives the deputy's ended command."""

    def run(*words):
        office = fleet.source(maps)
        deputy, job = fleet.machine().start(peers=[office]), fleet.machine()
        deputy.wait_for("complete")
        build = write_tree(tmp_path / "build")
        write_random(build / "new", 10)
        write_random(maps / "more", 10)
        with barrier.before("mkdir", deputy.state / "publisher/*.patch") as patching:
            publish = ["publish", build, "--name", "maps", "--json", *deputy.places[:6]]
            job.launch([KESTREL, *publish], env=barrier.env())
            patching.wait()
            run_on(office, *words)
            wait_until(lambda: versions_on(deputy) == {"maps": 2}, "the deputy to hear")
        job.wait_for_exit()
        return job

    return run


def test_a_version_follows_one_that_came_during_its_patch(overtaken, maps):
    job = overtaken("publish", maps, "--name", "maps")
    assert job.process.returncode == 0 and [event["version"] for event in job.events("published")] == [3]


def test_a_withdrawal_during_the_patch_stops_the_version(overtaken):
    job = overtaken("withdraw", "maps")
    assert job.process.returncode == 2 and "has been withdrawn meanwhile" in job.log()


def test_a_relay_refuses_to_publish(fleet, maps):
    relay = fleet.machine().start("--relay-only")
    assert "--relay-only" in run_on(relay, "publish", maps, "--name", "maps", code=2).stderr


def test_a_publisher_that_waits_to_be_admitted_signs_nothing(fleet, maps):
    hub, rebuilt = fleet.source(maps), enrol(fleet, "rebuilt")
    run_on(hub, "revoke", "ab" * 32)
    rebuilt.start(peers=[hub]).wait_for_log("waiting to be admitted")
    refused = run_on(rebuilt, "publish", maps, "--name", "maps", "--key", fleet.key, code=2)
    assert "waiting to be admitted" in refused.stderr
