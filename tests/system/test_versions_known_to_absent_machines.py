"""A version that only a machine now off has had still prevents a go."""

import os
import shutil
from pathlib import Path

import pytest
from harness import expect, known_bug, wait_until
from operating import enrol, gives_a_go, publish, run_on, versions_on
from test_push import push

LOST_LIST = known_bug("a card that had no room for a pushed version is passed over, if its list is lost and was lower")


@pytest.mark.parametrize("loses_list", [False, pytest.param(True, marks=LOST_LIST)])
def test_a_pushed_version_prevents_a_go_among_many_bundles(fleet, tmp_path, loses_list):
    office, camp, desk = map(fleet.machine, ("office", "camp", "desk"))
    for number in range(40):
        publish(office, 1, name=f"atlas-{number:02}")
    publish(office, 1, name="orders")
    assert camp.start("--exit-when-complete", peers=[office.start()]).wait_for_exit() == 0
    office.stop()

    server = enrol(fleet, "server")
    (orders := tmp_path / "orders").write_bytes(b"new" * 10_000)
    push(server, orders, camp.start(), name="orders")
    shutil.rmtree(server.folder)
    (roster := tmp_path / "roster").write_text("camp\n")
    run_on(
        desk, "fleet", "--peer", camp.address, "--roster", roster, "--wait", "--bundle", "orders", "--min-version", 2
    )
    camp.stop()
    if loses_list:
        [lists] = Path(os.environ["XDG_CACHE_HOME"]).glob("kestrel/lists-*")
        lists.unlink()

    for edition in (2, 3):
        publish(office, edition, name="atlas-00")
    office.start()
    wait_until(lambda: versions_on(office).get("atlas-00") == 3)
    roster.write_text("office\n")
    question = ("--peer", office.address, "--roster", roster, "--bundle")
    run_on(desk, "fleet", *question, "atlas-00", "--wait")
    expect(not gives_a_go(desk, *question, "orders"), "the office has only the first orders")
