"""Exit 0 means that programs find the signed files, whatever the command has done."""

import pytest
from harness import expect, known_bug
from mounted import mounted
from operating import publish

EDIT = 'other="$(dirname "$KESTREL_PATH")/MAPS"; printf bad | dd conv=notrunc of="$other"'


@pytest.fixture
def office(fleet):
    office = fleet.machine("office")
    publish(office, 1)
    return office.start()


def run_once(office, laptop, command):
    return laptop.start("--exit-when-complete", "--on-complete", command, peers=[office]).wait_for_exit()


def test_a_command_that_edits_a_file_under_another_letter_case_does_not_count(fleet, office):
    laptop = fleet.machine("laptop")
    with mounted("exfat", laptop.out):
        assert run_once(office, laptop, EDIT) == 1


def edit_and_put_back(fleet, office, other):
    laptop = fleet.machine("laptop")
    saved = laptop.folder / "saved"
    command = (
        f'other="{other}"; cp -p "$KESTREL_PATH" {saved}; printf bad | dd conv=notrunc of="$other"; '
        f'dd conv=notrunc if={saved} of="$other"; touch -r {saved} "$other"'
    )
    with mounted("exfat", laptop.out):
        return run_once(office, laptop, command)


def test_nor_one_that_puts_the_bytes_and_the_date_back(fleet, office):
    assert edit_and_put_back(fleet, office, "$(dirname $KESTREL_PATH)/MAPS") == 1


@known_bug("on FUSE's exFAT, nothing shows an edit that was put back, if a folder on its way had another letter case")
def test_also_if_it_spells_a_folder_otherwise(fleet, office):
    other = "$(echo $KESTREL_PATH | sed s/_versions/_VERSIONS/)"
    expect(edit_and_put_back(fleet, office, other) == 1, "the run counted")


@pytest.mark.parametrize("command", ["rm {}", "ln -sfn /dev/null {}"])
def test_the_peer_gives_0_only_if_the_name_still_leads_to_the_files(fleet, office, command):
    laptop = fleet.machine("laptop")
    if run_once(office, laptop, command.format(laptop.out / "maps")) != 0:  # the peer may have put it right in time
        assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
    laptop.verify()


def test_and_so_with_the_folder_of_links(fleet, office):
    laptop = fleet.machine("laptop")
    with mounted("exfat", laptop.out):
        if run_once(office, laptop, f"rm -r {laptop.state}/links") == 0:
            laptop.verify()
