"""For --on-complete commands that a test holds until it lets them go."""

import pytest


@pytest.fixture
def gate(tmp_path):
    """A file for commands to wait for. It lets them go when the test ends."""
    yield tmp_path / "gate"
    (tmp_path / "gate").touch()


def until(path):
    return f"until [ -e {path} ]; do sleep 0.05; done"
