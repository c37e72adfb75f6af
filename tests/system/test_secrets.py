"""`publish` signs no copy of the key or of the fleet's secret, in the forms that editors and backups write."""

import base64
import bz2
import ctypes
import gzip
import io
import json
import lzma
import random
import struct
import subprocess
import tarfile
import tempfile
import textwrap
import zipfile
import zlib
from pathlib import Path

import pytest
from harness import kestrel

FILLER = random.Random(1).randbytes(300_000)
NOISE = random.Random(2).randbytes(9_000_000)
BLANK_LINE = base64.b64encode(gzip.compress(bytes(100), mtime=0)).rstrip(b"=") + b"\n"


def tarred(data):
    with tarfile.open(fileobj=(made := io.BytesIO()), mode="w") as archive:
        for name, content in [("logo", FILLER), ("copy", data)]:
            member = tarfile.TarInfo(name)
            member.size = len(content)
            archive.addfile(member, io.BytesIO(content))
    return made.getvalue()


def zipped(data, method=zipfile.ZIP_DEFLATED):
    with zipfile.ZipFile(made := io.BytesIO(), "w", method) as archive:
        archive.writestr("logo", FILLER)
        archive.writestr("Schlüssel", data)
    return made.getvalue()


def zstd_packed(data):
    library, packed = ctypes.CDLL("libzstd.so.1"), ctypes.create_string_buffer(len(data) + 1000)
    size = library.ZSTD_compress(packed, ctypes.c_size_t(len(packed)), data, ctypes.c_size_t(len(data)), 3)
    return packed.raw[:size]


def with_long_window(data):
    """A zstd frame of stored blocks that asks for a window of 1 GiB, as `zstd --long=30` does in a pipe."""
    blocks = [data[at : at + 100_000] for at in range(0, len(data), 100_000)]
    return (
        b"\x28\xb5\x2f\xfd\x00\xa0" + b"".join((len(it) << 3).to_bytes(3, "little") + it for it in blocks) + b"\1\0\0"
    )


def seven_zipped(data, before=FILLER):
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "copy").write_bytes(before + data * 5)
        subprocess.run(["cmake", "-E", "tar", "cf", "made", "--format=7zip", "copy"], cwd=folder, check=True)
        return Path(folder, "made").read_bytes()


def in_qcow2(data):
    """As `qemu-img convert -c` lays it out. The data lies across two clusters."""
    size, disk = 65536, (bytes(65536 - 40) + data).ljust(2 * 65536, b"\0")
    header = struct.pack(">4sIQIIQIIQ", b"QFI\xfb", 2, 0, 0, 16, len(disk), 0, 1, size)
    table, clusters = b"", b""
    for at in range(0, len(disk), size):
        table += struct.pack(">Q", 1 << 62 | 127 << 54 | 3 * size + len(clusters))
        clusters += zlib.compress(disk[at : at + size], wbits=-12)
    return b"".join(it.ljust(size, b"\0") for it in (header, struct.pack(">Q", 2 * size), table)) + clusters


def in_second_snapshot(data):
    """The present disk and the first snapshot are blank."""
    image = bytearray(in_qcow2(data))
    image += bytes(-len(image) % 65536)
    blank = len(image)
    struct.pack_into(">Q", image, 40, blank)
    struct.pack_into(">IQ", image, 60, 2, blank + 65536)
    entries = [struct.pack(">QIHH20xI16x", at, 1, 1, 4, 16) + b"1name\0\0\0" for at in (blank, 65536)]
    return bytes(image) + bytes(65536) + b"".join(entries)


def in_image(data, at=1):
    return bytes(4096) + FILLER * at + data + bytes(100) + FILLER


def in_streams(pack):
    return lambda data: b"".join(pack(data[at : at + 100_000]) for at in range(0, len(data), 100_000))


def crc(data):
    return zlib.crc32(data).to_bytes(4, "little")


def recoded(encoding):
    return lambda data: data.decode().encode(encoding)


PACKERS = {"gz": gzip.compress, "bz2": bz2.compress, "xz": lzma.compress, "zst": zstd_packed, "zip": zipped}
FORMS = {
    "utf-16": [recoded("utf-16")],
    "utf-16-be": [recoded("utf-16-be")],
    "utf-32": [recoded("utf-32")],
    "wrapped": [lambda data: b"\r\n".join(data[at : at + 40] for at in range(0, len(data), 40))],
    **{f"base64+{n}": [lambda data, n=n: b"x" * n + data, base64.encodebytes] for n in range(3)},
    "mailed utf-16": [recoded("utf-16"), base64.encodebytes],
    "base64 in utf-16": [base64.encodebytes, recoded("utf-16")],
    "indented base64": [base64.encodebytes, lambda data: textwrap.indent(data.decode(), "    ").encode()],
    "base64 in JSON": [base64.encodebytes, lambda data: json.dumps(data.decode()).encode()],
    "7z in a tar": [seven_zipped, tarred],
    "7z.gz": [seven_zipped, gzip.compress],
    "zip in a zst with a long window": [zipped, with_long_window],
    "tar": [tarred],
    "gz": [gzip.compress],
    "compressed disk image": [lambda data: bytes(4096) + data, gzip.compress],
    "tar.gz": [tarred, gzip.compress],
    "tar.bz2": [tarred, bz2.compress],
    "tar.xz": [tarred, lzma.compress],
    "zip": [zipped],
    "utf-16 in a zip in a tar.gz in a zip": [recoded("utf-16"), zipped, tarred, gzip.compress, zipped],
    **{f"{name} in a disk image": [lambda data: data * 5, pack, in_image] for name, pack in PACKERS.items()},
    "gz at the end of other data": [lambda data: data * 5, gzip.compress, lambda data: FILLER + data],
    "large tar.gz in a disk image": [lambda data: FILLER * 40 + data * 5, tarred, gzip.compress, in_image],
    "zip far into a compressed disk image": [zipped, lambda data: in_image(data, at=27), gzip.compress],
    "large gz in a compressed disk image": [
        lambda data: FILLER * 40 + data * 50,
        gzip.compress,
        in_image,
        gzip.compress,
    ],
    "gz behind a large one in a disk image in a tar": [
        lambda data: gzip.compress(FILLER * 40) + FILLER + gzip.compress(data * 5),
        in_image,
        tarred,
    ],
    "large zip in a compressed disk image": [lambda data: FILLER * 70 + data * 50, zipped, in_image, gzip.compress],
    "large 7z in a compressed disk image": [lambda data: seven_zipped(data * 10, NOISE), in_image, gzip.compress],
    "gz between zips in a compressed disk image": [
        lambda data: zipped(NOISE) + gzip.compress(data * 5) + zipped(FILLER),
        in_image,
        gzip.compress,
    ],
    "PDF": [
        lambda data: b"%PDF-1.4\n1 0 obj <</Filter/FlateDecode>> stream\n" + zlib.compress(data * 5) + b"endstream"
    ],
    "git object in a tar.gz": [lambda data: zlib.compress(b"blob 99\0" + data * 5, 1), tarred, gzip.compress],
    "zip in a zlib stream": [lambda data: data * 5, zipped, lambda data: bytes(999) + data, zlib.compress, in_image],
    "qcow2": [lambda data: data * 5, in_qcow2],
    "snapshot in a qcow2": [lambda data: data * 5, in_second_snapshot],
    "gz behind a flat colour": [lambda data: data * 5, gzip.compress, lambda data: b"\x78\x5e\x52" * 9999 + data],
    "base64 of a gz behind others": [
        lambda data: data * 5,
        gzip.compress,
        base64.b64encode,
        lambda data: b"".join(BLANK_LINE + b"x" * n for n in (0, 1, 0, 4, 1, 1)) + data,
    ],
    "qcow2 in a tar.xz": [lambda data: data * 5, in_qcow2, tarred, lzma.compress],
    "gz behind a tar": [lambda data: data * 5, gzip.compress, lambda data: tarred(b"") + data],
    "zst behind a gz": [lambda data: data * 5, zstd_packed, lambda data: gzip.compress(FILLER) + data],
    "gz before a zip": [lambda data: data * 5, gzip.compress, lambda data: b"!<arch>\n" + data + zipped(b"")],
    "xz before other data": [lambda data: FILLER + data * 5, lzma.compress, tarred, lambda data: data + FILLER],
    "base64 of a tar.gz in JSON": [
        tarred,
        gzip.compress,
        base64.encodebytes,
        lambda data: json.dumps(data.decode()).encode(),
    ],
    "base64 of utf-32": [recoded("utf-32"), base64.encodebytes],
    "base64 in a comment": [base64.encodebytes, lambda data: textwrap.indent(data.decode(), "# ").encode()],
    **{f"zip method {n}": [lambda data, n=n: zipped(data * 5, n)] for n in (zipfile.ZIP_BZIP2, zipfile.ZIP_LZMA)},
    "gz in a stored zip": [lambda data: data * 5, gzip.compress, lambda data: zipped(data, zipfile.ZIP_STORED)],
    "gz in a disk image in a tar": [lambda data: data * 5, gzip.compress, in_image, tarred],
}


def publish(fleet, data, steps):
    """Gives what `publish` printed on standard error."""
    for step in steps:
        data = step(data)
    (folder := fleet.folder / "in").mkdir(exist_ok=True)
    (folder / "backup").write_bytes(data)
    places = ["--config", "/dev/null", "--fleet", fleet.file, "--key", fleet.key, "--state", fleet.folder / "state"]
    return kestrel("publish", folder, "--name", "maps", *places, "--dry-run", under=["sh", "-c", '"$@"; :', "-"]).stderr


@pytest.mark.parametrize("form", FORMS)
def test_a_copy_is_refused_but_not_that_of_another_fleet(make_fleet, form):
    fleet, other = make_fleet(), make_fleet()
    for ours, theirs in [(fleet.key, other.key), (fleet.file, other.file)]:
        assert 'backup" to the whole fleet' in publish(fleet, ours.read_bytes(), FORMS[form])
        assert publish(fleet, theirs.read_bytes(), FORMS[form]) == ""


ARCHIVES = {
    **PACKERS,
    "stored zip": lambda data: zipped(data, zipfile.ZIP_STORED),
    "first volume of a split zip": lambda data: b"PK\7\x08" + zipped(data),
    "several gzip streams": in_streams(gzip.compress),
    "several bzip2 streams": in_streams(bz2.compress),
    "pzstd": in_streams(lambda data: struct.pack("<III", 0x184D2A50, 4, 0) + zstd_packed(data)),
    "7z": seven_zipped,
    "qcow2": in_qcow2,
}
HOLDERS = [[], [tarred], [tarred, gzip.compress], [zipped], [lambda data: zipped(data, zipfile.ZIP_STORED)]]


@pytest.mark.parametrize("archive", ARCHIVES)
def test_an_archive_is_signed_whole_but_refused_in_volumes(fleet, archive):
    content = tarred(gzip.compress(NOISE[:400_000]))[-130_000 if archive == "qcow2" else 0 :]
    whole = ARCHIVES[archive](content)
    for around in HOLDERS:
        assert publish(fleet, whole, around) == ""
        assert "in volumes" in publish(fleet, whole[: len(whole) * 3 // 5], around)


def test_a_zip_that_is_cut_between_two_members_is_refused(fleet):
    whole = zipped(fleet.key.read_bytes())
    assert "in volumes" in publish(fleet, whole[: whole.rindex(b"PK\3\4")], [])


def test_a_copy_is_found_in_an_archive_that_lies_across_the_streams_of_another(fleet):
    steps = [lambda data: NOISE[:400_000] + data * 50, gzip.compress, tarred, in_streams(zstd_packed)]
    assert "to the whole fleet" in publish(fleet, fleet.key.read_bytes(), steps)


@pytest.mark.parametrize("packer", PACKERS)
def test_a_damaged_archive_is_refused(fleet, packer):
    assert "damaged" in publish(fleet, tarred(b""), [PACKERS[packer], lambda data: data[:60] + NOISE[:400_000]])


def test_a_zip_with_a_password_is_refused(fleet):
    archive = bytearray(zipped(b""))
    archive[6] |= 1
    assert "encrypted" in publish(fleet, archive, [])


def test_a_rar_is_refused(fleet):
    old, new = b"\x73\x01\x01\x0d\0" + bytes(6), b"\3\1\0\1"  # the first blocks of volumes
    for header in (b"\0" + crc(old)[:2] + old, b"\1\0" + crc(new) + new):
        for around in HOLDERS:
            assert "RAR" in publish(fleet, b"Rar!\x1a\7" + header + FILLER, around)


@pytest.mark.parametrize("around", [[], [in_image]])
def test_an_xz_with_an_unknown_filter_is_refused(fleet, around):
    archive = bytearray(lzma.compress(FILLER, filters=[{"id": lzma.FILTER_ARM}, {"id": lzma.FILTER_LZMA2}]))
    archive[14] = 0x3F
    archive[20:24] = crc(archive[12:20])
    assert "a method that this program lacks" in publish(fleet, archive, around)


@pytest.mark.parametrize("around", [[], [in_image]])
def test_a_7z_whose_member_comes_out_wrong_is_refused(fleet, around):
    """As with a filter that libarchive skips."""
    archive = bytearray(seven_zipped(b""))
    archive[200_000] ^= 1
    assert "7z archive that is damaged" in publish(fleet, archive, around)


def test_a_copy_is_found_behind_a_large_blank_image(fleet):
    blank = zstd_packed(bytes(64 << 20)) * 20
    assert "to the whole fleet" in publish(fleet, fleet.key.read_bytes() * 5, [zstd_packed, lambda data: blank + data])


def test_a_search_that_gives_up_does_not_count_as_clean(fleet):
    def as_deflate64(data):
        return data.replace(b"\x08\x00\x00\x00\x21\x00", b"\x09\x00\x00\x00\x21\x00")

    with zipfile.ZipFile(made := io.BytesIO(), "w") as archive:
        archive.writestr(zipfile.ZipInfo("copy"), fleet.key.read_bytes(), zipfile.ZIP_DEFLATED)
    for around in ([], [in_image], [in_image, gzip.compress]):
        assert "cannot be searched" in publish(fleet, made.getvalue(), [as_deflate64, *around])
    assert "cannot be searched" in publish(fleet, fleet.key.read_bytes(), [zipped] * 20)


@pytest.mark.parametrize(
    "signature",
    [
        *(b"PK\3\4", b"PK\3\4\x15\0\0\0\x09\0" + bytes(40), b"PK\7\x08", b"7z\xbc\xaf\x27\x1c", b"Rar!\x1a\7\0"),
        *(b"\x1f\x8b\x08", b"BZh9", b"\xfd7zXZ\0", b"\x28\xb5\x2f\xfd", b"\x04\x22\x4d\x18", b"QFI\xfb"),
        *(b"x^2 + y^2", b"H4sIAAAAAAAAA8tIzcnJBwCG... "),
    ],
    ids=bytes.hex,
)
def test_a_signature_alone_does_not_stop_a_publication(fleet, signature):
    for around in ([], [tarred], [in_image, gzip.compress]):
        assert publish(fleet, signature + FILLER, around) == ""


def test_an_empty_lz4_in_a_tar_is_signed(fleet):
    assert publish(fleet, bytes.fromhex("04224d186440a700000000055dcc02"), [tarred]) == ""


@pytest.mark.parametrize("pixel", ["7801", "785e52", "7801dbff"])
def test_a_raster_whose_pixels_look_like_zlib_streams_is_signed(fleet, pixel):
    assert publish(fleet, bytes.fromhex(pixel) * 256 * 256, [zlib.compress, lambda tile: tile * 100]) == ""


def test_lines_of_base64_are_not_decoded_again_from_each_line(fleet):
    """That would pass the limit on what a file unpacks to."""
    assert publish(fleet, BLANK_LINE * 20_000, [gzip.compress]) == ""


UNFOUND = {
    "in the second fragment of an archive in a disk image": [
        lambda data: FILLER + data * 50,
        gzip.compress,
        lambda data: data[:8192] + bytes(8192) + data[8192:],
        in_image,
    ],
    "in a later volume without its first": [lambda data: FILLER + data * 50, gzip.compress, lambda data: data[8192:]],
    "encrypted": [lambda data: bytes(byte ^ pad for byte, pad in zip(data, FILLER, strict=False))],
    "packed in an unknown way": [lambda data: lzma.compress(data * 5, lzma.FORMAT_ALONE)],
}


@pytest.mark.parametrize("form", UNFOUND)
def test_a_copy_that_looks_like_noise_is_signed(fleet, form):
    """A stated limit."""
    assert publish(fleet, fleet.key.read_bytes(), UNFOUND[form]) == ""
