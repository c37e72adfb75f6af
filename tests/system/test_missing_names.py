"""What the commands say while programs find nothing at a bundle's name."""

from databases import Site, content, program
from harness import expect, kestrel, known_bug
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


@known_bug("a bundle whose switch was cut short gets no name back while --only leaves it out")
def test_a_start_that_leaves_the_bundle_out_gives_it_its_name_back(fleet, barrier):
    site = killed_between_names(fleet, barrier)
    site.peer.start("--only", "other", "--exit-when-complete", peers=[site.source]).wait_for_exit()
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
