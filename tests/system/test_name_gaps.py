"""A bundle's name leads to one version or the other at every moment of an update."""

from databases import Site
from harness import expect, known_bug, wait_until, write_random
from test_stored_cards import restored


@known_bug("a folder with a database has no name for a moment in each switch")
def test_a_peer_that_dies_in_a_databases_switch_leaves_the_name(fleet, barrier):
    site = Site(fleet, under=barrier.under())
    with barrier.after("exchange rename unlink", site.name) as changed:
        site.update()
        changed.wait()
        site.peer.kill()
    expect(site.database.exists(), "it is missing until the peer runs")


# The gap lies inside the driver's rename. A reader seldom meets it, so this seeks that call.
@known_bug("on NTFS, the first update after the upgrade from 0.3 renames a link over the name")
def test_on_ntfs_the_first_update_after_the_upgrade_does_not_replace_the_name(barrier):
    with restored(kind="ntfs") as laptop:
        source, maps = laptop.fleet.machine(), write_random(laptop.fleet.folder / "signed/maps/new", 100).parent
        laptop.start(peers=[source.start()], env=barrier.env()).wait_for("complete", name="maps")
        with barrier.before("rename", laptop.out / "maps") as replacing:
            source.publish(maps, "maps", "--number", 4)
            wait_until(lambda: replacing.arrivals or any(it["version"] == 4 for it in laptop.events("complete")))
        laptop.wait_for("complete", version=4)
    expect(not replacing.arrivals, "the name is replaced on the drive")
