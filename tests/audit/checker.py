"""Judges a history against each promise. It runs nothing, and reads nothing but the history."""

import itertools
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import PurePath

from . import command_checks, traffic_checks, work_checks
from .evidence import TOTALS, Findings, History, affected
from .history import Record, Snapshot, differences, unnamed_damage

SYMBOL_BYTES = 1376
LOSS_FACTOR_MAX = 1.5
REPLACED = "replaces this one"  # costs a version its packets, and none of its decoded bytes
UNFINISHED_KEPT = 4  # versions of a bundle, unless the disk is full
EXIT_CODES = {"SIGKILL": [-9], "SIGTERM": [0, -15]}  # a SIGTERM in the first instants finds no handler yet


@dataclass(frozen=True)
class Violation:
    check: str
    record: Record
    what: str

    def __str__(self) -> str:
        return f"{self.check}: {self.record['machine'] or 'the fleet'} at {self.record['at']:.2f} s: {self.what}"


def complete_is_right(history: History) -> Findings:
    for claim in history.of("complete"):
        history.tally["completions"] += 1
        if (signed := history.signed(claim)) is None:
            yield claim, f"complete with a number and hash that nobody published: {claim['content_hash']}"
        elif wrong := history.wrong_entries(claim, signed["snapshot"]):
            if set(wrong) <= history.just_changed(claim):
                history.tally["changed during the report"] += 1
            elif _overtaken(history, claim):
                history.tally["replaced before the snapshot"] += 1
            else:
                yield claim, f"{claim['name']} {claim['version']} is complete, but these differ: {wrong}"


def _overtaken(history: History, claim: Record) -> bool:
    """The peer's next version was already in place, or the bundle gone, when the recorder read the event."""
    # A recorder that is behind may read a later line of the log before the event.
    said = {**claim, "at": min(claim["at"], history.before(claim, "start")[-1]["at"] + claim["uptime_s"])}
    if not claim["snapshot"] and any(at - claim["at"] < 1 for at in history.withdrawn_at(said, removed=True)):
        return True
    mine = [r for r in history.of("complete", "withdrawn") if all(r[key] == claim[key] for key in ("machine", "name"))]
    following = next((later for earlier, later in itertools.pairwise(mine) if earlier is claim), None)
    signed = following and following["at"] - claim["at"] < 1 and history.signed(following)
    return bool(signed and signed["snapshot"] == claim["snapshot"])


def verify_is_right(history: History) -> Findings:
    for verdict in history.of("verdict"):
        history.tally["verdicts"] += 1
        signed = history.signed(verdict)
        if verdict["ok"] and (signed is None or history.wrong_entries(verdict, signed["snapshot"])):
            yield verdict, f"verify passed a wrong copy of {verdict['name']}"
        if verdict["differences"] and signed and signed["snapshot"] == verdict["snapshot"]:
            yield verdict, f"verify found differences in a right copy of {verdict['name']}"
    for command in history.of("command"):
        if command["code"] == 0 and any(event.get("ok") is False for event in command["events"]):
            yield command, "verify exited with 0 after a failed verdict"


def _reports(history: History) -> Iterator[Record]:
    """Every record in order, with what `status` and `import` say of progress as records of their own."""
    for record in history.records:
        yield record
        if record["kind"] == "command":
            events = [e for e in record["events"] if e["event"] in ("status", "discarded")]
            yield from ({**record, **e, "kind": e["event"]} for e in events)


def progress_never_falls(history: History) -> Findings:
    # By machine, then by name, number, size and total.
    floors: dict[str, dict[tuple[str, int, int, str], int]] = defaultdict(dict)
    for record in _reports(history):
        floor = floors[record["machine"]]
        if record["kind"] == "reset" and record["place"] == "state":
            floor.clear()
        elif record["kind"] == "discarded":
            totals = ("saved_bytes",) if REPLACED in record["reason"] else TOTALS
            for key in floor:
                if key[:2] == (record["name"], record["version"]) and key[3] in totals:
                    floor[key] -= record["bytes"]
        elif record["kind"] in ("progress", "status"):
            history.tally["progress reports"] += 1
            if not record["decoded_bytes"] <= record["saved_bytes"] <= record["total_bytes"]:
                yield record, "decoded, saved and total bytes are out of order"
            for total in TOTALS:
                key = (record["name"], record["version"], record["total_bytes"], total)
                if record[total] < floor.get(key, 0):
                    yield record, f"{record['kind']} of {key[0]} {key[1]}: {total} {floor[key]} -> {record[total]}"
                floor[key] = record[total]


def _replaced(history: History, loss: Record) -> bool:
    """Whether it says that another version has taken over, and there is one that could."""
    signed = [v for v in history.of("published", "withdrawal") if v["name"] == loss["name"] and v["at"] <= loss["at"]]
    rivals = [version for version in signed if version["version"] >= loss["version"]]
    crowded_out = "room is needed" in loss["reason"] and len(signed) > UNFINISHED_KEPT
    return len(rivals) > 1 and (REPLACED in loss["reason"] or crowded_out)


def losses_have_a_cause(history: History) -> Findings:
    for loss in _reports(history):
        if loss["kind"] == "discarded" and not history.before(loss, "damage", "reset") and not _replaced(history, loss):
            yield loss, f"discarded {loss['bytes']} bytes from a sound disk: {loss['reason']}"


def saved_packets_count(history: History) -> Findings:
    """A process needs only the rank that its first report lacked, so what it called saved really was."""
    firsts: dict[tuple[str, float, str, int, int], Record] = {}
    for report in history.of("progress"):
        if history.before(report, "damage", "reset"):
            continue
        began = history.before(report, "start")[-1]["at"]
        key = (report["machine"], began, report["name"], report["version"], report["total_bytes"])
        first = firsts.setdefault(key, report)
        history.tally["resumed downloads"] += first is report and 0 < first["saved_bytes"] < first["total_bytes"]
        # The index, lists of chunks, and the padding of each segment's last symbol.
        allowance = 16 * SYMBOL_BYTES + report["total_bytes"] // 50
        fetched = (report["packets_innovative"] - first["packets_innovative"]) * SYMBOL_BYTES
        if fetched > (lacked := first["total_bytes"] - first["saved_bytes"]) + allowance:
            yield report, f"lacked {lacked} bytes of {report['name']} {report['version']}, yet fetched {fetched}"
            del firsts[key]


def decodings_are_clean(history: History) -> Findings:
    """No member lies, so a decoding can be wrong only if versions were mixed or damaged bytes were served."""
    for record in history.of("culprit"):
        yield record, f"an honest member was blamed: {record['reason']}"
    for record in (report for report in _reports(history) if report["kind"] in ("discarded", "progress")):
        if "failed its hash" in record.get("reason", "") or record.get("phase") == "bad data":
            yield record, f"a segment of {record['name']} {record['version']} decoded wrongly"


def installed_is_one_version(history: History) -> Findings:
    installed: set[tuple[str, str]] = set()
    for record in history.of("look", "complete"):
        key = (record["machine"], record["name"])
        if record["kind"] == "complete":
            installed |= {key} if PurePath(record["path"]).parent.name == "out" else set()
        elif not history.before(record, "reset") and (record["snapshot"] or key in installed):
            history.tally["looks"] += 1
            touched = {entry for change in history.before(record, "damage") for entry in affected(change)}
            versions = [v for v in history.of("published", "withdrawal") if v["name"] == record["name"]]
            if not any(set(differences(record["snapshot"], v["snapshot"])) <= touched for v in versions):
                yield record, f"{record['name']} is not one whole version"


def downloads_are_signed(history: History) -> Findings:
    for got in history.of("download"):
        history.tally["downloads"] += 1
        tagged = [v for v in history.of("published") if v["content_hash"].startswith(got["tag"])]
        if not any(version["snapshot"].get(got["entry"], "").endswith(got["digest"]) for version in tagged):
            yield got, f"{got['name']}/{got['entry']} is not that of the version which its ETag names"


def downloads_are_public(history: History) -> Findings:
    """Nothing private, and nothing that the machine had reported as withdrawn when it was asked."""
    for asked in history.of("download", "refusal"):
        versions = history.published(asked["name"])
        since = max((reset["at"] for reset in history.before(asked, "reset")), default=0)
        ends = [e for e in history.before(asked, "withdrawn") if e["name"] == asked["name"] and e["at"] > since]
        history.tally["requests for private bundles"] += any(version.get("private") for version in versions)
        history.tally["requests after a withdrawal"] += bool(ends)
        tagged = [v for v in versions if "tag" in asked and v["content_hash"].startswith(asked["tag"])]
        if tagged and all(v.get("private") or any(v["version"] < e["version"] for e in ends) for v in tagged):
            yield asked, f"{asked['name']}/{asked['entry']} was served, though it is private or withdrawn"


def pushes_are_held(history: History) -> Findings:
    for push in history.of("push"):
        history.tally["pushes"] += 1
        if push["code"] != 0 or not any(push["signed"].items() <= copy.items() for copy in push["copies"]):
            yield push, f"--push exited with {push['code']} in a sound fleet, or before another machine had a copy"


def versions_never_go_back(history: History) -> Findings:
    newest: dict[str, dict[str, int]] = defaultdict(dict)
    for record in history.of("progress", "complete", "withdrawn", "reset"):
        numbers = newest[record["machine"]]
        if record["kind"] == "reset":
            if record["place"] == "state":
                numbers.clear()
            continue
        if record["version"] < numbers.get(record["name"], 0):
            yield record, f"{record['name']} went from version {numbers[record['name']]} to {record['version']}"
        if record["kind"] != "progress":  # a peer may leave an unfinished version for an older one
            numbers[record["name"]] = record["version"]


def everyone_finishes(history: History) -> Findings:
    """Once the faults stop, all hold the same newest version of each bundle."""
    for calm, settled in zip(history.of("calm"), history.of("settled"), strict=False):
        if not settled["in_time"]:
            yield settled, "had not finished when the wait ran out"
        held = {(r["machine"], r["name"]): r for r in history.of("holds") if calm["at"] <= r["at"] <= settled["at"]}
        for name in sorted({version["name"] for version in history.of("published")}):
            versions = [version for version in history.published(name) if version["at"] <= calm["at"]]
            number = max(version["version"] for version in versions)
            newest = [version for version in versions if version["version"] == number]
            hashes: set[str] = set()
            for machine in sorted({start["machine"] for start in history.of("start")}):
                snapshot = held[machine, name]["snapshot"] if (machine, name) in held else {}
                matching = {v["content_hash"] for v in newest if v["snapshot"].items() <= snapshot.items()}
                if not matching:
                    yield {**settled, "machine": machine}, f"never finished {name} {number}"
                hashes |= matching
            if len(hashes) > 1:
                yield settled, f"is split between two heads of {name} {number}"
    if history.records[-1]["kind"] != "end":
        yield history.records[-1], "the history is cut short"


def peers_keep_running(history: History) -> Findings:
    for ended in history.of("exit"):
        asked = history.before(ended, "start", "signal")[-1].get("signal", "no signal")
        if ended["code"] == 2 and _first_start_lacks_its_seed(history, ended):
            history.tally["first starts without their seed"] += 1
        elif ended["code"] not in EXIT_CODES.get(asked, []):
            yield ended, f"exited with {ended['code']} after {asked}"


def _first_start_lacks_its_seed(history: History, ended: Record) -> bool:
    """That is refused as a slip. A start after the state folder was wiped is a first one too."""
    start = history.before(ended, "start")[-1]
    lives = [r for r in history.before(start, "listening", "reset") if r.get("place") != "out"]
    harms = [r for r in history.before(start, "damage", "mend") if r["top"].endswith("/seed")]
    is_gone = any(harm.get("how") == "delete" and harm["entry"] == "." for harm in harms[-1:])
    return is_gone and all(life.get("how") == "wiped" for life in lives[-1:])


def loss_costs_little(history: History) -> Findings:
    medians = {}
    for heat in history.of("heat"):
        times = {r["machine"]: r["at"] - heat["at"] for r in reversed(history.of("complete"))}
        if missing := [peer for peer in heat["peers"] if peer not in times]:
            yield heat, f"never finished: {missing}"
            return
        medians[heat["loss"]] = statistics.median(times[peer] for peer in heat["peers"])
        history.tally[f"median ms at {heat['loss']}% loss"] = round(1000 * medians[heat["loss"]])
    if len(medians) == 2 and (factor := medians[30] / medians[0]) > LOSS_FACTOR_MAX:
        yield history.of("heat")[-1], f"30% loss took {factor:.2f} times as long as none"


def sources_are_untouched(history: History) -> Findings:
    known: dict[str, Snapshot] = {}
    for record in history.of("source"):
        if not record["by_recorder"] and (wrong := differences(record["snapshot"], known[record["path"]])):
            yield record, f"a peer changed {wrong} in {record['path']}"
        known[record["path"]] = record["snapshot"]


def damage_is_named(history: History) -> Findings:
    for noticed in history.of("noticed"):
        window = [r for r in history.records[noticed["since"] :] if r["at"] <= noticed["at"]]
        history.tally["damage to name"] += sum(record["kind"] == "damage" for record in window)
        for change in unnamed_damage(window):
            yield change, f"never named {change['top']}/{change['entry']} after {change['how']}"


def users_files_are_kept(history: History) -> Findings:
    """What a user wrote under an installed name is still somewhere in the output folder."""
    for remains in history.of("remains"):
        changes = history.before(remains, "damage", "reset")
        digests = {content.split()[-1] for content in remains["contents"]}
        for i, change in enumerate(changes):
            if change["place"] != "installed" or change["how"] not in ("add", "edit", "append") or not change["left"]:
                continue
            if any(later["place"] == "out" or later.get("entry") == change["entry"] for later in changes[i + 1 :]):
                continue
            history.tally["users' files"] += 1
            if change["left"].split()[-1] not in digests:
                yield change, f"lost the user's {change['how']} of {change['top']}/{change['entry']}"


CHECKS: list[Callable[[History], Findings]] = [
    complete_is_right,
    verify_is_right,
    progress_never_falls,
    losses_have_a_cause,
    saved_packets_count,
    decodings_are_clean,
    installed_is_one_version,
    downloads_are_signed,
    downloads_are_public,
    pushes_are_held,
    versions_never_go_back,
    everyone_finishes,
    peers_keep_running,
    loss_costs_little,
    sources_are_untouched,
    damage_is_named,
    users_files_are_kept,
    command_checks.status_is_true,
    command_checks.views_claim_no_more,
    command_checks.steady_views_are_exact,
    command_checks.hooks_follow_completions,
    command_checks.hooks_run_once,
    command_checks.sticks_carry_versions,
    work_checks.no_write_is_lost,
    work_checks.nothing_piles_up,
    work_checks.untouched_files_stay_out_of_aside,
    work_checks.blunders_are_refused,
    work_checks.obstacles_prevent_a_go,
    work_checks.withdrawn_work_prevents_a_go,
    work_checks.a_go_follows_the_hooks,
    traffic_checks.stalls_are_real,
    traffic_checks.stalls_are_explained,
    traffic_checks.resuming_is_cheap,
    traffic_checks.islands_share,
    traffic_checks.caps_hold,
    traffic_checks.one_copy_crosses,
]


def judge(records: list[Record]) -> tuple[list[Violation], Counter[str]]:
    history = History(records)
    violations = [Violation(check.__name__, *finding) for check in CHECKS for finding in check(history)]
    history.tally.update(
        record["kind"] for record in history.of("signal", "power cut", "pause", "damage", "reset", "published")
    )
    history.tally["cut"] = sum(bool(record["ways"]) for record in history.of("cut"))
    return violations, history.tally
