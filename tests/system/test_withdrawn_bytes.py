"""A withdrawal reaches what a publisher keeps in its state folder."""

import shutil
import subprocess

from harness import kestrel, wait_until

MARK = "a patient's name"


def publish_text(machine, text, *options):
    (tree := machine.folder / "source").mkdir(exist_ok=True)
    (tree / "list").write_text(text)
    machine.publish(tree, "maps", "--allow-shrink", *options)


def withdraw(machine):
    kestrel("withdraw", "maps", "--key", machine.fleet.key, *machine.places[:6])


def has_withdrawn_bytes(machine):
    return subprocess.run(["grep", "-rqs", MARK, machine.state], check=False).returncode == 0


def test_a_snapshot_goes_though_the_next_version_is_left_out(fleet):
    office, branch = fleet.machine().start(), fleet.machine()
    publish_text(branch, MARK)
    branch.start("--only", "other", peers=[office])
    office.wait_for("complete")
    branch.stop()
    withdraw(office)
    publish_text(office, "clean")
    office.wait_for("complete", version=3)
    assert has_withdrawn_bytes(branch)
    branch.start("--only", "other", peers=[office])
    wait_until(lambda: not has_withdrawn_bytes(branch))


def test_so_do_the_files_of_a_rollback_that_was_cut_short(fleet):
    office = fleet.machine().start()
    publish_text(office, MARK)
    office.wait_for("complete")
    shutil.copytree(office.folder / "source", office.state / "publisher/maps.past/2/files/maps")
    withdraw(office)
    wait_until(lambda: not has_withdrawn_bytes(office))
