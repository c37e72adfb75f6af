"""Each mistake exits with 2, names its cause, and changes nothing."""

import re
import socket

import pytest
from harness import WITHOUT_OVERRIDE, kestrel, snapshot, write_random


@pytest.fixture
def refused(make_fleet, tmp_path):
    """Runs a command line in a folder that has two fleets' keys and a file, and returns its complaint."""
    make_fleet(), make_fleet()
    write_random(tmp_path / "data", 100)
    usual = {
        "run": {"--fleet": "fleet0/keys/fleet.toml", "--state": "state", "--out": "out", "--listen": "127.0.0.1:0"},
        "publish": {"--fleet": "fleet0/keys/fleet.toml", "--state": "state", "--name": "maps"},
        "import": {"--fleet": "fleet0/keys/fleet.toml", "--state": "state", "--out": "out"},
    }

    def run(line, under=()):
        words = line.split()
        words += [f"{name}={value}" for name, value in usual.get(line.split(" ")[0], {}).items() if name not in words]
        before = snapshot(tmp_path)
        done = kestrel(*words, code=2, cwd=tmp_path, under=under)
        assert snapshot(tmp_path) == before
        assert done.stdout == ""
        return done.stderr

    return run


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ("", "which command"),
        ("fetch", "no command fetch"),
        ("pubish data", "no command pubish"),
        ("run --colour", "--colour"),
        ("run --up 20", "20mbit"),
        ("run --up 1mbit --up 2mbit", "one value"),
        ("run --peer relay:99999", "port"),
        ("run --fleet missing.toml", "kestrel init"),
        ("run --fleet data", "UTF-8"),
        ("run --fleet fleet0", "directory"),
        ("run --fleet fleet0/keys/publisher.key", "publisher's key"),
        ("run --config missing.toml", "missing.toml"),
        ("run --out data/out", "not a folder"),
        ("run --state data", "not a folder"),
        ("run --seed-from missing", "--seed-from"),
        ("publish missing", "missing"),
        ("publish data --name ../up", "name"),
        ("publish data --key fleet1/keys/publisher.key", "not the key of this fleet"),
        ("publish data --key fleet0/keys/fleet.toml", "not a publisher.key"),
        ("publish fleet0", "fleet0/keys"),
        ("fleet --wait --fleet missing.toml", "--expect"),
        ("status --state missing", "missing"),
        ("import missing", "missing"),
        ("demo missing", "missing"),
        ("demo --peers 0", "--peers"),
        ("demo --loss 100", "--loss"),
    ],
)
def test_mistake(refused, line, cause):
    assert cause in refused(line)


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("uplink = '1mbit'", "uplink"),
        ("\nup = 20", "line 2"),
        ("[run]\nup = '1mbit'", "sections"),
        ("site = a", "TOML"),
    ],
)
def test_mistake_in_the_configuration(refused, tmp_path, text, cause):
    (tmp_path / "kestrel.toml").write_text(text)
    assert cause in refused("run --config kestrel.toml")


def test_a_port_in_use(refused):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as other:
        other.bind(("127.0.0.1", 0))
        assert "--listen" in refused(f"run --listen 127.0.0.1:{other.getsockname()[1]}")


def test_a_web_port_in_use(refused):
    with socket.create_server(("127.0.0.1", 0)) as other:
        port = other.getsockname()[1]
        assert str(port) in refused(f"run --http {port}")


def test_a_read_only_output_folder(refused, tmp_path):
    (tmp_path / "locked").mkdir(0o555)
    assert "read-only" in refused("run --out locked/out", under=WITHOUT_OVERRIDE)


def test_an_output_folder_on_a_read_only_file_system(refused):
    assert "--out" in refused("run --out /proc/self/out")


@pytest.mark.parametrize("name", ["fleet.toml", "publisher.key"])
@pytest.mark.parametrize("damage", ["emptied", "cut short", "one digit changed"])
def test_a_damaged_key_or_fleet_file(refused, tmp_path, name, damage):
    path = tmp_path / "fleet0/keys" / name
    text = path.read_text()
    keys = list(re.finditer("[0-9a-f]{64}", text))
    assert keys
    for at in (key.start() + 30 for key in keys):
        changed = text[:at] + ("1" if text[at] == "0" else "0") + text[at + 1 :]
        path.write_text({"emptied": "", "cut short": text[:at], "one digit changed": changed}[damage])
        assert name in refused("publish data")
        assert name == "publisher.key" or name in refused("run")
