"""False alarms of a restored publisher, which are open bugs."""

import shutil

from harness import expect, known_bug, write_random


@known_bug("a publisher that is restored from a backup over 32 versions old prevents a go")
def test_a_restored_publisher_that_has_signed_nothing_since_prevents_no_go(fleet, tmp_path):
    source = fleet.machine()
    for number in range(1, 36):
        source.publish(write_random(tmp_path / f"v{number}", 100, seed=number))
        if number == 1:
            restored = fleet.machine()
            shutil.copytree(source.state, restored.state)
    restored.start(peers=[source.start()]).wait_for("complete", version=35)
    expect(restored.status()[0]["obstacle"] is None, "it calls its first version ignored")


@known_bug("a publisher that is restored from a backup over 12 unchanged publications old prevents a go")
def test_a_backup_from_before_many_unchanged_publications_prevents_no_go(fleet, tmp_path):
    source, restored = fleet.machine(), fleet.machine()
    first = write_random(tmp_path / "v1", 100)
    source.publish(first)
    for repeat in range(15):
        assert source.publish(first)["unchanged"]
        if repeat == 0:
            shutil.copytree(source.state, restored.state)
    source.publish(write_random(tmp_path / "v2", 100, seed=2))
    restored.start(peers=[source.start()]).wait_for("complete", version=2)
    expect(restored.status()[0]["obstacle"] is None, "it calls its first version ignored")
