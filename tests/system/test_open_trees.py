"""Open bugs of installed trees, where a record is missing. See the README's known issues."""

from harness import expect, known_bug, wait_until, write_random
from trees import kept
from work import old_files


@known_bug("a download that an earlier release had only just begun is taken for somebody's work")
def test_a_download_with_no_mark_and_no_commit_is_not_taken_for_work(fleet, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "v1/records", 100_000).parent), fleet.machine()
    [version] = (source.state / "versions").iterdir()
    staged = peer.out / f".kestrel/maps@{version.name[:16]}"
    staged.mkdir(parents=True)
    (staged / "records").write_bytes(bytes(100_000))
    peer.start(peers=[source]).wait_for("complete")
    wait_until(lambda: not old_files(peer) or kept(peer), "the unwritten file to be pruned")
    expect(not kept(peer), "it is kept as somebody's work")
