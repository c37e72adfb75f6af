"""Checks of stalls, sites and caps. Bytes are the kernel's count, not the peers' own."""

from collections.abc import Container

from .evidence import Findings, History
from .history import Record

EXCUSES = ("is stuck", "no contact answers")
CAP_WINDOW_S, CAP_FACTOR_MAX = 10, 1.1
COPIES_MAX = 1.5  # with headers and control: nearer to one copy than to two


def _bytes(traffic: Record, senders: Container[str], receivers: Container[str]) -> int:
    return sum(count for sender, receiver, count in traffic["flows"] if sender in senders and receiver in receivers)


def _machines(history: History) -> set[str]:
    return {start["machine"] for start in history.of("start")}


def _last_report(history: History, stalled: Record) -> Record:
    """Of the version that it was fetching. A peer that can still hear may have turned to the next."""
    return [report for report in history.before(stalled, "progress") if report["version"] == stalled["version"]][-1]


def stalls_are_real(history: History) -> Findings:
    """Otherwise the scenario has tested nothing."""
    for stalled in history.of("stalled"):
        history.tally["stalls"] += 1
        last = _last_report(history, stalled)
        if not 0 < last["saved_bytes"] < last["total_bytes"]:
            yield stalled, f"did not stall part of the way, but at {last['saved_bytes']} bytes"
        if any(claim["at"] > stalled["since"] for claim in history.before(stalled, "complete")):
            yield stalled, "completed a version during its stall"


def stalls_are_explained(history: History) -> Findings:
    for stalled in history.of("stalled"):
        lines = [line["text"] for line in history.before(stalled, "log") if line["at"] > stalled["since"]]
        if not stalled["paused"] and not any(excuse in line for line in lines for excuse in EXCUSES):
            yield stalled, "was cut off, and its log never said so"


def resuming_is_cheap(history: History) -> Findings:
    """What arrives after a stall is nearer to what the peer lacked than to a whole copy. Useless packets count too."""
    everyone = _machines(history)
    for stalled in history.of("stalled"):
        last = _last_report(history, stalled)
        for claim in history.after(stalled, "complete")[:1]:
            first = [r for r in history.of("traffic") if r["at"] <= stalled["at"]][-1]
            final = next(r for r in history.of("traffic") if r["at"] >= claim["at"])
            sent = _bytes(final, everyone, {stalled["machine"]}) - _bytes(first, everyone, {stalled["machine"]})
            arrived = round(sent * (1 - stalled["loss"] / 100))
            held = last["saved_bytes" if claim["version"] == last["version"] else "decoded_bytes"]
            useful = max(0, held - stalled["changed_bytes"])
            if useful > last["total_bytes"] / 3:  # or headers and control would outweigh it
                history.tally["resumptions metered"] += 1
                if arrived > last["total_bytes"] - useful / 2:
                    yield claim, f"had {useful} of {last['total_bytes']} bytes, and took in {arrived}"


def islands_share(history: History) -> Findings:
    """A machine that arrives in a cut-off site gets all that any member had decoded."""
    for late in history.of("latecomer"):
        reports = [r for r in history.of("progress") if r["machine"] in late["members"] and r["at"] <= late["since"]]
        there = max(report["decoded_bytes"] for report in reports)
        got = max((report["decoded_bytes"] for report in history.before(late, "progress")), default=0)
        if got < there:
            yield late, f"got {got} of the {there} bytes that its site had"


def _site(history: History, label: str) -> set[str]:
    return {meter["machine"] for meter in history.of("metered") if label and meter["site"] == label}


def caps_hold(history: History) -> Findings:
    counts = history.of("traffic")
    for meter in history.of("metered"):
        own, outside = {meter["machine"]}, _machines(history) - _site(history, meter["site"])
        for way, ends in {"up": (own, outside), "down": (outside, own)}.items():
            if way not in meter:
                continue
            history.tally["caps"] += 1
            rates = [
                ((_bytes(last, *ends) - _bytes(first, *ends)) / (last["at"] - first["at"]), last["at"])
                for first in counts
                for last in [count for count in counts if count["at"] >= first["at"] + CAP_WINDOW_S][:1]
            ]
            rate, at = max(rates)
            if rate > CAP_FACTOR_MAX * meter[way]:
                yield {**meter, "at": at}, f"used {rate / meter[way]:.2f} times its --{way} for {CAP_WINDOW_S} s"


def one_copy_crosses(history: History) -> Findings:
    for bill in history.of("bill"):
        site = _site(history, bill["site"])
        sent = _bytes(history.of("traffic")[-1], _machines(history) - site, site)
        copies = sent * (1 - bill["loss"] / 100) / sum(version["total_bytes"] for version in history.of("published"))
        history.tally["median copies into the site, in %"] = round(100 * copies)
        if copies > COPIES_MAX:
            yield bill, f"{copies:.2f} copies crossed into {bill['site']}"
