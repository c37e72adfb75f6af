"""A machine on the roster is never dropped from the count."""

import pytest
from harness import write_tree
from watching import ask, join


@pytest.fixture
def office(fleet, tmp_path):
    office = fleet.source(write_tree(tmp_path / "maps"))
    join(fleet, office, "c1", "--site", "camp-north").wait_for("complete")
    return office


def test_a_site_that_the_roster_spells_otherwise_hides_no_missing_laptop(fleet, office, tmp_path):
    (tmp_path / "roster").write_text("Name,Site\nc1,Camp North\nc2,Camp North\nd1,Depot\n")
    said = ask(fleet, office, "--roster", tmp_path / "roster", "--site", "camp-north", code=1).stdout
    assert "Missing: c2." in said


def test_a_laptop_with_no_site_is_not_taken_to_be_elsewhere(fleet, office, tmp_path):
    join(fleet, office, "c2", "--on-complete", "false").wait_for("hook")
    (tmp_path / "roster").write_text("c1\nc2\n")
    assert "(c2)" in ask(fleet, office, "--roster", tmp_path / "roster", "--site", "camp-north", code=1).stdout


@pytest.mark.parametrize(
    "text",
    [
        'Name,Notes\nc1,"Bertha" has a new disk\nc2,spare\nc3,"Tiny"\n',
        'Name\tNotes\nc1\t"Bertha" has a new disk\nc2\tscreen is 13"\n',
        "c2\nc3\nc4\nName,Site\nc1,camp-north\n",
        "Asset,Driver\nc2,Ada\nc3,Bo\n,\nName,Site,Notes\nc1,camp-north,relay\n",
    ],
    ids=["quotes", "quotes_pasted", "list_then_table", "two_tables"],
)
def test_a_roster_whose_rows_would_be_lost_is_refused(fleet, office, tmp_path, text):
    (tmp_path / "roster").write_text(text)
    ask(fleet, office, "--roster", tmp_path / "roster", code=2)
