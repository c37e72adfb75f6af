"""A go is never for a version that the count has reason to doubt."""

from harness import kestrel, write_tree
from watching import ask, ask_json, join


def test_forgetting_a_peer_does_not_forget_the_version_that_it_had(fleet, tmp_path):
    office = fleet.source(write_tree(tmp_path / "v1"))
    relay = join(fleet, office, "relay")
    relay.wait_for("complete")
    relay.stop()
    office.publish(write_tree(tmp_path / "v2", seed=2))
    ask(fleet, office, "--bundle", "maps", "--expect", 3, code=1)
    office.stop()

    relay.start("--name", "relay")
    join(fleet, relay, "c1").wait_for("complete")
    (tmp_path / "roster").write_text("c1\n")
    options = ["--roster", tmp_path / "roster", "--forget", "1s", "--wait", "--timeout", "25s"]  # silence takes 20 s
    assert "maps v2" in ask(fleet, relay, *options, code=1).stdout


def test_the_publisher_of_another_bundle_does_not_put_a_camp_in_touch(fleet, tmp_path):
    office = fleet.source(write_tree(tmp_path / "maps"))
    clinic = join(fleet, office, "clinic")
    clinic.wait_for("complete")
    clinic.publish(write_tree(tmp_path / "notes", seed=2), "notes")
    office.wait_for("complete", name="notes")
    clinic.stop()
    kestrel("withdraw", "maps", "--key", fleet.key, *office.places[:6])
    office.stop()

    clinic.start("--name", "clinic", peers=[office]).wait_for("complete", name="maps")
    (tmp_path / "roster").write_text("clinic\n")
    options = ["--roster", tmp_path / "roster", "--bundle", "maps"]
    assert ask_json(fleet, clinic, *options, code=1)["verdict"] == "unconfirmed"
    assert "UNCONFIRMED" in kestrel("fleet", *clinic.places[:6], *options, code=1).stdout
