"""Drives that have no links or ignore letter case, such as a card with exFAT."""

from harness import wait_until


def name_of(machine, name="maps"):
    """The path by which programs find a bundle that has been installed, on a drive of any kind."""
    link = machine.state / "links" / name
    return link if link.exists() else machine.out / name


def like_the_service(machine):
    """Its peers may not examine other programs, so where letter case is ignored they keep old files until a restart."""
    command = machine.command
    machine.command = lambda *words, **options: ["setpriv", "--bounding-set=-sys_ptrace", *command(*words, **options)]
    return machine


def pass_a_restart(machine, out=None, **launch_options):
    """Starts its peer again as if the machine had been restarted, once the peer keeps old files until then."""
    wait_until(lambda: "once this machine has been restarted" in machine.log(), "the peer to wait for a restart")
    machine.stop()
    for memo in (out or machine.out).glob(".kestrel/*.boot"):
        memo.write_text("an earlier start of the machine")
    machine.launch(machine.process.args, **launch_options)
    machine.address = machine.wait_for("listening")["address"]
