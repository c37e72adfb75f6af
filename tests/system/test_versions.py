"""Which version a machine works on, and what its programs read meanwhile."""

import os
import shutil

import pytest
from harness import WITHOUT_OVERRIDE, kestrel, snapshot, wait_until, write_random, write_tree
from held_link import HeldLink
from test_snapshots import remove_snapshots
from work import old_files, wait_for_kept, wait_for_no_go, withdraw


def test_a_second_publisher_is_complete_only_once_its_output_folder_is_current(fleet, tmp_path):
    first = fleet.source(write_tree(tmp_path / "v1"))
    second = fleet.machine().start(peers=[first])
    second.wait_for("complete", version=1)
    new = write_tree(tmp_path / "v2", seed=2)
    second.publish(new)
    assert second.wait_for("complete", version=2)["path"] == str(second.out / "maps")
    assert snapshot(second.out / "maps") == snapshot(new)
    assert not second.events("discarded")
    first.wait_for("complete", version=2)


def test_what_is_published_beside_a_stopped_peer_is_not_complete_until_that_has_run(fleet, tmp_path):
    second = fleet.machine().start(peers=[fleet.source(write_tree(tmp_path / "v1"))])
    second.wait_for("complete")
    second.stop()
    second.publish(write_tree(tmp_path / "v2", seed=2))
    assert not second.status()[0]["complete"]
    second.verify(code=1)
    second.start().wait_for("complete", version=2)
    second.verify()


def test_a_seed_of_the_next_version_updates_the_output_folder(fleet, tmp_path):
    source = fleet.source(write_tree(tmp_path / "v1"))
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    peer.stop()
    source.publish(write_tree(tmp_path / "v2", seed=2))
    seed = write_tree(tmp_path / "seed", seed=2)
    peer.start("--seed-from", seed, peers=[source]).wait_for("complete", version=2)
    assert snapshot(peer.out / "maps") == snapshot(seed)
    assert peer.events("progress")[-1]["packets_received"] == 0


def test_a_seed_in_the_way_of_an_update_is_not_blamed_on_the_disk(fleet, tmp_path):
    source, peer = fleet.source(write_tree(tmp_path / "v1")), fleet.machine()
    peer.start("--seed-from", write_tree(peer.out / "maps"), peers=[source]).wait_for("complete")
    source.publish(write_tree(tmp_path / "v2", seed=2))
    peer.wait_for_log("given as a seed")
    wait_until(lambda: "is stuck: the disk" in peer.log() or "is stuck: it cannot be" in peer.log())
    assert "is stuck: the disk" not in peer.log()


def test_a_withdrawal_spares_a_users_work_and_the_name_can_return(fleet, tmp_path):
    source = fleet.source(write_tree(tmp_path / "v1"))
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    (peer.out / "maps/tool").chmod(0o755)
    with (peer.out / "maps/tool").open("ab") as writer:
        withdraw(source)
        wait_until(lambda: not os.path.lexists(peer.out / "maps"), "the name to go")
        writer.write(b"written after the withdrawal")
    tool = wait_for_kept(peer, "tool")
    wait_until(lambda: old_files(peer) == [tool], "the space to be freed")
    assert tool.read_bytes().endswith(b"written after the withdrawal")
    wait_for_no_go(peer, tool)

    again = write_tree(tmp_path / "v3", seed=3)
    source.publish(again)
    peer.wait_for("complete", version=3)
    assert snapshot(peer.out / "maps") == snapshot(again)


def test_a_head_without_a_holder_leaves_a_new_peer_with_the_older_version(fleet, tmp_path):
    old = write_random(tmp_path / "v1", 300_000)
    source = fleet.source(old)
    holder = fleet.machine().start(peers=[source])
    holder.wait_for("complete")
    source.stop()
    new = write_random(tmp_path / "v2", 300_000, seed=2)
    source.publish(new)
    new.unlink()
    remove_snapshots(source)
    source.start(peers=[holder])
    holder.wait_for("progress", version=2)
    source.stop()

    peer = fleet.machine().start("--exit-when-complete", peers=[holder])
    peer.wait_for("complete", version=1)
    assert snapshot(peer.out / "maps") == snapshot(old)
    done = len(peer.events())
    wait_until(lambda: sum(e["event"] == "progress" for e in peer.events()[done:]) >= 3, "it to wait for version 2")
    assert [(bundle["version"], bundle["complete"]) for bundle in peer.status() if "version" in bundle] == [(2, False)]


def test_a_correction_takes_over_from_a_mistake_that_shares_most_of_its_bytes(fleet, tmp_path):
    for version in ("v1", "v2", "v3"):
        write_random(tmp_path / version / "base", 40_000_000)
    write_random(tmp_path / "v2/mistake", 25_000_000, 2)
    write_random(tmp_path / "v3/right", 1000, 3)
    source = fleet.source(tmp_path / "v1")
    peer = fleet.machine()
    kestrel("export", tmp_path / "stick", *source.places[:6])
    kestrel("import", tmp_path / "stick", *peer.places)  # so it knows no way round the link
    source.publish(tmp_path / "v2")
    with HeldLink(source, 1_000_000) as link:
        peer.start(peers=[link]).wait_for("progress", lambda event: event["decoded_bytes"] > 38_000_000, version=2)
        source.publish(tmp_path / "v3")
        peer.wait_for("progress", version=3)
        link.release()
        peer.wait_for("complete", version=3)
    assert not [event for event in peer.events("complete") if event["version"] == 2]


def test_saved_packets_outlast_the_news_of_a_version_that_nobody_holds(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "tree/tiles", 1_000_000).parent)
    with HeldLink(source, 30_000) as link:
        peer = fleet.machine().start(peers=[link])
        peer.wait_for("progress", lambda event: event["saved_bytes"] and not event["decoded_bytes"])
        peer.stop()
    source.stop()
    source.publish(write_random(tmp_path / "next/tiles", 1_000_000, seed=2).parent)
    shutil.rmtree(tmp_path / "next")
    remove_snapshots(source)
    peer.start(peers=[source.start()]).wait_for("progress", version=2)
    peer.stop()
    assert not peer.events("discarded"), "the packets have been deleted"


@pytest.mark.parametrize(("fetched", "first"), [(2_200_000, 1), (0, 2)])
def test_a_version_that_is_mostly_fetched_is_finished_however_late_its_ledger_is_read(fleet, tmp_path, fetched, first):
    records = write_random(tmp_path / "maps/records", 4_000_000)
    source = fleet.source(records.parent)
    with HeldLink(source, 3_200_000 if fetched else 100_000) as link:
        peer = fleet.machine().start(peers=[link])
        link.wait_for_progress(peer, lambda event: event["saved_bytes"] > fetched)
        peer.stop()
    write_random(records, 4_000_000, seed=2)
    source.publish(records.parent)
    (peer.state / "versions").chmod(0o300)  # until the news has come
    peer.launch([*WITHOUT_OVERRIDE, *peer.command(peers=[source])])
    peer.wait_for_log("no new version is taken for now")
    peer.wait_for_log("connected to the fleet")
    (peer.state / "versions").chmod(0o700)
    source.publish(write_random(tmp_path / "orders", 1000), "orders")  # whose news makes it look at once
    assert peer.wait_for("complete", name="maps")["version"] == first
    peer.wait_for("complete", version=2)


def test_snapshots_do_not_pile_up_or_outlast_a_withdrawal(fleet, tmp_path):
    office = fleet.machine()

    def snapshots():
        return [name for _, _, names in os.walk(office.state) for name in names].count("snapshot")

    for seed in range(3):
        office.publish(write_random(tmp_path / "maps/records", 1000, seed=seed).parent)
    assert snapshots() == 1
    office.start().wait_for("complete")
    office.publish(write_random(tmp_path / "maps/records", 1000, seed=3).parent)
    wait_until(lambda: snapshots() == 1)
    withdraw(office)
    wait_until(lambda: snapshots() == 0)
