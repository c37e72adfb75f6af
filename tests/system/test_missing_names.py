"""What the commands say while programs find nothing at a bundle's name."""

import shutil

from databases import Site, content, program
from harness import expect, kestrel, known_bug, wait_until
from mounted import mounted
from operating import publish, run_on
from test_stored_cards import restored


def killed_between_names(fleet, barrier):
    site = Site(fleet, under=barrier.under())
    with barrier.before("symlink", site.name) as gap:
        site.update()
        gap.wait()
        site.peer.kill()
    assert not site.name.exists()
    return site


def test_status_does_not_say_that_the_older_version_stays_installed(fleet, barrier):
    [bundle] = killed_between_names(fleet, barrier).peer.status()
    assert (bundle["complete"], bundle["older_version"]) == (False, None)


def test_a_start_that_leaves_the_bundle_out_gives_it_its_name_back(fleet, barrier):
    site = killed_between_names(fleet, barrier)
    site.peer.start("--only", "other", "--exit-when-complete", peers=[site.source]).wait_for_exit()
    assert site.name.exists()


def test_and_so_does_one_with_neither_its_state_folder_nor_a_neighbour(fleet, barrier):
    site = killed_between_names(fleet, barrier)
    site.source.stop()
    shutil.rmtree(site.peer.state)
    site.peer.start()
    wait_until(site.name.exists, "the name")


def killed_on_a_drive_with_no_exchange(fleet, barrier, peer, links, options=()):
    site = Site(fleet, under=barrier.under(), peer=peer, options=options)
    with barrier.after("unlink", links / ".current/maps") as gap:
        site.update()
        gap.wait()
        peer.kill()
    return site


def test_also_on_a_drive_that_cannot_exchange_names(fleet, barrier):
    peer = fleet.machine()
    with mounted("bindfs", peer.out):
        site = killed_on_a_drive_with_no_exchange(fleet, barrier, peer, peer.state / "links")
        site.peer.start("--only", "other", "--exit-when-complete", peers=[site.source]).wait_for_exit()
        assert site.name.exists()


@known_bug("with no exchange of names, it has none either while the peer has neither its state folder nor a neighbour")
def test_and_there_with_neither_its_state_folder_nor_a_neighbour(fleet, barrier, tmp_path):
    peer, links = fleet.machine(), tmp_path / "links"
    with mounted("bindfs", peer.out):
        site = killed_on_a_drive_with_no_exchange(fleet, barrier, peer, links, ["--links", links])
        site.source.stop()
        shutil.rmtree(peer.state)
        assert peer.start(*site.options).stop() == 0
        expect(site.name.exists(), "the name is still missing")


def test_an_import_keeps_the_links_where_the_peer_has_them(fleet, tmp_path):
    office, laptop = map(fleet.machine, ("office", "laptop"))
    publish(office, 1)
    with mounted("exfat", laptop.out):
        laptop.start("--links", tmp_path / "bundles", peers=[office.start()]).wait_for("complete")
        laptop.stop()
        second = publish(office, 2)
        run_on(office, "export", tmp_path / "stick")
        kestrel("import", tmp_path / "stick", *laptop.places)
        assert content(tmp_path / "bundles/maps") == content(second)


def test_a_bundle_that_is_complete_after_the_upgrade_has_its_link():
    with restored() as laptop, program(laptop.out / "notes"):
        laptop.start().wait_for("complete", name="notes")
        laptop.stop()
        assert (laptop.state / "links/notes").samefile(laptop.out / "notes")
