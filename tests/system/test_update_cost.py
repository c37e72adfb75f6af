"""`publish` says what an update will cost a laptop, and why if that is more than it need be."""

import gzip
import os
import random
import re
import subprocess

import pytest
from harness import kestrel, write_random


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


def measured(*arguments):
    """Runs a command, and returns what it printed and how many bytes it read."""
    said = kestrel(*arguments, under=["sh", "-c", '"$@" && cat /proc/$$/io', "sh"]).stdout
    return said, int(re.search(r"rchar: (\d+)", said)[1])


def sign(office, path):
    said, read = measured("publish", path, "--name", "maps", *office.places[:6], "--key", office.fleet.key)
    return re.search(r"Content hash: (\w+)", said)[1], read


@pytest.mark.parametrize("change", ["added", "forged date", "swapped"])
def test_publish_reads_only_what_was_touched_and_signs_what_a_first_one_would(fleet, tmp_path, change):
    office, folder = fleet.machine(), tmp_path / "maps"
    files = [write_random(folder / f"{number:02}", 2_000_000, seed=number) for number in range(32)]
    sign(office, folder)
    sign(office, folder)  # by when no file is too fresh to be marked
    before = files[20].stat()
    if change == "added":
        write_random(folder / "20a", 50_000)
    elif change == "forged date":
        with files[20].open("r+b") as file:
            file.write(b"correction")
        os.utime(files[20], ns=(before.st_atime_ns, before.st_mtime_ns))
    else:
        files[20].rename(folder / "spare"), files[21].rename(files[20]), (folder / "spare").rename(files[21])
    content, read = sign(office, folder)
    first_content, first_read = sign(fleet.machine(), folder)
    assert content == first_content
    assert read < first_read / (1.5 if change == "swapped" else 3)  # the search for a patch reads on


def test_holes_are_not_read_and_are_signed_as_zeros(fleet, tmp_path):
    def image(folder, size):
        folder.mkdir()
        with (folder / "disk.img").open("wb") as file:
            for offset in (0, size // 2 + 1):
                file.seek(offset), file.write(random.Random(offset).randbytes(300_000))
            file.truncate(size)
        return folder

    sparse, dense = image(tmp_path / "sparse", 40_000_000), tmp_path / "dense"
    subprocess.run(["cp", "-r", "--sparse=never", "--reflink=never", sparse, dense], check=True)
    assert sign(fleet.machine(), sparse)[0] == sign(fleet.machine(), dense)[0]

    office, laptop, size = fleet.machine(), fleet.machine(), 2_000_000_000
    assert sign(office, image(tmp_path / "large", size))[1] < size / 10
    office.start()
    laptop.start(peers=[office]).wait_for("complete")
    laptop.stop()
    assert measured("verify", *laptop.places)[1] < size / 10
    with (laptop.out / "maps/disk.img").open("r+b") as file:
        file.seek(size // 4), file.write(b"x")
    laptop.verify(code=1)


@pytest.mark.parametrize("pack", [bytes, gzip.compress])
def test_a_key_just_after_a_hole_is_found(fleet, tmp_path, pack):
    office, image = fleet.machine(), tmp_path / "disk.img"
    with image.open("wb") as file:
        file.seek(50 << 20), file.write(pack(office.fleet.key.read_bytes()))
        file.truncate(100 << 20)
    refusal = kestrel("publish", image, "--name", "maps", *office.places[:6], "--key", office.fleet.key, code=2)
    assert "would give the secret" in refusal.stderr
