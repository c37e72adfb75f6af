"""Open bugs of installed trees, where a record is missing. See the README's known issues.

Earlier releases kept neither `slices` nor `access`, so a state folder without them stands for one of theirs."""

import os
import shutil

from harness import expect, known_bug, wait_until, write_random
from mounted import run
from test_access import GUESTS, PEER, site  # noqa: F401
from test_proof import with_same_short_check

# ruff: noqa: F811


def restart_without_access_records(site, **options):
    site.peer.stop()
    shutil.rmtree(site.peer.state / "access")
    return site.start(**options)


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
    restart_without_access_records(site).publish()
    expect(site.can_read("about"), "it is still closed")


@known_bug("a group that an earlier release let a private bundle inherit from the output folder stays")
def test_an_update_takes_away_the_group_that_a_private_bundle_inherited(site):
    os.chown(site.peer.out, PEER, GUESTS)
    site.peer.out.chmod(0o2755)
    site.start(groups=[GUESTS]).publish(private=True)
    run("chgrp", "-R", GUESTS, site.top)  # as that release left it
    restart_without_access_records(site, groups=[GUESTS]).publish(private=True)
    expect(not site.can_read("about", groups=[GUESTS]), "that group can still read it")


@known_bug("a closed file that is absent when the state folder is lost comes back open to all")
def test_a_closed_file_comes_back_closed_after_the_state_folder_is_lost(site):
    site.start().publish()
    (site.top / "about").chmod(0o440)
    wait_until((site.peer.state / "access/maps").exists, "the peer's next look")
    site.peer.stop()
    (site.top / "about").unlink()
    run("find", site.peer.state, "-mindepth", "1", "-delete")
    site.start().peer.wait_for("complete")
    expect(not site.can_read("about"), "anyone can read it")
