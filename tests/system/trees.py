"""What a machine has of a bundle besides the tree that OUT/NAME names."""

import os
from pathlib import Path


def homes(machine, name="maps"):
    """The permanent folders of the bundle's trees, oldest first."""
    return sorted((machine.out / "_versions" / name).glob("*-*"), key=lambda home: home.name.partition("-")[2])


def replaced(machine, name="maps"):
    """The tops of the trees that OUT/NAME does not name, oldest first. Their signed files may have gone."""
    shown = (machine.out / name).resolve()
    return [home / name for home in homes(machine, name) if home / name != shown]


def kept(machine):
    """The paths that `status` lists as somebody's work."""
    return [Path(path) for bundle in machine.status() for path in bundle.get("kept", [])]


def files_under(folder):
    """Follows no link."""
    paths = (Path(parent, name) for parent, _, names in os.walk(folder) for name in names)
    return sorted(path for path in paths if not path.is_symlink())
