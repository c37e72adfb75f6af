"""kestrel init, and the files that it writes."""

import stat
import tomllib

from harness import events_in, kestrel, snapshot


def test_writes_private_files_with_the_contacts(tmp_path):
    keys = tmp_path / "new/keys"
    done = kestrel("init", f"{keys}/", "--peer", "Relay.Example", "--peer", "[::1]:9", "--json")
    settings = tomllib.loads((keys / "fleet.toml").read_text())
    assert settings["peers"] == ["relay.example:7400", "[::1]:9"]
    assert events_in(done.stdout)[0]["fingerprint"] == settings["fingerprint"]
    assert {file.name: stat.S_IMODE(file.stat().st_mode) for file in keys.iterdir()} == {
        "fleet.toml": 0o600,
        "publisher.key": 0o600,
        "recovery.key": 0o600,
    }


def test_prints_no_secret(tmp_path):
    done = kestrel("init", tmp_path)
    assert tomllib.loads((tmp_path / "fleet.toml").read_text())["secret"] not in done.stdout + done.stderr
    assert tomllib.loads((tmp_path / "publisher.key").read_text())["private-key"] not in done.stdout + done.stderr
    assert tomllib.loads((tmp_path / "recovery.key").read_text())["recovery-key"] not in done.stdout + done.stderr


def test_never_overwrites_and_adds_nothing(tmp_path):
    (tmp_path / "fleet.toml").write_text("mine")
    before = snapshot(tmp_path)
    assert "already exists" in kestrel("init", tmp_path, code=2).stderr
    assert snapshot(tmp_path) == before


def test_a_bad_contact_changes_nothing(tmp_path):
    assert "10.1.2" in kestrel("init", tmp_path / "keys", "--peer", "10.1.2", code=2).stderr
    assert snapshot(tmp_path) == {}
