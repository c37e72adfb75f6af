"""Releases before 0.3.0 left no mark on an installed folder, so with no record it is the same as a user's own."""

import shutil

from harness import expect, known_bug, write_random
from operating import enrol, publish, run_on


def replace_the_key_beside(fleet, tmp_path, laptop):
    office = fleet.machine("office").start()
    publish(office, 1)
    run_on(office, "key", "replace", tmp_path / "new.key")
    shutil.copy(office.fleet.file, laptop.fleet.file)
    assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0


def test_a_users_own_folder_stays_after_a_keys_replacement(fleet, tmp_path):
    laptop = enrol(fleet, "laptop")
    file = write_random(laptop.out / "tools/run", 1000)
    file.chmod(0o444)
    replace_the_key_beside(fleet, tmp_path, laptop)
    assert file.exists()


@known_bug("a thief's folder that a release before 0.3.0 installed stays shown if the state folder was lost")
def test_a_thiefs_folder_is_hidden(fleet, tmp_path):
    laptop, thief = enrol(fleet, "laptop"), enrol(fleet, "thief")
    thief.publish(write_random(tmp_path / "tools/run", 1000).parent, "tools")
    assert laptop.start("--exit-when-complete", peers=[thief.start()]).wait_for_exit() == 0
    thief.kill()
    # Those releases kept the tree at its name, and nothing of it anywhere else in the output folder.
    tree = (laptop.out / "tools").resolve()
    (laptop.out / "tools").unlink()
    tree.rename(laptop.out / "tools")
    for folder in (laptop.out / "_versions", laptop.out / ".kestrel", laptop.state):
        shutil.rmtree(folder)
    replace_the_key_beside(fleet, tmp_path, laptop)
    expect(not (laptop.out / "tools").exists(), "programs still find it")
