"""Readable copies of an old export's parts, which other programs have left in its folder. Most are open bugs."""

import gzip
import os
import shutil
import subprocess

import pytest
from harness import KESTREL, expect, known_bug
from test_old_sticks import OLD, export_and_be_killed, home  # noqa: F401

# ruff: noqa: F811


def run(*command):
    return subprocess.run(command, capture_output=True, text=True, check=False)


def test_a_stray_copy_that_export_may_not_read_is_named(home):
    _, export = home
    stray = shutil.copy(OLD / "data0000", OLD / ".data0000.Xy12Ab")
    os.chown(stray, 12345, 12345)
    stray.chmod(0o600)  # as a killed rsync of another user leaves it
    done = run("setpriv", "--bounding-set=-dac_override,-dac_read_search", KESTREL, *export)
    assert (OLD.parent / "orders-v1.kestrel/head").exists()
    assert stray.name in done.stderr, "it exits with 0 beside readable bytes"


def test_a_note_that_only_begins_like_a_part_fails_no_export(home):
    _, export = home
    (OLD / "delivered-to.db").write_bytes((OLD / "data0000").read_bytes()[:16] + b"handed to camp 3")
    assert run(KESTREL, *export).returncode == 0, "it exits with 1, and suggests deleting the note"


@known_bug("a stray readable copy that begins otherwise is not named")
@pytest.mark.parametrize("name", ["data0000.gz", "data0000.ab", "data0000.old/data0000"])
def test_a_stray_copy_that_begins_otherwise_is_named(home, name):
    _, export = home
    plain = (OLD / "data0000").read_bytes()
    (OLD / name).parent.mkdir(exist_ok=True)
    (OLD / name).write_bytes({"gz": gzip.compress(plain), "ab": plain[4096:]}.get(name[-2:], plain))
    expect(run(KESTREL, *export).returncode == 1, "it exits with 0 beside readable bytes")


@known_bug("what a killed first rsync leaves is named by no export")
@pytest.mark.parametrize("bundle", ["orders", "finished"])
def test_what_a_killed_first_rsync_leaves_is_named(home, bundle):
    _, export = home
    (OLD / "data0000").rename(OLD / ".data0000.Xy12Ab")  # rsync goes by name, so head and index have not come
    for name in ("head", "index"):
        (OLD / name).unlink()
    expect(run(KESTREL, *export[:-1], bundle).returncode == 1, "it exits with 0 beside readable bytes")


@known_bug("a stray readable copy is named by no export if the one that seals its folder is cut short")
def test_a_stray_copy_is_named_after_a_sealing_that_was_cut_short(home):
    _, export = home
    shutil.copy(OLD / "data0000", OLD / "data0000 (copy)")
    export_and_be_killed(export, "unlink,unlinkat", f"{OLD}.new/data0000")
    expect(run(KESTREL, *export[:-1], "finished").returncode == 1, "it exits with 0 beside readable bytes")


@known_bug("a note that is named data0 and three digits is deleted")
@pytest.mark.parametrize("name", ["data0107", "data0001"])
def test_a_note_that_is_named_like_a_part_that_the_export_has_not_is_kept(home, name):
    _, export = home
    (OLD / name).write_text("handed to camp 3")
    run(KESTREL, *export)
    expect((OLD / name).exists(), "the note is deleted")


@known_bug("a stray readable copy that differs in its first 64 KiB is not named")
def test_a_stray_copy_with_a_wrong_byte_is_named(home):
    _, export = home
    copy = bytearray((OLD / "data0000").read_bytes())
    copy[5000] ^= 1
    (OLD / "data0000 (copy)").write_bytes(copy)
    expect(run(KESTREL, *export).returncode == 1, "it exits with 0 beside readable bytes")
