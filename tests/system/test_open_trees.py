"""Open bugs of installed trees, where a record is missing. See the README's known issues.

Earlier releases kept no `access`, so a state folder without it stands for one of theirs."""

from harness import expect, known_bug, wait_until, write_random
from test_access import GUESTS, PEER, site  # noqa: F401

# ruff: noqa: F811


@known_bug("a bundle that was private twice in a row under an earlier release stays closed when it becomes public")
def test_an_earlier_releases_private_bundle_opens_with_a_public_version(site):
    site.start().publish(private=True)
    site.publish(private=True)
    site.restart_without_access_records().publish()
    expect(site.can_read("about"), "it is still closed")


@known_bug("a download that an earlier release had only just begun goes to _aside")
def test_a_download_with_no_mark_and_no_commit_is_not_taken_for_work(fleet, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "v1/records", 100_000).parent), fleet.machine()
    [version] = (source.state / "versions").iterdir()
    staged = peer.out / f".kestrel/maps@{version.name[:16]}"
    staged.mkdir(parents=True)
    (staged / "records").write_bytes(bytes(100_000))
    peer.start(peers=[source]).wait_for("complete")
    wait_until(lambda: not list(peer.out.glob(".kestrel/maps@*/records")), "the unwritten file to be pruned")
    expect(not (peer.out / "_aside").exists(), "it is kept as somebody's work")
