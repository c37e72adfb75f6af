"""Checks of what becomes of users' work and of operators' mistakes."""

from collections import defaultdict

from .command_checks import PRINT_LAG_S
from .evidence import Findings, History
from .history import LOGS, Record

RESTORES_MAX = 3  # of one file in one version


def no_write_is_lost(history: History) -> Findings:
    """All that one program was told is durable lies in one usable file."""
    for stock in history.of("stock"):
        works: dict[int, list[Record]] = defaultdict(list)
        for write in history.before(stock, "wrote"):
            works[write["work"]].append(write)
        for writes in works.values():
            history.tally["users' writes"] += len(writes)
            marks = {write["mark"] for write in writes}
            if not any(marks <= set(found) for found in stock["marks"].values()):
                what = f"the {writes[0]['how']} in {writes[0]['top']}"
                yield writes[-1], f"at {stock['at']:.0f} s no file has all of {what}: {sorted(marks)}"


def nothing_piles_up(history: History) -> Findings:
    for pestered in history.of("pestered"):
        if pestered["copies"] > RESTORES_MAX:
            yield pestered, f"set {pestered['copies']} copies of one file aside in one version"
    for stock in history.of("stock"):
        for name, kept in stock["kept"].items():
            if len(kept) > stock["trees_max"]:
                yield stock, f"keeps more than {stock['trees_max']} copies of {name}: {kept}"


def untouched_files_stay_out_of_aside(history: History) -> Findings:
    signed = {content for version in history.of("published") for content in version["snapshot"].values()} - {"folder"}
    for stock in history.of("stock"):
        history.tally["entries aside"] += len(stock["aside"])
        for entry, content in stock["aside"].items():
            if content in signed and not any(entry + log in stock["aside"] for log in LOGS):
                yield stock, f"set {entry} aside, though it has signed bytes"


def blunders_are_refused(history: History) -> Findings:
    for blunder in history.of("blunder"):
        history.tally["blunders"] += 1
        if blunder["code"] != 2:
            yield blunder, f"publish gave {blunder['code']} for a folder that is {blunder['mistake']}"


def obstacles_prevent_a_go(history: History) -> Findings:
    """A modified copy or a failing command, as `status` and the next view tell of it."""
    for obstacle in history.of("obstacle"):
        history.tally["obstacles"] += 1
        what = obstacle["obstacle"]
        if not any(status["modified" if what == "modified" else "obstacle"] for status in obstacle["statuses"]):
            yield obstacle, f"status is silent about the obstacle: {what}"
        for view in [view for view in history.of("view") if view["began"] >= obstacle["at"]][:1]:
            states = [row["state"] for row in view["peers"] if row["name"] == obstacle["machine"]]
            if view["verdict"] == "go" or not any(state.startswith(what) for state in states):
                yield obstacle, f"the view gives {view['verdict']} and {states} for the obstacle: {what}"


def withdrawn_work_prevents_a_go(history: History) -> Findings:
    for leftovers in history.of("leftovers"):
        history.tally["machines with withdrawn work"] += len(leftovers["holders"])
        for view in [view for view in history.of("view") if view["began"] >= leftovers["at"]][:1]:
            ready = {row["name"] for row in view["peers"] if row["state"] == "verified"} & set(leftovers["holders"])
            if view["verdict"] == "go" or ready:
                yield view, f"gives {view['verdict']}, and calls {sorted(ready)} verified, despite withdrawn files"


def a_go_follows_the_hooks(history: History) -> Findings:
    hooked = {start["machine"] for start in history.of("start") if "--on-complete" in start.get("arguments", [])}
    for view in history.of("view"):
        for version in view["versions"] if view["verdict"] == "go" else ():
            line = f"hook ends {version['name']} {version['version']} "
            for machine in sorted(hooked) if version["newest"] and not version.get("withdrawn") else ():
                logs = history.before({"machine": machine, "at": view["at"] + PRINT_LAG_S}, "log")
                if not any(log["text"].startswith(line) for log in logs):
                    yield (
                        view,
                        f"go, though {machine} has not run its command for {version['name']} {version['version']}",
                    )
