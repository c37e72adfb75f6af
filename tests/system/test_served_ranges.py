"""Readers of --serve-files whose ranges name no version get no mix of two, and are not refused without need."""

from harness import expect, known_bug
from test_served_files import SERVE, camp, get  # noqa: F401
from test_served_versions import resume, update

# ruff: noqa: F811


def read(laptop, span, **headers):
    return get(laptop, "/maps/latest", Range=f"bytes={span}", **headers)


@known_bug("a closed range from the middle is served from any version")
def test_closed_ranges_are_of_one_version(camp):
    folder, source, laptop = camp()
    old = (folder / "latest").read_bytes()
    assert read(laptop, "0-999") == (206, old[:1000])
    update(folder, source, laptop)
    status, second = read(laptop, "1000-1999")
    expect(status != 206 or second == old[1000:2000], "it is a mix")


@known_bug("a restart forgets that a reader has an old copy")
def test_an_old_copy_is_not_resumed_after_a_restart_and_another_download(camp, tmp_path):
    folder, source, laptop = camp()
    assert resume(laptop, tmp_path / "old") == 0
    new = update(folder, source, laptop, size=700_000)
    laptop.stop()
    laptop.start(*SERVE).wait_for("complete", version=2)
    assert resume(laptop, tmp_path / "other") == 0
    expect(resume(laptop, tmp_path / "old") != 0 or (tmp_path / "old").read_bytes() == new, "it is a mix")


def test_nor_by_a_tool_that_looks_like_a_player(camp):
    folder, source, laptop = camp()
    _, old = read(laptop, "0-", Accept_Language="en")
    new = update(folder, source, laptop, size=700_000)
    assert read(laptop, "0-", Accept_Language="en") == (206, new)
    assert read(laptop, f"{len(old)}-", Accept_Language="en")[0] == 412
