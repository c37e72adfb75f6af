"""Checks of what operators are told: by `status`, `fleet`, `import` and their `--on-complete` command."""

import itertools
import math
import re

from .evidence import TOTALS, Findings, History
from .history import Record

SILENT_AFTER_S = 20
PRINT_LAG_S = 0.5  # a peer's threads tell the fleet, the command and the standard output, in no set order
HOOK_STARTED_S = 1  # an attempt is recorded durably before it begins
HOOK_REPEATED_S = 5  # a command's first failure is followed by another run within this


def _same(a: Record, b: Record, *keys: str) -> bool:
    return all(a[key] == b[key] for key in keys)


def _statuses(history: History) -> list[Record]:
    """Of stopped machines."""
    return [{**r, **e} for r in history.of("command") for e in r["events"] if e["event"] == "status"]


def status_is_true(history: History) -> Findings:
    statuses = _statuses(history)
    yield from ((status, "status calls a stopped peer running") for status in statuses if status.get("running"))
    for glance in history.of("glance"):
        history.tally["live statuses"] += 1
        life = history.before(glance, "start", "listening", "exit")[-1]["kind"]
        if life != "start" and glance["running"] != (life == "listening"):
            yield glance, f"status gives running as {glance['running']}"
        signed = history.signed(glance)
        if glance["snapshot"] is not None and glance["snapshot"] != (signed and signed["snapshot"]):
            yield glance, f"status calls a wrong copy of {glance['name']} complete"
        earlier = [(report, glance) for report in history.before(glance, "progress")]
        later = [(glance, s) for s in statuses if s["machine"] == glance["machine"] and s["at"] > glance["at"]]
        for first, second in earlier + later:
            if not _same(first, second, "name", "version", "total_bytes") or history.before(second, "damage", "reset"):
                continue
            if fallen := [total for total in TOTALS if second[total] < first[total]]:
                yield second, f"{fallen} of {first['name']} fell, before or after a live status"
                break


def _has_completed(history: History, machine: str, bundle: Record, at: float) -> bool:
    """A peer that froze or died just then may not have printed it."""
    moment = {"machine": machine, "at": at + PRINT_LAG_S}
    claims = history.before(moment, "complete", "withdrawn")
    claims += [c for s in history.before(moment, "stick") for c in s["claims"]]
    if any(_same(claim, bundle, "name", "version") for claim in claims):
        return True
    reports = [r for r in history.before(moment, "progress") if _same(r, bundle, "name", "version")]
    return bool(reports) and reports[-1]["decoded_bytes"] == reports[-1]["total_bytes"]


def views_claim_no_more(history: History) -> Findings:
    """However the fleet fails, a view calls verified only what has been, and counts no machine twice for a go."""
    machines = {start["machine"] for start in history.of("start")}
    for view in history.of("view"):
        history.tally[f"views: {view['verdict']}"] += 1
        if (view["code"] == 0) != (view["verdict"] == "go"):
            yield view, f"fleet exited with {view['code']} for {view['verdict']}"
        for row in view["peers"]:
            for bundle in row["bundles"]:
                if bundle["verified"] and not _has_completed(history, row["name"], bundle, view["at"]):
                    yield view, f"calls {bundle['name']} {bundle['version']} verified on {row['name']}"
        newest = [version for version in view["versions"] if version["newest"]]
        holders = [m for m in machines if all(_has_completed(history, m, version, view["at"]) for version in newest)]
        if view["verdict"] == "go" and len(holders) < view["expected"]:
            yield view, f"go, though only {len(holders)} of {view['expected']} machines ever held the newest versions"


def _holds_newest(history: History, moment: Record) -> bool:
    numbers: dict[str, int] = {}
    for version in history.of("published"):
        if version["at"] <= moment["at"]:
            numbers[version["name"]] = max(version["version"], numbers.get(version["name"], 0))
    last = {record["name"]: record for record in history.before(moment, "progress", "complete")}
    return numbers == {name: record["version"] for name, record in last.items() if record["kind"] == "complete"}


def steady_views_are_exact(history: History) -> Findings:
    for view in history.of("view"):
        if not view["steady"]:
            continue
        history.tally["steady views"] += 1
        holders = 0
        for machine in sorted({start["machine"] for start in history.of("start")}):
            moment = {**view, "machine": machine}
            holders += (holds := _holds_newest(history, moment))
            states = {row["state"] for row in view["peers"] if row["name"] == machine}
            life = history.before(moment, "start", "exit")[-1:]
            dead = any(r["kind"] == "exit" and view["began"] - r["at"] > SILENT_AFTER_S + 5 for r in life)
            if holds != ("verified" in states) or (dead and not holds and states != {"silent"}):
                yield moment, f"is shown as {sorted(states)}, but {'holds' if holds else 'lacks'} the newest versions"
        if (view["verdict"] == "go") != (holders >= view["expected"]):
            yield view, f"{view['verdict']}, while {holders} of {view['expected']} machines hold the newest versions"


def _by_its_link(text: str, name: str, number: str = "[0-9]+") -> str:
    """Puts OUT/NAME for the real place of a tree of that version. One that has been adopted has the number 0."""
    return re.sub(rf"/_versions/{name}/(?:{number}|0)-[0-9a-f]{{24}}/{name}\b", f"/{name}", text)


def _hooks(history: History, *edges: str) -> list[Record]:
    """The lines that siege.HOOK prints as it "begins", and as it "ends" well or "fails"."""
    hooks = []
    killed: dict[str, bool] = {}  # by the records' order, since a line and the kill after it can have the same time
    for record in history.of("start", "signal", "log"):
        if record["kind"] != "log":
            killed[record["machine"]] = record.get("signal") == "SIGKILL"
        elif (words := record["text"].split(" ", 5))[:2] in (["hook", edge] for edge in edges):
            about = {"name": words[2], "version": int(words[3]), "content_hash": words[4]}
            about |= {"folder": words[5], "path": _by_its_link(words[5], words[2], words[3])}
            hooks.append({**record, **about, "after_kill": killed.get(record["machine"], False)})
    return hooks


def _interrupted(history: History, record: Record, until: float) -> bool:
    """Its process was killed, or frozen, by then."""
    began = history.before(record, "start")[-1]
    marks = [r for r in history.after(began, "pause", "resume", "signal") if r["at"] <= until]
    frozen = [r["kind"] == "pause" for r in marks if r["kind"] != "signal" and r["at"] <= record["at"]][-1:]
    return any(frozen) or any(
        r.get("signal") == "SIGKILL" or (r["kind"] == "pause" and r["at"] > record["at"]) for r in marks
    )


def _printed_by(history: History, claim: Record) -> float:
    """By the peer's own clock, set by its most promptly recorded event. A claim's `at` includes its snapshot."""
    began = history.before(claim, "start")[-1]["at"]
    events = [r for r in history.before(claim, "listening", "progress", "complete", "withdrawn") if r["at"] >= began]
    return float(min(event["at"] - event["uptime_s"] for event in events) + claim["uptime_s"])


def _successors(history: History, claim: Record) -> list[Record]:
    """What that machine completed or withdrew in its place."""
    mine = [r for r in history.of("complete", "withdrawn") if _same(r, claim, "machine", "name")]
    later = itertools.dropwhile(lambda record: record is not claim, mine)
    return [r for r in later if (r["version"], r.get("content_hash")) != (claim["version"], claim["content_hash"])]


def _replaced_while_waiting(history: History, claim: Record) -> bool:
    """The same process replaced that version at once, or before an earlier command had ended and been recorded."""
    began = history.before(claim, "start")[-1]["at"]
    until = min((ended["at"] for ended in history.after(claim, "exit")), default=math.inf)
    begins, ends = (
        [hook for hook in _hooks(history, *edges) if _same(hook, claim, "machine") and began <= hook["at"] <= until]
        for edges in (["begins"], ["ends", "fails"])
    )
    if any(_same(hook, claim, "name", "version", "content_hash") for hook in begins):
        return False
    moments = [_printed_by(history, c) for c in _successors(history, claim) if c["at"] <= until][:1]
    moments = sorted(moments + [at for at in history.withdrawn_at(claim) if at <= until])[:1]
    recorded = [r for r in history.of("hook") if _same(r, claim, "machine") and began <= r["at"] <= until]
    runs = [*zip(begins, ends, strict=False), *zip(begins, recorded, strict=False)]
    at_once = any(moment - _printed_by(history, claim) < HOOK_STARTED_S for moment in moments)
    return at_once or any(begin["at"] <= moment <= end["at"] for moment in moments for begin, end in runs)


def _no_time_to_repeat(history: History, claim: Record) -> bool:
    """Its command failed or was spoiled, and soon afterwards the version was replaced or the history ended."""
    fails = [
        f for f in _hooks(history, "fails", "ends") if _same(f, claim, "machine", "name", "version", "content_hash")
    ]
    fails = [f for f in fails if f in _hooks(history, "fails") or _spoiled_by_the_recorder(history, f)]
    unrecorded = f"--on-complete for {claim['name']} v{claim['version']}: cannot"  # so the attempt never began
    fails += [log for log in history.after(claim, "log") if unrecorded in log["text"] and "No space" in log["text"]]
    if not fails:
        return False
    later = [c for c in history.after(claim, "complete", "withdrawn") if _same(c, claim, "name")]
    until = min((_printed_by(history, c) for c in _successors(history, claim)), default=history.records[-1]["at"])
    until = min([until, *history.withdrawn_at(claim)])
    upsets = history.after(claim, "signal", "pause", "damage")
    return until - fails[0]["at"] < HOOK_REPEATED_S or (bool(later) and any(r["at"] < until for r in upsets))


def hooks_follow_completions(history: History) -> Findings:
    """A command succeeds for each completed version and no other, unless a later one came before its turn."""
    ends = [end for end in _hooks(history, "ends") if not _spoiled_by_the_recorder(history, end)]
    for hook in _hooks(history, "begins"):
        history.tally["hooks"] += 1
        claims = [c for c in history.of("complete") if _same(c, hook, "machine", "name")]
        claims = [claim for claim in claims if _printed_by(history, claim) <= hook["at"] + PRINT_LAG_S]
        announced = any(_same(claim, hook, "name", "version", "content_hash", "path") for claim in claims)
        if not announced and not _interrupted(history, hook, hook["at"] + PRINT_LAG_S):
            yield hook, f"ran the command for {hook['name']} {hook['version']} at {hook['path']}, which is not complete"
    for claim in history.of("complete"):
        if "--on-complete" not in history.before(claim, "start")[-1].get("arguments", []):
            continue
        whole = [end for end in ends if _same(end, claim, "machine", "name") and not end["after_kill"]]
        if any(_same(end, claim, "version", "content_hash") for end in whole):
            continue
        killed = any(ended["code"] == -9 for ended in history.after(claim, "exit")[:1])
        if killed and any(end["at"] > claim["at"] for end in whole):
            history.tally["hooks overtaken after a crash"] += 1
        elif _replaced_while_waiting(history, claim):
            history.tally["hooks overtaken while waiting"] += 1
        elif _no_time_to_repeat(history, claim):
            history.tally["hooks overtaken after a failure"] += 1
        else:
            yield claim, f"never ran the command to its end for {claim['name']} {claim['version']}"


def _killed_before_recording(history: History, end: Record) -> bool:
    """The peer syncs a command's work, records its success, and then prints a `hook` event. Others run meanwhile."""
    events = [e for e in history.of("hook") if _same(e, end, "machine", "name", "version") and e["exit_code"] == 0]
    exited_at = min((ended["at"] for ended in history.after(end, "exit")), default=math.inf)
    began = history.before(end, "start")[-1]["at"]
    signals = history.before({**end, "at": exited_at}, "signal")
    killed = any(r["signal"] == "SIGKILL" and r["at"] >= began for r in signals)
    return killed and not any(began <= e["at"] <= exited_at for e in events)


def _spoiled_by_the_recorder(history: History, end: Record) -> bool:
    """The recorder changed a signed file of that very copy during the run, and the peer refused the run for that."""
    began = max(b["at"] for b in _hooks(history, "begins") if _same(b, end, "machine") and b["at"] <= end["at"])
    refusal = f"--on-complete for {end['name']} v{end['version']}: its run does not count"
    runs = [b["at"] for b in _hooks(history, "begins") if _same(b, end, "machine", "name") and b["at"] > end["at"]]
    until = min(runs, default=math.inf)
    later = [r for r in history.of("log", "hook") if _same(r, end, "machine") and end["at"] <= r["at"] < until]
    verdict = next((r for r in later if r.get("name") == end["name"] or refusal in r.get("text", "")), None)
    if verdict is None or verdict["kind"] == "hook":
        return False
    harms = [h for h in history.of("damage") if h.get("top") == end["path"] and h["how"] != "add"]
    return any(began - PRINT_LAG_S <= harm["at"] <= verdict["at"] + PRINT_LAG_S for harm in harms)


def _follows_a_repair(history: History, hook: Record, end: Record) -> bool:
    """The version has a new folder. For each one since `end`, the recorder has harmed or taken the copy anew."""
    version = ("machine", "name", "version", "content_hash")
    runs = [run for run in _hooks(history, "begins") if _same(run, hook, *version) and run["at"] <= hook["at"]]
    earlier = [run for run in runs if run["at"] <= end["at"]]
    if hook["folder"] in {run["folder"] for run in earlier}:
        return False
    # The folder of `end` came after the last run in another. The first came after other versions had been completed.
    moments = [run["at"] for run in earlier if run["folder"] != end["folder"]]
    others = [c for c in history.before(end, "complete") if _same(c, end, "name") and not _same(c, end, *version)]
    since = max([*moments, *(_printed_by(history, c) for c in others if c["version"] < end["version"])], default=0)
    harms = [h for h in history.before(hook, "damage") if h.get("top") in (end["path"], hook["path"])]
    folders = {run["folder"] for run in runs if run["at"] > end["at"]} - {end["folder"]}
    resets = [r for r in history.before(hook, "reset") if r["place"] == "out" and r["at"] > end["at"]]
    return len(folders) <= len(resets) + len([harm for harm in harms if harm["at"] >= since - PRINT_LAG_S])


def hooks_run_once(history: History) -> Findings:
    """One at a time, and never again after a success on a whole copy, unless a repair has replaced that."""
    begins, ends = _hooks(history, "begins"), _hooks(history, "ends")
    for hook in begins:
        started_at = history.before(hook, "start")[-1]["at"]
        begun, ended = (
            sum(other["machine"] == hook["machine"] and started_at <= other["at"] <= hook["at"] for other in edges)
            for edges in (begins, _hooks(history, "ends", "fails"))
        )
        if begun > ended + 1:
            yield hook, "ran two commands at once"
        if any(harm["place"] in ("state", "disk") for harm in history.before(hook, "damage", "reset")):
            continue
        for end in ends:
            earlier = end["at"] < hook["at"] and _same(end, hook, "machine", "name", "version", "content_hash")
            if not earlier or _spoiled_by_the_recorder(history, end) or _follows_a_repair(history, hook, end):
                continue
            if end["at"] > started_at or not _killed_before_recording(history, end):
                yield hook, f"ran the command again for {hook['name']} {hook['version']}"


def _repair_must_wait(stick: Record, version: Record) -> bool:
    """That very version is installed, and the import names a changed file in it that a user's program has open."""
    tops = [known["path"] for known in stick["knew"] if _same(known, version, "version", "content_hash")]
    log = _by_its_link(stick.get("log", ""), version["name"])
    named = [path for path in stick.get("open", []) if f'"{path}"' in log and "still has" in log]
    return any(f"{path}/".startswith(f"{top}/") for top in tops for path in named)


def _switch_must_wait(stick: Record, version: Record) -> bool:
    """The import names a database of that bundle which a user's program has open."""
    held, log = stick.get("open_databases", []), _by_its_link(stick.get("log", ""), version["name"])
    named = [path for path in held if f'has the database "{path}" open' in log]
    return any(f"/out/{version['name']}/" in f"{path}/" for path in named)


def _names_withdrawn_files(stick: Record) -> bool:
    """The import gives 1, and names a file of a withdrawn version that the recorder has found there too."""
    return stick["code"] == 1 and any(f'"{path}"' in stick["log"] for path in stick.get("withdrawn_files", []))


def _stays_behind(stick: Record) -> bool:
    """The machine had the stick's version installed already, and knew of a later one. That must give 1."""
    return any(
        known["version"] > claim["version"] == known.get("older_version") and not known["complete"]
        for claim in stick["claims"]
        for known in stick["knew"]
    )


def sticks_carry_versions(history: History) -> Findings:
    for stick in history.of("stick"):
        history.tally["imports that installed" if stick["claims"] else "imports that did not"] += 1
        for claim in stick["claims"]:
            signed = history.signed(claim)
            if signed is None or history.wrong_entries({**claim, **stick}, signed["snapshot"]):
                yield stick, f"import calls a wrong copy of {claim['name']} {claim['version']} complete"
        behind = _stays_behind(stick)
        is_right = stick["code"] == 1 if behind else (stick["code"] == 0) == bool(stick["claims"])
        if not is_right and not _names_withdrawn_files(stick):
            yield stick, f"import exited with {stick['code']} after {len(stick['claims'])} completions"
        for version in stick["exported"]:
            others = [known for known in stick["knew"] if not _same(known, version, "version", "content_hash")]
            if stick["claims"] and not behind and any(known["version"] > version["version"] for known in others):
                yield stick, f"import took {version['name']} back to version {version['version']}"
            due = stick["sound"] and all(known["version"] < version["version"] for known in others)
            if (
                due
                and not stick["claims"]
                and not (_repair_must_wait(stick, version) or _switch_must_wait(stick, version))
            ):
                yield stick, f"import refused a sound export of {version['name']} {version['version']}"
