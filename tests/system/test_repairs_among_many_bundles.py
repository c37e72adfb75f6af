"""A machine finds the holder of any bundle, though the two have nothing else to tell each other."""

from harness import wait_until
from operating import enrol, gives_a_go, publish
from watching import own_cache  # noqa: F401


def test_a_restarted_laptop_repairs_those_that_the_handshake_named(fleet):
    office, laptop = enrol(fleet, "office"), enrol(fleet, "laptop")
    names = [f"maps-{i}" for i in range(12)]
    for name in names:
        publish(office, 1, name=name)
    laptop.start(peers=[office.start()])
    wait_until(lambda: len(laptop.events("complete")) == len(names))
    laptop.stop()
    laptop.start("--link-rtt", "50", peers=[office])
    assert gives_a_go(office, "--expect", 2, "--wait", "--timeout", "100s")
    signed = {laptop.out / name: (laptop.out / name).read_bytes() for name in names}
    for path, content in signed.items():
        path.write_bytes(bytes(len(content)))
    wait_until(lambda: all(path.read_bytes() == content for path, content in signed.items()), "the repairs")
