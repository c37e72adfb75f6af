"""What the operator last published or withdrew is in the fleet's newest version, or there is no go."""

import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from harness import KESTREL, events_in, kestrel, wait_until, write_random
from test_field import on_a_worse_machine
from watching import get, join, own_cache  # noqa: F401


@pytest.fixture
def edition(tmp_path):
    return lambda number: write_random(tmp_path / f"v{number}/doses", 1000, seed=number).parent


def signing(machine, *words):
    return [*words, "--key", machine.fleet.key, *machine.places[:6]]


def reasons(machine, *options, code):
    """Of the question on that machine, once the fleet has agreed."""
    done = kestrel("fleet", *machine.places[:6], "--json", *options, code=code)
    return events_in(done.stdout)[-1]["reasons"]


def is_ignored(office, holder, version):
    office.start(peers=[holder]).wait_for("complete", version=version)
    office.wait_for_log("There is no go until")
    return "publication_ignored" in reasons(office, "--expect", "1", code=1)


@pytest.fixture
def restored(fleet, edition, tmp_path):
    """A publisher that is back at version 1, and a laptop that has its version 3."""
    office = fleet.machine()
    office.publish(edition(1))
    shutil.copytree(office.state, tmp_path / "backup")
    for number in (2, 3):
        office.publish(edition(number))
    laptop = join(fleet, office.start(), "laptop")
    laptop.wait_for("complete", version=3)
    office.stop()
    shutil.copy(office.state / "identity", tmp_path / "backup")  # as in any backup of a peer that has run
    shutil.rmtree(office.state)
    (tmp_path / "backup").rename(office.state)
    return office, laptop


def test_files_that_are_signed_again_under_their_old_number_are_not_taken_for_an_ancestor(restored, edition):
    office, laptop = restored
    assert office.publish(edition(2))["version"] == 2
    assert is_ignored(office, laptop, 3)


def test_a_peer_reads_the_record_of_a_publication_that_ends_after_it_has_lost(fleet, restored, edition):
    office, laptop = restored
    slow = fleet.machine()  # stands for the command, which writes its record after the peer's last look
    shutil.copytree(office.state, slow.state)
    slow.publish(edition(9))
    office.start(peers=[laptop]).wait_for("complete", version=3)
    # It has no record of version 3, so it cannot vouch that none is newer.
    assert reasons(office, "--expect", "2", "--min-version", "3", "--wait", code=0) == []
    (slow.state / "publications/maps.last").rename(office.state / "publications/maps.last")
    office.wait_for_log("There is no go until")
    assert "publication_ignored" in reasons(laptop, "--expect", "9", code=1)


@pytest.mark.parametrize("repeats_since", [0, 2])
def test_a_backup_from_after_an_unchanged_publication_prevents_no_go(fleet, edition, repeats_since):
    office, restored = fleet.machine(), fleet.machine()
    office.publish(edition(1))
    assert office.publish(edition(1))["unchanged"]
    shutil.copytree(office.state, restored.state)
    for _ in range(repeats_since):
        assert office.publish(edition(1))["unchanged"]
    office.publish(edition(2))
    restored.start(peers=[office.start()]).wait_for("complete", version=2)
    assert restored.status()[0]["obstacle"] is None
    assert reasons(restored, "--expect", "2", "--wait", code=0) == []


def test_two_that_signed_the_same_files_apart_both_yield_to_the_next_version(fleet, edition):
    winner, loser = fleet.machine(), fleet.machine()
    loser.publish(edition(1))
    kestrel(*signing(winner, "publish", edition(1), "--name", "maps", "--number", "2"))
    loser.start(peers=[winner.start()]).wait_for("complete", version=2)
    wait_until((winner.state / "publications/maps.heard").exists, "word of the other publication")
    winner.publish(edition(3))
    loser.wait_for("complete", version=3)
    assert reasons(winner, "--expect", "2", "--wait", code=0) == []


def test_a_winner_with_the_same_files_does_not_excuse_a_version_that_was_signed_before(fleet, edition):
    office, laptop, loser = fleet.machine(), fleet.machine(), fleet.machine()
    kestrel(*signing(office, "publish", edition(1), "--name", "maps", "--number", "2"))
    laptop.start(peers=[office.start()]).wait_for("complete", version=2)
    office.stop()
    office.publish(edition(3))
    loser.publish(edition(1))
    loser.start(peers=[laptop]).wait_for("complete", version=2)
    # Version 2 is another's, so it cannot vouch that none is newer.
    assert reasons(loser, "--expect", "2", "--min-version", "2", "--wait", code=0) == []
    loser.stop()
    assert is_ignored(loser, office.start(), 3)


def test_the_same_files_made_private_are_not_in_an_open_version(restored, edition):
    office, laptop = restored
    edition(3).chmod(0o750)
    assert office.publish(edition(3))["private"]
    assert is_ignored(office, laptop, 3)


def test_a_damaged_record_prevents_a_go_until_the_next_publication(restored, edition):
    office, laptop = restored
    office.publish(edition(9))
    record = office.state / "publications/maps.last"
    record.write_bytes(record.read_bytes()[:-1])
    assert is_ignored(office, laptop, 3)
    office.publish(edition(9))
    assert reasons(office, "--expect", "2", "--wait", code=0) == []


def test_a_withdrawal_that_is_repeated_behind_the_fleet_is_ignored(fleet, edition):
    office = fleet.source(edition(1))
    camp = join(fleet, office, "camp")
    camp.wait_for("complete")
    kestrel(*signing(office, "withdraw", "maps"))
    camp.wait_for("withdrawn")
    office.stop()
    camp.publish(edition(3))
    assert "Already withdrew" in kestrel(*signing(office, "withdraw", "maps")).stdout
    assert is_ignored(office, camp, 3)


def test_a_publisher_that_was_off_for_many_versions_does_not_prevent_a_go(fleet, edition):
    office = fleet.source(edition(1))
    camp = join(fleet, office, "camp")
    camp.wait_for("complete")
    for machine in (office, camp):
        machine.stop()
    for number in range(2, 37):
        camp.publish(edition(number))
    office.start(peers=[camp.start()]).wait_for("complete", version=36)
    assert reasons(office, "--expect", "2", "--wait", code=0) == []


def test_a_version_that_is_only_asked_for_is_not_blamed_on_a_publication(fleet, edition):
    assert "publication_ignored" not in reasons(fleet.source(edition(1)), "--expect", "1", "--min-version", "5", code=1)


def test_every_number_that_can_be_published_can_be_asked_for(fleet, edition):
    office, number = fleet.machine(), 202701071200
    office.publish(edition(1), "maps", "--number", number)
    office.start("--http", "127.0.0.1:0").wait_for("complete")
    assert reasons(office, "--expect", "1", "--min-version", number, "--wait", code=0) == []
    assert "too_few" in reasons(office, "--expect", "1", "--min-version", number + 1, code=1)
    for asked, verdict in (number, "go"), (number + 1, "no_go"):
        query = f"fleet.json?expect=1&version={asked}"
        wait_until(lambda query=query, verdict=verdict: json.loads(get(office, query))["verdict"] == verdict)


def test_a_restored_publisher_is_not_told_to_publish_again_what_it_has_replaced_itself(restored):
    office, laptop = restored
    office.start(peers=[laptop]).wait_for("complete", version=3)
    assert "publish them again" not in office.log()


def test_a_spelling_that_was_withdrawn_cannot_come_back_beside_its_twin(fleet, edition):
    office = fleet.machine()
    office.publish(edition(1), "Maps")
    kestrel(*signing(office, "withdraw", "Maps"))
    office.publish(edition(1), "maps")
    assert "letter case" in kestrel(*signing(office, "publish", edition(2), "--name", "Maps"), code=2).stderr
    kestrel(*signing(office, "withdraw", "Maps"))


def test_a_peer_that_starts_while_publish_reads_moved_files_serves_them(fleet, tmp_path):
    office = fleet.machine()
    office.publish(write_random(tmp_path / "old/tiles", 40_000_000).parent)
    (tmp_path / "old").rename(tmp_path / "new")

    def has_begun(command):
        try:
            return any(os.readlink(fd).endswith("maps.lock") for fd in Path(f"/proc/{command.pid}/fd").iterdir())
        except OSError:
            return False

    words = [KESTREL, *map(str, signing(office, "publish", tmp_path / "new", "--name", "maps"))]
    with subprocess.Popen(words, stdout=subprocess.DEVNULL) as command:
        while not has_begun(command) and command.poll() is None:
            pass
        command.send_signal(signal.SIGSTOP)
        try:
            wait_until(office.start().log, "the peer to miss the files")
            office.wait_for("progress")
        finally:
            command.send_signal(signal.SIGCONT)
    assert command.returncode == 0
    join(fleet, office, "laptop").wait_for("complete")


@pytest.mark.parametrize("note_too", [False, True])
def test_a_publication_over_a_damaged_record_takes_the_next_number_and_is_served(fleet, edition, note_too):
    office = fleet.machine()
    office.publish(edition(1), "maps", "--number", "3")
    for ledger in office.state.glob("versions/*/ledger"):
        ledger.write_bytes(bytes(ledger.stat().st_size))
    if note_too:
        shutil.rmtree(office.state / "publications")
    assert office.start().publish(edition(1))["version"] == 4
    join(fleet, office, "laptop").wait_for("complete", version=4)


def verdict_after_a_colleague_publishes(fleet, tmp_path, repeats, others=(), under=()):
    """As the first publisher's own `fleet` gives it."""
    first, files = fleet.machine(), write_random(tmp_path / "first", 50_000)
    for name in ["maps"] * repeats + list(others):
        first.publish(files, name)
    colleague = fleet.machine().start(peers=[first.start()])
    for name in ["maps", *others]:
        colleague.wait_for("complete", name=name)
    colleague.publish(write_random(tmp_path / "second", 60_000, seed=2), "maps", "--allow-shrink")
    first.wait_for("complete", name="maps", version=2)
    asking = ["fleet", *first.places[:-2], "--json", "--expect", "2", "--wait", "--timeout", "90"]
    return json.loads(kestrel(*asking, under=["sh", "-c", '"$@"; :', "-", *under]).stdout.splitlines()[-1])["verdict"]


def test_a_count_ends_on_a_disk_with_slow_syncs(fleet, tmp_path):
    slow = ["strace", "-f", "-o", "/dev/null", "-e", "inject=fsync,fdatasync:delay_enter=1000000"]
    assert verdict_after_a_colleague_publishes(fleet, tmp_path, 1, "xyz", slow) == "go"


def test_a_repeat_with_no_peer_running_lets_a_colleague_follow(fleet, edition):
    office = fleet.machine()
    for _ in range(2):
        office.publish(edition(1))
    camp = join(fleet, office.start(), "camp")
    assert reasons(office, "--expect", "2", "--wait", code=0) == []
    office.stop()
    camp.publish(edition(2))
    office.start(peers=[camp]).wait_for("complete", version=2)
    assert reasons(office, "--expect", "2", "--wait", "--timeout", "60", code=0) == []


@pytest.mark.parametrize("laptop_echoes", [False, True])
def test_but_not_one_who_had_published_before_it(fleet, edition, laptop_echoes):
    office = fleet.source(edition(1))
    camp = join(fleet, office, "camp")
    camp.wait_for("complete")
    for machine in (camp, office):
        machine.stop()
    camp.publish(edition(2))
    office.publish(edition(1))
    if laptop_echoes:
        laptop = join(fleet, office.start(), "laptop")
        wait_until((office.state / "publications/maps.heard").exists)
        for machine in (laptop, office):
            machine.stop()
    assert is_ignored(office, camp.start(), 2)


def test_a_colleague_may_follow_such_a_repeat_at_once(fleet, tmp_path):
    assert verdict_after_a_colleague_publishes(fleet, tmp_path, repeats=2) == "go"


def test_an_unchanged_publication_does_not_yield_to_a_date_in_the_future(fleet, tmp_path):
    office = fleet.source(write_random(tmp_path / "v1", 100_000), "--name", "office")
    camp, laptop = (join(fleet, office, name) for name in ("camp", "laptop"))
    for machine in (camp, laptop):
        machine.wait_for("complete")
    camp.stop()
    words = signing(camp, "publish", write_random(tmp_path / "v2", 100_000, seed=2), "--name", "maps")
    kestrel(*words, env=on_a_worse_machine("SHIM_DATE_AHEAD"))
    assert office.publish(tmp_path / "v1")["version"] == 1
    camp.start(peers=[office])
    office.wait_for("complete", version=2)
    office.wait_for_log("Nothing shows that")
    assert "publication_ignored" in reasons(office, "--expect", "9", code=1)
    office.stop()
    office.start(peers=[camp], env=on_a_worse_machine("SHIM_DATE_AHEAD"))  # that date has come
    office.wait_for_log("Nothing shows that")


def test_an_unchanged_publication_is_not_replaced_by_an_earlier_one_with_a_later_date(fleet, edition):
    office = fleet.source(edition(1))
    camp, laptop = (join(fleet, office, name) for name in ("camp", "laptop"))
    for machine in (camp, laptop):
        machine.wait_for("complete")
    camp.stop()
    kestrel(*signing(camp, "publish", edition(2), "--name", "maps"), env=on_a_worse_machine("SHIM_DATE_AHEAD"))
    assert office.publish(edition(1))["version"] == 1
    office.stop()
    office.start(env=on_a_worse_machine("SHIM_DATE_AHEAD"))  # they meet only after that date
    camp.start(peers=[office])
    office.wait_for("complete", version=2)
    assert office.status()[0]["obstacle"] is not None


def test_a_colleague_with_a_late_clock_who_heard_of_a_repeat_may_follow_with_no_peer_running(fleet, edition):
    office = fleet.source(edition(1))
    camp = join(fleet, office, "camp")
    camp.wait_for("complete")
    kestrel(*signing(office, "publish", edition(1), "--name", "maps"), env=on_a_worse_machine("SHIM_DATE_AHEAD"))
    wait_until((camp.state / "publications/maps.heard").exists)
    camp.stop()
    camp.publish(edition(2))
    camp.start(peers=[office])
    office.wait_for("complete", version=2)
    assert reasons(office, "--expect", "2", "--wait", code=0) == []


def test_a_restarted_peer_still_passes_a_repeat_on(fleet, edition):
    office = fleet.source(edition(1))
    relay = join(fleet, office, "relay")
    relay.wait_for("complete")
    office.publish(edition(1))
    wait_until((relay.state / "publications/maps.heard").exists)
    office.stop()
    relay.stop()
    camp = join(fleet, relay.start(), "camp")
    camp.wait_for("complete")
    wait_until((camp.state / "publications/maps.heard").exists)
    camp.publish(edition(2))
    office.start(peers=[camp]).wait_for("complete", version=2)
    assert reasons(office, "--expect", "3", "--wait", code=0) == []
