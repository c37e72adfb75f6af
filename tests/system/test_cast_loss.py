"""The fleet's view has the loss of a machine that only listens."""

from harness import wait_until, write_random
from operating import event_of
from test_broadcast import Beam


def test_a_listener_shows_what_it_loses_of_a_broadcast(fleet, lab, tmp_path):
    beam = Beam(fleet, lab, write_random(tmp_path / "maps", 2_000_000))
    beam.plug()
    beam.camp.nft(
        "table ip fading { chain in { type filter hook input priority 0; "
        "ip daddr 224.0.0.0/4 numgen inc mod 4 0 drop; }; }"
    )
    beam.listen()
    beam.send()
    beam.wait_for_all()

    def loss():
        rows = event_of(beam.laptop, "fleet", under=beam.camp.enter, code=1)["peers"]
        return rows and rows[0]["loss"]

    assert 0.15 < wait_until(loss, "a figure") < 0.9
