"""A version that a machine has only heard of."""

import subprocess
from contextlib import contextmanager

from harness import expect, kestrel, known_bug, wait_until, write_random
from operating import enrol, event_of, publish, run_on, versions_on
from users import PEER, site  # noqa: F401 (a fixture)


def test_a_version_that_status_has_shown_outlasts_a_kill(fleet, barrier, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "v1", 1000)), fleet.machine()
    peer.start(peers=[source], env=barrier.env()).wait_for("complete")
    wait_until(lambda: peer.status()[0]["complete"])
    with barrier.before("mkdir", peer.state / "versions/*") as recording:
        source.publish(write_random(tmp_path / "v2", 1000, seed=2))
        recording.wait()
        wait_until(lambda: peer.status()[0]["version"] == 2, "status to show the new version")
        peer.kill()
    assert [(status["version"], status["complete"]) for status in peer.status()] == [(2, False)]
    peer.verify(code=1)
    assert peer.start("--exit-when-complete", peers=[source]).wait_for_exit() == 0
    peer.verify()


def test_the_link_is_made_again_while_a_laptop_is_alone_with_only_the_head_of_an_update(fleet, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "v1", 1000)), fleet.machine()
    peer.start(peers=[source]).wait_for("complete")
    places = ["--config", "/dev/null", "--state", peer.state]
    kestrel("pause", *places)
    source.publish(write_random(tmp_path / "v2", 1000, seed=2))
    wait_until(lambda: peer.status()[0]["version"] == 2, "status to show the new version")
    source.stop()
    kestrel("resume", *places)
    (peer.out / "maps").unlink()
    wait_until((peer.out / "maps").exists, "the link")


@contextmanager
def taking_no_records(machine):
    records = [machine.state / "stuck", machine.state / "versions"]
    try:
        for path in records:
            subprocess.run(["mount", "--bind", "-o", "ro", path, path], check=True)
        yield
    finally:
        subprocess.run(["umount", "--lazy", *records], check=True)


def kill_with_an_unrecorded_update(fleet):
    office, laptop = fleet.machine("office"), fleet.machine("laptop")
    publish(office, 1)
    laptop.start(peers=[office.start()]).wait_for("complete")
    wait_until(lambda: laptop.status()[0]["complete"])
    with taking_no_records(laptop):
        publish(office, 2)
        wait_until(lambda: versions_on(laptop) == {"maps": 2}, "status to show the new version")
        laptop.kill()
    return office, laptop


def version_shown_without(fleet, folders):
    office, laptop = kill_with_an_unrecorded_update(fleet)
    emptied = f'for folder in {folders}; do mount -t tmpfs none $folder; done; exec "$@"'
    shown = event_of(laptop, "status", under=["unshare", "--mount", "sh", "-ec", emptied, "sh"])["version"]
    laptop.start(peers=[office]).wait_for("complete", version=2)
    laptop.status()  # which removes the note
    return shown


def test_a_version_that_status_has_shown_outlasts_a_restart_on_a_disk_that_takes_nothing(fleet):
    assert version_shown_without(fleet, "/dev/shm") == 2


@known_bug("a version that no disk took is forgotten, if the machine restarts and its disk then works again")
def test_also_if_that_is_the_systems_disk(fleet):
    expect(version_shown_without(fleet, "/dev/shm /var/tmp") == 2, "the old version passes again")


def test_nothing_passes_while_the_disk_still_takes_no_writes(fleet):
    laptop = fleet.machine()
    publish(office := fleet.machine(), 1)
    assert laptop.start("--exit-when-complete", peers=[office.start()]).wait_for_exit() == 0
    with taking_no_records(laptop):
        assert not any(status["complete"] for status in laptop.status())
        assert "takes no writes" in laptop.verify(code=1).stdout
    laptop.verify()


def test_what_root_has_been_shown_holds_for_the_peers_user_too(site):  # noqa: F811
    site.start().publish()
    wait_until(lambda: site.peer.status()[0]["complete"])
    with taking_no_records(site.peer):
        site.publish(wait=False)
        wait_until(lambda: versions_on(site.peer) == {"maps": 2}, "status to show the new version")
        site.peer.kill()
    verify = [site.program, "verify", *site.peer.places]
    said = subprocess.run(verify, user=PEER, group=PEER, capture_output=True, text=True, check=False).stdout
    site.start().peer.wait_for("complete", version=2)
    site.peer.verify()  # which removes the note
    assert "version 2 is incomplete" in said


def test_it_outlasts_a_kill_there(fleet):
    office, laptop = kill_with_an_unrecorded_update(fleet)
    assert versions_on(laptop) == {"maps": 2}
    laptop.verify(code=1)
    assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
    laptop.verify()


def test_but_not_the_replacement_of_its_key(fleet, tmp_path):
    office, laptop, thief = (enrol(fleet, name) for name in ("office", "laptop", "thief"))
    publish(office, 1)
    laptop.start(peers=[office.start()]).wait_for("complete")
    office.stop()
    with taking_no_records(laptop):
        publish(thief, 2, name="tools")
        thief.start(peers=[laptop])
        wait_until(lambda: "tools" in versions_on(laptop), "status to show the thief's bundle")
        thief.kill()
        laptop.kill()
    run_on(office.start(), "key", "replace", tmp_path / "new.key", "--recovery", fleet.key.with_name("recovery.key"))
    laptop.start(peers=[office]).wait_for("trust", replaced=1)
    laptop.stop()
    assert versions_on(laptop) == {"maps": 1}
