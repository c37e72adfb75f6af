"""Random histories of a bundle's access, judged by whom the kernel lets read. These tests need root."""

import random
import subprocess

import pytest
from mounted import run
from users import ALICE, BOB, FILES, GUESTS, MEDICS, PEER, PEOPLE, readers, site  # noqa: F401

# ruff: noqa: F811

OUTPUT_FOLDER = (
    f"chgrp {GUESTS} . && chmod g+s .",
    "chmod g-s .",
    f"setfacl -d -m user:{ALICE}:rx .",
    f"setfacl -d -m group:{MEDICS}:rx,other::- .",
    f"setfacl -d -m user:{BOB}:- .",
    "setfacl -k .",
)
CLOSINGS = (
    "chmod o-rx",
    "chmod go-rx",
    "chmod -R o-rx",
    f"setfacl -n -m user:{ALICE}:-",
    f"setfacl -n -m group:{MEDICS}:-",
)


def readers_of_plain_files(out, private):
    """Of those that any other program makes there."""
    make = "mkdir -p plain/patients && touch plain/about plain/patients/list"
    subprocess.run(["sh", "-c", make], cwd=out, user=PEER, group=PEER, extra_groups=[], umask=0o022, check=True)
    if private:
        run("chgrp", "-R", PEER, out / "plain")
    found = readers(out / "plain")
    run("rm", "-r", out / "plain")
    return found


def change_output_folder(site, chance):
    command = chance.choice(OUTPUT_FOLDER)
    print(command)
    subprocess.run(["sh", "-c", command], cwd=site.peer.out, check=True)


@pytest.mark.parametrize("seed", range(6))
def test_an_untouched_version_has_the_readers_that_the_output_folder_gives(site, seed):
    chance = random.Random(seed)
    site.start(groups=[GUESTS] * (seed % 2))
    for _ in range(6):
        change_output_folder(site, chance)
        private = chance.random() < 0.4
        plain = readers_of_plain_files(site.peer.out, private)
        site.publish(private)
        given = {(who, name) for who, name in plain if not private or PEER in who[1]}
        assert readers(site.top) == given


@pytest.mark.parametrize("seed", range(6))
def test_nobody_whom_the_owner_has_shut_out_gets_in_again(site, seed):
    chance, shut_out = random.Random(seed), set()
    options = {"groups": [GUESTS] * (seed % 2), "umask": (0o022, 0o027, 0o077)[seed % 3]}
    for _ in range(3):
        change_output_folder(site, chance)
    site.start(**options).publish()
    for _ in range(3):
        before = readers(site.top)
        command = [*chance.choice(CLOSINGS).split(), site.top / chance.choice(["", "patients", *FILES])]
        print(command)
        run(*command)
        left = readers(site.top)
        shut_out |= before - left
        if chance.random() < 0.3:
            site.lose_state(**options)
        site.publish(private=True)
        assert not readers(site.top) & shut_out
        site.publish()
        assert not readers(site.top) & shut_out
        change_output_folder(site, chance)
        site.publish()
        assert not readers(site.top) & shut_out


@pytest.mark.parametrize("umask", [0o022, 0o027])
@pytest.mark.parametrize("closing", CLOSINGS)
def test_whoever_may_still_read_every_file_stays_in(site, closing, umask):
    site.start(umask=umask).publish()
    run(*closing.split(), site.top / "patients")
    left = readers(site.top)
    site.publish()
    assert readers(site.top) == {(who, name) for who, name in left if all((who, it) in left for it in FILES)}
