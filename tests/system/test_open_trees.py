"""Open bugs of installed trees, where a record is missing. See the README's known issues.

Earlier releases kept neither `slices` nor `access`, so a state folder without them stands for one of theirs."""

from harness import expect, known_bug, write_random
from test_access import GUESTS, PEER, site  # noqa: F401
from test_proof import with_same_short_check

# ruff: noqa: F811


@known_bug("against an earlier release's version, publish leaves one changed small file in 65,536 off its list")
def test_every_change_to_an_earlier_releases_version_is_listed(fleet, tmp_path):
    first, second = (write_random(tmp_path / "files" / name, 30, seed=name) for name in "ab")
    office = fleet.machine()
    office.publish(tmp_path / "files")
    [record] = office.state.glob("versions/*/slices")
    record.unlink()
    first.write_bytes(with_same_short_check(first.read_bytes()))
    second.write_bytes(b"b" * 30)
    changed = office.publish(tmp_path / "files")["changed"]
    assert "b" in changed
    expect("a" in changed, "it is not listed")


@known_bug("a private bundle that an earlier release installed stays closed when it becomes public")
def test_an_earlier_releases_private_bundle_opens_with_a_public_version(site):
    site.start().publish(private=True)
    site.restart_without_access_records().publish()
    expect(site.can_read("about"), "it is still closed")
