"""An upgrade from the releases that had no doors lets in nobody who was shut out. These tests need root."""

import shutil

import pytest
from harness import write_random
from mounted import run
from users import ALICE, BOB, CLOSED, FILES, GUESTS, MEDICS, PEER, PEOPLE, readers, site  # noqa: F401

# ruff: noqa: F811

# The files `access/maps.record` that the last such release wrote after each of these changes.
UNTOUCHED = "4b53520209000000efc239491396c89f0100c9dc0300000000"
CLOSED_TO_OTHERS = "4b535202110000001876ea11b31ef185000870617469656e747305cadc03000000" + UNTOUCHED
ALICE_DENIED = "4b53520218000000767dc75da14de5d8000d70617469656e74732f6c69737400000100cbdc030000" + UNTOUCHED
ALICE_TAKEN_OFF_A_LIST_WITH_BOB = (
    "4b535202140000005e51e046756395f8000870617469656e7473000000000100ccdc0305"
    "4b535202130000003eefb80a1fc0c45d0100c9dc0300050200cbdc030500ccdc030500"
)
PRIVATE_GIVEN_TO_MEDICS = (
    "4b53520208000000797ca300fd23c090000000addd030000"
    "4b5352020d0000000e0496f6ac3df66a000561626f757400addd030000"
    "4b535202100000001922a098001bf14f000870617469656e747300addd030000"
    "4b5352021500000009e023116cc2580a000d70617469656e74732f6c69737400addd030000"
    "4b535202090000001abda7800b075cce0101c9dc0300000000"
)


def as_they_left_it(site, files=()):
    """A real folder with no door, and these further files."""
    site.peer.stop()
    tree = site.top.resolve()
    site.top.unlink()
    tree.rename(site.top)
    shutil.rmtree(site.door.parent)
    for path, content in dict(files).items():
        write_random(path, 0).write_bytes(bytes.fromhex(content))
        run("chown", PEER, path, path.parent)


def records(site):
    return [folder / "access/maps.record" for folder in (site.peer.out / ".kestrel", site.peer.state)]


def only(let_in):
    return {((user, groups), name) for user, groups in PEOPLE if let_in(user, groups) for name in FILES}


@pytest.mark.parametrize("copy", [0, 1], ids=["beside the tree", "in the state folder"])
@pytest.mark.parametrize(
    ("record", "let_in"),
    [
        pytest.param(UNTOUCHED, lambda user, groups: True, id="untouched"),
        pytest.param(CLOSED_TO_OTHERS, lambda user, groups: PEER in groups, id="closed"),
        pytest.param(ALICE_DENIED, lambda user, groups: user != ALICE, id="denied"),
        pytest.param(ALICE_TAKEN_OFF_A_LIST_WITH_BOB, lambda user, groups: user == BOB or PEER in groups, id="off"),
        pytest.param(ALICE_DENIED[:-2], lambda user, groups: False, id="cut short"),
    ],
)
def test_a_recorded_wish_closes_the_door_though_no_file_shows_it(site, record, let_in, copy):
    site.start().publish()
    as_they_left_it(site, {records(site)[copy]: record})
    site.start().publish()
    assert readers(site.top) == only(let_in)
    assert site.peer.log().count(CLOSED) == (record != UNTOUCHED)
    assert not records(site)[copy].parent.exists()
    site.door.chmod(0o755)
    site.peer.stop()
    site.start().publish()
    assert site.can_read("about")


def test_wishes_that_a_full_disk_refused_close_it_to_all(site):
    site.start().publish()
    mark = site.peer.state / "unsaved-access@maps"
    as_they_left_it(site, {records(site)[1]: UNTOUCHED, mark: ""})
    site.start().publish()
    assert not readers(site.top)
    assert not mark.exists()


def test_a_wish_for_a_withdrawn_bundle_counts_when_it_comes_back(site):
    site.start().publish()
    site.withdraw()
    site.peer.wait_for("withdrawn")
    site.peer.stop()
    shutil.rmtree(site.door.parent)
    write_random(records(site)[1], 0).write_bytes(bytes.fromhex(CLOSED_TO_OTHERS))
    run("chown", "-R", PEER, site.peer.state)
    site.start().publish()
    assert readers(site.top) == only(lambda user, groups: PEER in groups)


@pytest.mark.parametrize("recorded", [False, True])
def test_a_private_bundle_keeps_the_group_that_it_was_given(site, recorded):
    site.start(groups=[MEDICS]).publish(private=True)
    as_they_left_it(site, dict.fromkeys(records(site) * recorded, PRIVATE_GIVEN_TO_MEDICS))
    run("chgrp", "-R", MEDICS, site.top)
    site.start(groups=[MEDICS]).peer.wait_for("complete")
    for _ in range(2):
        assert readers(site.top) == only(lambda user, groups: MEDICS in groups)
        site.publish(private=True)


@pytest.mark.parametrize("closed", [False, True])
@pytest.mark.parametrize("private_versions", [1, 2])
def test_a_private_bundle_opens_with_a_public_version_unless_it_was_closed_further(site, private_versions, closed):
    site.start()
    for _ in range(private_versions):
        site.publish(private=True)
    as_they_left_it(site)
    if closed:
        (site.top / "patients").chmod(0o700)
    site.start().publish()
    assert readers(site.top) == only(lambda user, groups: not closed)


def test_a_closing_that_no_record_has_closes_the_door(site):
    site.start().publish()
    as_they_left_it(site)
    (site.top / "patients").chmod(0o750)
    site.start().publish()
    assert not site.can_read("patients/list")


def test_an_update_takes_away_the_readers_that_a_private_bundle_inherited_in_the_first_releases(site):
    shutil.chown(site.peer.out, PEER, GUESTS)
    site.peer.out.chmod(0o2755)
    run("setfacl", "-m", f"default:user:{ALICE}:rx", site.peer.out)
    site.start(groups=[GUESTS]).publish(private=True)
    as_they_left_it(site)
    run("chgrp", "-R", GUESTS, site.top)
    run("setfacl", "-R", "-m", f"user:{ALICE}:rx,mask::rX", site.top)
    site.start(groups=[GUESTS]).publish(private=True)
    assert not readers(site.top)
    assert CLOSED in site.peer.log()
