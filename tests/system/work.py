"""Where users' work is once its tree has been replaced or withdrawn."""

import os
from contextlib import suppress

from harness import kestrel, wait_until
from trees import files_under, homes, kept, replaced

WORK = b"patient 17: insulin at 14:00"


def holders(folder):
    """The files beneath it that have WORK in them."""
    found = []
    for path in files_under(folder):
        with suppress(FileNotFoundError):
            found += [path] * (WORK in path.read_bytes())
    return found


def kept_files(machine):
    """Those that `status` lists, or that lie in a folder that it lists."""
    return sorted(file for path in kept(machine) for file in (files_under(path) if path.is_dir() else [path]))


def wait_for_kept(machine, name):
    """The one such file whose path ends so."""
    [found] = wait_until(lambda: [path for path in kept_files(machine) if path.match(name)], f"status to list {name}")
    return found


def wait_for_kept_work(machine):
    def find():
        return set(holders(machine.out / "_versions")).intersection(kept_files(machine))

    return sorted(wait_until(find, "status to list the work"))


def old_files(machine, name="maps"):
    """All that are left in the homes of replaced trees."""
    return [file for top in replaced(machine, name) for file in files_under(top.parent)]


def wait_until_pruned(machine, homes_left):
    """A home goes only if all its files are proven to be the peer's own, so this shows that none was kept."""
    wait_until(lambda: len(homes(machine)) == homes_left, "the old trees to go")
    assert not kept(machine)


def withdraw(machine, name="maps"):
    kestrel("withdraw", name, "--key", machine.fleet.key, *machine.places[:6])


def wait_for_no_go(machine, path):
    """Until `status` and `verify` name what is left of a withdrawn bundle."""

    def is_named():
        return any(
            os.fspath(path) in (bundle["problem"] or "") for bundle in machine.status() if not bundle["complete"]
        )

    wait_until(is_named, f"status to name {path}")
    assert os.fspath(path) in machine.verify(code=1).stdout


def wait_for_go(machine):
    wait_until(lambda: all(bundle["complete"] for bundle in machine.status()), "status to be complete")
    machine.verify()
