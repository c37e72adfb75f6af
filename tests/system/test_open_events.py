"""Open bugs in the events that a peer prints."""

from harness import expect, known_bug, write_random, write_tree


@known_bug("a version that is found whole only after a newer one has become the target gets no complete event")
def test_an_older_version_that_gets_its_command_is_announced_as_complete(fleet, tmp_path):
    source = fleet.source(write_tree(tmp_path / "v1"))
    peer = fleet.machine().start("--down", "2mbit", peers=[source])
    peer.wait_for("complete", version=1)
    source.publish(write_random(tmp_path / "v2/large", 50_000_000, 2).parent, "maps", "--allow-shrink")
    peer.wait_for("progress", version=2)
    peer.stop()
    source.stop()
    peer.start("--on-complete", "true").wait_for("hook", version=1)
    expect(peer.events("complete"), "the command ran for a version that this run has not called complete")
