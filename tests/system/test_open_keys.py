"""Machines that are shut out."""

from harness import PATIENCE_S, expect, known_bug, status_text, wait_until
from held_link import loopback_socket
from operating import enrol, event_of, id_of, publish, run_on


@known_bug("a thief's revocation that key replace had not heard of holds where it was heard, until admit")
def test_a_replacement_ends_a_thiefs_revocation_that_it_had_not_heard_of(fleet, tmp_path):
    box = fleet.machine("box").start()
    office, laptop = (enrol(fleet, name).start(peers=[box]) for name in ("office", "laptop"))
    publish(box, 1)
    for machine in (office, laptop):
        machine.wait_for("complete")
    office.stop()
    box.stop()
    run_on(enrol(fleet, "thief"), "revoke", id_of(office), "--key", fleet.key, "--peer", laptop.address)
    laptop.stop()
    run_on(box.start(), "key", "replace", tmp_path / "new.key")
    laptop.start(peers=[box]).wait_for("trust", replaced=1)
    expect(event_of(laptop, "key", "list")["revoked"] == [], "it still shuts the office out")


def test_status_says_why_a_machine_is_shut_out(fleet):
    office = fleet.machine("office").start()
    stolen = enrol(fleet, "stolen").start(peers=[office])
    run_on(office, "revoke", id_of(stolen))
    unknown = enrol(fleet, "unknown", stolen.fleet.file).start(peers=[office])
    stolen.wait_for_log("has been revoked")
    unknown.wait_for_log("kestrel admit")
    for machine, reason in [(stolen, "has been revoked"), (unknown, "kestrel admit")]:
        wait_until(lambda machine=machine, reason=reason: reason in status_text(machine), reason)
        machine.stop()
        assert reason in run_on(machine, "status").stdout


@known_bug("a handshake carries the label before either end knows who the other is")
def test_a_revoked_machine_is_not_told_a_sites_label(fleet):
    office = fleet.machine("office").start()
    stolen = enrol(fleet, "stolen").start(peers=[office])
    run_on(office, "revoke", id_of(stolen))
    stolen.stop()
    office.stop()

    def reply_bytes(label):
        host, port = office.start("--site", label).address.split(":")
        with loopback_socket() as front, loopback_socket() as back:
            front.settimeout(PATIENCE_S)
            back.settimeout(PATIENCE_S)
            stolen.start(peers=["{}:{}".format(*front.getsockname())])
            back.sendto(front.recv(2000), (host, int(port)))
            reply = back.recv(2000)
        stolen.stop()
        office.stop()
        return len(reply)

    expect(reply_bytes("x" * 61) - reply_bytes("x") < 30, "its reply grows with the label")
