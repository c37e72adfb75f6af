"""New versions, and files that change under a publisher or a holder."""

import os
import random
import shutil
import tarfile
import time

import pytest
from harness import events_in, kestrel, snapshot, wait_until, write_random, write_tree
from work import wait_for_kept

SIZE = 6_000_000
SYMBOL = 1376


def insert(path, at, extra):
    content = path.read_bytes()
    path.write_bytes(content[:at] + extra + content[at:])


def fetched(peer, version):
    """The bytes of the packets that were of use towards a version that is now complete."""
    peer.wait_for("complete", version=version)
    return [e for e in peer.events("progress") if e["version"] == version][-1]["packets_innovative"] * SYMBOL


def refused(fleet, path):
    places = ["--config", "/dev/null", "--fleet", fleet.file, "--state", fleet.machine().state]
    return kestrel("publish", path, "--name", "maps", "--key", fleet.key, *places, code=2).stderr


def test_an_update_fetches_little_more_than_the_edit(fleet, tmp_path):
    tree = write_tree(tmp_path / "tree", SIZE)
    source = fleet.source(tree)
    peer = fleet.machine().start(peers=[source])
    assert fetched(peer, 1) > SIZE

    insert(tree / "maps/north.bin", SIZE // 2, random.Random(5).randbytes(50_000))
    (tree / "maps/north.bin").rename(tree / "was-north.bin")
    assert 50_000 <= source.publish(tree)["new_bytes"] < 150_000
    assert 50_000 <= fetched(peer, 2) < 200_000
    assert snapshot(peer.out / "maps") == snapshot(tree)


def test_any_similar_folder_is_a_seed_and_is_left_alone(fleet, tmp_path):
    tree = write_tree(tmp_path / "tree", SIZE)
    old = write_random(tmp_path / "old/other-name", SIZE)
    insert(old, 1000, b"an old edit")
    before = snapshot(old.parent)
    peer = fleet.machine().start("--seed-from", old.parent, peers=[fleet.source(tree)])
    assert fetched(peer, 1) < 150_000
    assert snapshot(peer.out / "maps") == snapshot(tree)
    assert snapshot(old.parent) == before


def test_an_export_of_an_older_version_is_a_seed(fleet, tmp_path):
    tree = write_tree(tmp_path / "tree", SIZE)
    source = fleet.source(tree)
    kestrel("export", tmp_path / "stick", "--config", "/dev/null", "--fleet", fleet.file, "--state", source.state)
    insert(tree / "maps/north.bin", SIZE // 2, b"the bridge is down")
    source.publish(tree)
    source.wait_for("complete", version=2)
    peer = fleet.machine().start("--seed-from", tmp_path / "stick/maps-v1.kestrel", peers=[source])
    assert fetched(peer, 2) < 100_000
    assert snapshot(peer.out / "maps") == snapshot(tree)


def test_a_version_published_in_mid_transfer_keeps_what_was_decoded(fleet, held, tmp_path):
    tree = write_tree(tmp_path / "tree", SIZE)
    source = fleet.source(tree)
    peer = fleet.machine().start(peers=[link := held(source, SIZE // 2)])
    decoded = link.wait_for_progress(peer, lambda e: e["decoded_bytes"] > SIZE // 4)["decoded_bytes"]
    peer.stop()
    link.release()
    (tree / "news.txt").write_text("the bridge is down\n")
    source.publish(tree)
    source.wait_for("complete", version=2)
    peer.start(peers=[source])
    assert fetched(peer, 2) < SIZE - decoded + 200_000
    assert snapshot(peer.out / "maps") == snapshot(tree)


def test_a_users_files_are_not_trusted_and_not_lost(fleet, tmp_path):
    tree = write_tree(tmp_path / "tree")
    source = fleet.source(tree)
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    peer.stop()
    (peer.out / "maps/mine.txt").write_text("my own")
    (peer.out / "maps/notes.txt").write_text("SUPPLIES\n" * 2000)
    (tree / "news.txt").write_text("the bridge is down\n")
    source.publish(tree)
    peer.start(peers=[source]).wait_for("complete", version=2)
    assert snapshot(peer.out / "maps") == snapshot(tree)
    for name, start in [("mine.txt", "my own"), ("notes.txt", "SUPPLIES")]:
        assert wait_for_kept(peer, name).read_text().startswith(start)
        peer.wait_for_log(name)


def test_compressible_content_costs_less_and_is_served_on_by_a_peer(fleet, tmp_path):
    records = tmp_path / "records.csv"
    records.write_text("".join(f"crate {i},water filters,depot {i % 7}\n" for i in range(100_000)))
    source = fleet.source(records)
    first = fleet.machine().start(peers=[source])
    assert fetched(first, 1) < records.stat().st_size / 3
    source.stop()
    second = fleet.machine().start(peers=[first])
    second.wait_for("complete")
    assert snapshot(second.out / "maps") == snapshot(records)


def test_a_publisher_whose_state_was_lost_is_told_and_carries_on(fleet, tmp_path):
    tree = write_tree(tmp_path / "tree")
    source = fleet.machine()
    source.publish(tree, "maps", "--number", 5)
    peer = fleet.machine().start(peers=[source.start()])
    peer.wait_for("complete", version=5)
    source.stop()
    shutil.rmtree(source.state)

    (tree / "news.txt").write_text("the bridge is down\n")
    assert source.publish(tree)["version"] == 1
    source.start(peers=[peer]).wait_for_log("publish them again")
    source.wait_for("complete", version=5)
    assert source.publish(tree)["version"] == 6
    peer.wait_for("complete", version=6)
    assert snapshot(peer.out / "maps") == snapshot(tree)


def test_a_holder_names_a_damaged_file_and_others_finish_from_a_good_copy(fleet, tmp_path):
    tree, good = write_tree(tmp_path / "tree"), write_tree(tmp_path / "good")
    source = fleet.source(tree)
    seed = fleet.machine().start("--seed-from", good, peers=[source])
    seed.wait_for("complete")
    write_random(tree / "tool", 5000, seed=99)
    peer = fleet.machine().start(peers=[source, seed])
    peer.wait_for("complete")
    assert snapshot(peer.out / "maps") == snapshot(good)
    source.wait_for_log(str(tree / "tool"))


def test_links_that_dangle_or_loop_and_a_bundle_with_no_data_arrive(fleet, tmp_path):
    tree = tmp_path / "tree"
    (tree / "a/b").mkdir(parents=True)
    (tree / "a/empty").touch()
    for name, target in [("dangling", "gone"), ("loop", "loop"), ("a/b/top", "../..")]:
        (tree / name).symlink_to(target)
    peer = fleet.machine().start(peers=[fleet.source(tree)])
    peer.wait_for("complete")
    assert snapshot(peer.out / "maps") == snapshot(tree)
    peer.verify()


@pytest.mark.parametrize("target", ["/etc/hostname", "../outside", "maps/../../outside"])
def test_a_link_that_leads_out_is_refused_by_name(fleet, tmp_path, target):
    tree = write_tree(tmp_path / "tree")
    (tree / "way\nout").symlink_to(target)
    assert r'"way\nout" is a symbolic link' in refused(fleet, tree)


def test_links_that_lead_out_can_be_left_out(fleet, tmp_path):
    tree = write_tree(tmp_path / "tree")
    without = snapshot(tree)
    (tree / "maps/out").symlink_to("../../outside")
    source = fleet.machine()
    assert source.publish(tree, "maps", "--skip-outside-links")["links_left_out"] == 1
    source.start().wait_for("complete")
    source.verify()
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    assert snapshot(peer.out / "maps") == without
    peer.stop()
    (peer.out / "maps/maps/out").symlink_to("../../outside")
    assert "extra:" in peer.verify().stdout
    assert "extra:" not in source.verify().stdout


def test_a_pipe_is_refused_by_name(fleet, tmp_path):
    tree = write_tree(tmp_path / "tree")
    os.mkfifo(tree / "maps/pipe")
    assert "maps/pipe" in refused(fleet, tree)


def test_the_publishers_key_is_never_published(fleet):
    assert "publisher.key" in refused(fleet, fleet.key.parent)


@pytest.mark.parametrize("secret", ["key", "file"])
@pytest.mark.parametrize("comments", [0, 1500])
def test_nor_is_a_copy_of_the_key_or_of_the_fleet_file(fleet, tmp_path, secret, comments):
    tree = write_tree(tmp_path / "tree")
    text = "# a relay's address\n" * comments + getattr(fleet, secret).read_text()
    (tree / "maps/backup.txt").write_text(text, newline="\r\n")
    assert "maps/backup.txt" in refused(fleet, tree)
    assert "maps/backup.txt" in refused(fleet, tree / "maps/backup.txt")


@pytest.mark.parametrize("secret", ["key", "file"])
def test_nor_is_a_copy_in_upper_case(fleet, tmp_path, secret):
    tree = write_tree(tmp_path / "tree")
    (tree / "maps/backup.txt").write_text(getattr(fleet, secret).read_text().upper())
    assert "maps/backup.txt" in refused(fleet, tree)


def test_nor_is_an_archive_that_holds_the_key(fleet, tmp_path):
    tree = write_tree(tmp_path / "tree")
    with tarfile.open(tree / "maps/office.tar", "w") as archive:
        archive.add(write_tree(tmp_path / "papers"), "papers")
        archive.add(fleet.key, "publisher.key")
    assert (tree / "maps/office.tar").stat().st_size > 32 << 10
    assert "maps/office.tar" in refused(fleet, tree)


def test_import_leaves_a_seeded_copy_of_that_version_in_place(fleet, tmp_path):
    source = fleet.source(write_tree(tmp_path / "tree"))
    peer = fleet.machine().start("--seed-from", write_tree(tmp_path / "seed"), peers=[source])
    peer.wait_for("complete")
    peer.stop()
    kestrel("export", tmp_path / "stick", *source.places[:6])
    assert "discarded" not in kestrel("import", tmp_path / "stick", *peer.places, "--json").stdout
    assert [(bundle["complete"], bundle["place"]) for bundle in peer.status()] == [(True, "seed")]
    assert not (peer.out / "maps").exists()

    with (tmp_path / "seed/maps/north.bin").open("r+b") as file:
        file.write(b"edited")
    [before] = peer.status()
    events = events_in(kestrel("import", tmp_path / "stick", *peer.places, "--json").stdout)
    assert snapshot(peer.out / "maps") == snapshot(tmp_path / "tree")
    assert sum(event["bytes"] for event in events if event["event"] == "discarded") == before["decoded_bytes"]


@pytest.mark.parametrize("size", [None, 1000])
def test_a_changed_seed_that_cannot_be_replaced_stops_counting_as_complete(fleet, tmp_path, size):
    source = fleet.source(write_tree(tmp_path / "tree"))
    peer = fleet.machine()
    seed = write_tree(peer.out / "maps")
    peer.start("--seed-from", seed, peers=[source]).wait_for("complete")
    peer.stop()
    with (seed / "maps/north.bin").open("r+b") as file:
        file.write(b"edited")
        if size:
            file.truncate(size)
    peer.start("--seed-from", seed, peers=[source])
    wait_until(lambda: "cannot be installed" in (peer.status()[0]["problem"] or ""), "the refusal")
    assert not peer.status()[0]["complete"]


def test_verify_finds_modes_that_were_changed_throughout_the_output_folder(fleet, tmp_path):
    peer = fleet.machine().start(peers=[fleet.source(write_tree(tmp_path / "tree"))])
    peer.wait_for("complete")
    peer.stop()
    for path in peer.out.rglob("*"):
        if not path.is_symlink():
            path.chmod(0o755)
    assert "executable" in kestrel("verify", *peer.places, code=1).stdout


def test_an_outage_does_not_make_an_update_larger(fleet, tmp_path):
    file = write_random(tmp_path / "v1/records", 16_000_000)
    source = fleet.source(file.parent)
    laptop = fleet.machine().start(peers=[source])
    laptop.wait_for("complete")
    laptop.stop()
    edited = bytearray(file.read_bytes())
    for at in range(0, len(edited), 160_000):
        edited[at] ^= 1
    write_random(tmp_path / "v2/records", 0).write_bytes(edited)
    new_bytes = source.publish(tmp_path / "v2")["new_bytes"]
    laptop.start("--down", "400kbit", peers=[source]).wait_for(
        "progress", lambda event: event["decoded_bytes"] > 500_000, version=2
    )
    laptop.stop()
    source.stop()
    laptop.start(peers=[source])
    time.sleep(26)  # the outage
    source.start(listen=source.address)
    laptop.wait_for("complete", version=2)
    fetched = laptop.events("progress")[-1]["packets_innovative"] * 1376
    assert fetched < 2 * new_bytes, f"it fetched {fetched} bytes for {new_bytes} new ones"
