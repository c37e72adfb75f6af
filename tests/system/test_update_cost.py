"""`publish` says what an update will cost a laptop, and why if that is more than it need be."""

import gzip
import random
import re
import subprocess

import pytest
from harness import kestrel


def publish(office, path):
    return kestrel("publish", path, "--name", "maps", *office.places[:6], "--key", office.fleet.key).stdout


def stock(count):
    draw = random.Random(1)
    return "".join([f"rice,{count}\n", *(f"lot {lot},{draw.randrange(9999)}\n" for lot in range(50_000))]).encode()


def gzip_command(plain):
    return subprocess.run(["gzip", "--rsyncable"], input=plain, capture_output=True, check=True).stdout


@pytest.mark.parametrize("deflate", [gzip.compress, gzip_command])
def test_an_edit_in_an_archive_is_small_and_another_deflater_is_named(fleet, tmp_path, deflate):
    office, folder = fleet.machine(), tmp_path / "maps"
    folder.mkdir()
    (folder / "stock.gz").write_bytes(deflate(stock(5)))
    assert "patch" not in publish(office, folder)
    (folder / "stock.gz").write_bytes(deflate(stock(500).replace(b"000,", b"000,1")))
    said = publish(office, folder)
    assert re.search(r"\((\d+ B|[\d.]+ kB) to send to a machine that has v1, and 2\d\d kB to an empty one\)", said)
    assert "A patch of" in said
    assert ('as in "stock.gz", comes from another deflater than zlib' in said) == (deflate is gzip_command)
    (folder / "stock.gz").write_bytes(deflate(stock(6)))
    event = office.publish(folder)
    assert event["patch_bytes"] < event["update_bytes"] < event["wire_bytes"] / 10
