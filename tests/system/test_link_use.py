"""How much of a link a peer uses, in the simulator."""

from statistics import median

from simulated import SCENARIOS, simulate


def test_a_very_small_up_holds_among_many_holders():
    laptops = [result["hosts"][-1] for result in simulate(SCENARIOS / "small_up.toml")]
    kbit = median(laptop["copies_out"] * 4e6 * 8e-3 / laptop["completed_s"] for laptop in laptops)
    assert kbit <= 1.02 * 16, f"it sent {kbit:.1f} kbit/s"
