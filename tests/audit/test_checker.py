"""Each check passes a sound history, and catches one in which its promise is broken."""

import pytest

from .checker import CHECKS, judge
from .evidence import EMPTY_FILE

ONE = {".": "folder", "a": "file a1", "b": "file b1"}
TWO = {".": "folder", "a": "file a2", "b": "file b2"}
MIXED = {**TWO, "a": ONE["a"]}
TOTAL = 1_000_000


def record(kind, machine="peer", **fields):
    return {"kind": kind, "machine": machine, **fields}


def version(number):
    return {"name": "maps", "version": number, "content_hash": f"hash{number}", "total_bytes": TOTAL}


def progress(decoded, saved=None, innovative=0, number=2, phase="receiving"):
    totals = {"decoded_bytes": decoded, "saved_bytes": saved or decoded, "packets_innovative": innovative}
    return record("progress", **version(number), **totals, phase=phase)


def complete(snapshot, number=2, machine="peer", **fields):
    return record("complete", machine, **version(number) | fields, snapshot=snapshot, path="/peer/out/maps")


def status(decoded):
    return record("command", code=0, events=[{**progress(decoded), "event": "status"}])


def damage(entry="a", how="edit", place="installed", **fields):
    return record("damage", place=place, how=how, top="/peer/out/maps", entry=entry, left="file mine", **fields)


def discarded(count, reason="a differs"):
    return record("discarded", name="maps", version=2, bytes=count, reason=reason)


def imported(event):
    return record("command", code=0, events=[{**event, "event": event["kind"]}])


def verdict(ok, snapshot):
    return record("verdict", **version(2), ok=ok, differences=int(not ok), snapshot=snapshot)


def settled(in_time=True, **held):
    holds = [record("holds", machine, name="maps", snapshot=snapshot) for machine, snapshot in held.items()]
    return [record("calm", None), *holds, record("settled", None, in_time=in_time)]


def race(slow_s):
    heats = [
        record("heat", None, loss=0, peers=["fast"], at=100),
        record("heat", None, loss=30, peers=["slow"], at=200),
    ]
    starts = [record("start", "fast", at=100), record("start", "slow", at=200)]
    return [*heats, *starts, complete(TWO, 2, "fast", at=110), complete(TWO, 2, "slow", at=200 + slow_s)]


def source(snapshot, by_recorder):
    return record("source", None, path="/maps", snapshot=snapshot, by_recorder=by_recorder)


def look(snapshot):
    return record("look", name="maps", snapshot=snapshot)


def download(tag, digest):
    return record("download", name="maps", entry="a", tag=tag, digest=digest)


def push(*copies):
    return record("push", "builder", code=0, signed=TWO, copies=copies)


def broken_checks(*records):
    """Records are a second apart unless they have a time. The peer starts at 2 s."""
    published = [record("published", "office", **version(n), snapshot=s) for n, s in [(1, ONE), (2, TWO)]]
    timed = [{"at": i, **r} for i, r in enumerate([*published, record("start"), *records, record("end", None)])]
    return {violation.check for violation in judge([{"uptime_s": r["at"] - 2, **r} for r in timed])[0]}


def glance(decoded, running=True, snapshot=None):
    return {**progress(decoded), "kind": "glance", "running": running, "snapshot": snapshot}


def view(verdict, *states, expected=1, steady=False, number=2):
    rows = [{"name": "peer", "state": s, "bundles": [{**version(number), "verified": s == "verified"}]} for s in states]
    about = {"verdict": verdict, "code": int(verdict != "go"), "expected": expected, "steady": steady, "began": 50}
    return record("view", None, **about, peers=rows, versions=[{**version(number), "newest": True}])


def hook(*edges, number=2, name="maps"):
    return [record("log", text=f"hook {edge} {name} {number} hash{number} /peer/out/{name}") for edge in edges]


def hook_in_home(number):
    return record("log", text=f"hook begins maps 2 hash2 /peer/out/_versions/maps/{number}-{'a' * 24}/maps")


def at_once(at, *records):
    return [{**r, "at": at} for r in records]


def stick(snapshot=None, sound=True, knew=1):
    claims = [complete(snapshot)] if snapshot else []
    about = {"exported": [version(2)], "sound": sound, "knew": [{**version(knew), "path": None}]}
    return record("stick", **about, claims=claims, code=int(not claims))


def stale_stick(older, code):
    return stick(TWO) | {"knew": [version(3) | {"complete": False, "older_version": older}], "code": code}


def busy_stick(knew=2, held="/out/maps/a", named="/out/maps/a"):
    log = f'"{named}" has been changed, and a program still has it open'
    return stick() | {"knew": [version(knew) | {"path": "/out/maps"}], "open": [held], "log": log}


def barred_stick(databases):
    log = 'a program has the database "/out/maps/a" open for writing'
    return busy_stick(knew=1) | {"open_databases": databases, "log": log}


def traffic(count, **fields):
    return record("traffic", None, flows=[["office", "peer", count]], **fields)


def stalled(paused=True):
    return record("stalled", since=0, version=2, changed_bytes=0, paused=paused, loss=0)


def resumed(count):
    return [OFFICE, progress(600_000), traffic(0), stalled(), complete(TWO), traffic(count)]


def latecomer(decoded):
    member = {**progress(9), "machine": "member"}
    return [
        {**OFFICE, "machine": "member"},
        member,
        progress(decoded),
        record("latecomer", members=["member"], since=9),
    ]


def metered(count, **caps):
    return [OFFICE, record("metered", site="camp", **caps), traffic(0, at=10), traffic(count, at=20)]


def wrote(mark):
    return record("wrote", work=1, how="append", top="/peer/out/maps", mark=mark)


def stock(**fields):
    return record("stock", **{"kept": {}, "trees_max": 2, "marks": {}, "aside": {}} | fields)


def modified(said):
    return record("obstacle", obstacle="modified", statuses=[{"modified": said}])


OFFICE = record("start", "office")
LISTENING = record("listening")
WIPED = record("reset", place="state", how="wiped")
NO_ROOM = [damage(how="fill", place="disk"), record("log", text="No space left on device"), record("exit", code=2)]
HOOKED = record("start", arguments=["--on-complete"])
HOOK_RECORDED = record("hook", name="maps", version=2, exit_code=0)
OTHER_RUNS = [
    record("published", "office", **{**version(1), "name": "meds"}, snapshot=ONE),
    HOOKED,
    {**complete(ONE, 1), "name": "meds", "path": "/peer/out/meds"},
    *hook("begins", number=1, name="meds"),
]
EDITED = record("damage", place="installed", how="patch", top="/peer/out/maps", entry="a", left=None)
OUT_WIPED = record("reset", place="out", how="wiped")
HOME_ENDS = {**hook_in_home(2), "text": hook_in_home(2)["text"].replace("begins", "ends")}
LEFT = {"code": 1, "log": 'may be left in "/old/a"', "withdrawn_files": ["/old/a"]}
REFUSED = record("log", text="--on-complete for maps v2: its run does not count")
OTHER_ENDS = hook("ends", number=1, name="meds")
SKIPPED = [*OTHER_RUNS, complete(ONE, 1), complete(TWO), *OTHER_ENDS, *hook("begins", "ends")]
BILL = record("bill", None, site="camp", loss=0)
RESTART = [record("signal", signal="SIGKILL"), record("exit", code=-9), record("start")]
RIVAL = record("published", "spare", **version(2) | {"content_hash": "rival"}, snapshot=MIXED)
NOTICED = record("noticed", None, since=0)
ADDED, SQLITE = damage("c", "add"), damage("a", "database")
LOGGED = {**TWO, "a-wal": "file rows"}
ENDED = record("withdrawal", "office", **version(3), snapshot={})
LATER = [record("published", "office", **version(number), snapshot=TWO) for number in (3, 4, 5)]
NAP = [record("pause"), record("resume")]
CLEAN_RESTART = [record("signal", signal="SIGTERM"), record("exit", code=0), record("start")]
REMOVED = record("log", text="version 2 of maps has been withdrawn, so it is removed")
STAYS = record("log", text="a withdrawn version of maps stays installed for now")
WITHDRAWN = record("withdrawn", name="maps", version=3)
SECRET = record("published", "office", **version(3), snapshot=ONE, private=True)
NO_SEED = [damage(".", "delete", "source") | {"top": "/seed"}, record("start"), record("exit", code=2)]

# The check, a history that keeps its promise, and one that differs only by breaking it.
CASES = [
    ("complete_is_right", [complete(TWO)], [complete({**TWO, "b": "file other"})]),
    ("complete_is_right", [complete(TWO)], [complete(MIXED)]),
    ("complete_is_right", [complete(TWO)], [complete(ONE)]),
    ("complete_is_right", [complete(TWO)], [complete({**TWO, "extra": "folder"})]),
    ("complete_is_right", [complete(TWO)], [complete({**TWO, "a": "program a2"})]),
    ("complete_is_right", [complete(TWO)], [complete(TWO, content_hash="unsigned")]),
    ("complete_is_right", [damage(at=3.9), complete(MIXED)], [damage(at=3.7), complete(MIXED)]),
    ("complete_is_right", [damage(at=3.9), complete(MIXED)], [damage("b", at=3.9), complete(MIXED)]),
    (
        "complete_is_right",
        [record("pause"), damage(), record("resume", at=5.9), complete(MIXED)],
        [record("pause"), damage(), record("resume"), complete(MIXED)],
    ),
    ("complete_is_right", [complete(TWO, 1), complete(TWO, at=3.1)], [complete(MIXED, 1), complete(TWO, at=3.1)]),
    ("verify_is_right", [verdict(False, MIXED)], [verdict(True, MIXED)]),
    ("verify_is_right", [verdict(True, TWO)], [verdict(False, TWO)]),
    ("progress_never_falls", [progress(5), *RESTART, progress(5)], [progress(5), *RESTART, progress(4)]),
    ("progress_never_falls", [progress(5, 9), progress(9)], [progress(5, 9), progress(8)]),
    ("progress_never_falls", [progress(5), status(6)], [progress(5), status(4)]),
    (
        "progress_never_falls",
        [progress(9), damage(), discarded(3), progress(6)],
        [progress(9), damage(), discarded(3), progress(5)],
    ),
    (
        "progress_never_falls",
        [progress(9), record("reset", place="state"), progress(0)],
        [progress(9), record("reset", place="out"), progress(0)],
    ),
    (
        "progress_never_falls",
        [progress(9), record("pause"), record("resume"), progress(9)],
        [progress(9), record("pause"), record("resume"), progress(0)],
    ),
    (
        "losses_have_a_cause",
        [{**discarded(3, "version 2, which replaces this one"), "version": 1}],
        [discarded(3, "version 3, which replaces this one")],
    ),
    ("losses_have_a_cause", [damage(), discarded(3)], [discarded(3), damage()]),
    ("losses_have_a_cause", [*LATER, discarded(3, "room is needed")], [*LATER[:2], discarded(3, "room is needed")]),
    (
        "progress_never_falls",
        [ENDED, progress(5, 9), discarded(4, "replaces this one"), progress(5)],
        [ENDED, progress(5, 9), discarded(4, "replaces this one"), progress(1, 5)],
    ),
    (
        "hooks_run_once",
        [complete(TWO), *hook("begins", "ends"), *NAP, *RESTART, *hook("begins")],
        [complete(TWO), *hook("begins", "ends"), *NAP, *CLEAN_RESTART, *hook("begins")],
    ),
    (
        "saved_packets_count",
        [progress(0, 500_000), progress(TOTAL, innovative=368)],
        [progress(0, 500_000), progress(TOTAL, innovative=402)],
    ),
    ("decodings_are_clean", [damage(), discarded(3)], [damage(), discarded(3, "bytes that failed its hash")]),
    ("decodings_are_clean", [progress(1)], [progress(1, phase="bad data")]),
    ("decodings_are_clean", [], [record("culprit", reason="wrong mixes")]),
    ("installed_is_one_version", [look(ONE), look(TWO)], [look(ONE), look(MIXED)]),
    ("installed_is_one_version", [look({}), complete(TWO)], [complete(TWO), look({})]),
    ("downloads_are_signed", [download("hash1", "a1")], [download("hash2", "a1")]),
    ("downloads_are_public", [download("hash1", "a1"), WITHDRAWN], [WITHDRAWN, download("hash1", "a1")]),
    ("downloads_are_public", [SECRET, download("hash1", "a1")], [SECRET, download("hash3", "a1")]),
    ("pushes_are_held", [push(ONE, TWO)], [push(ONE, MIXED)]),
    ("versions_never_go_back", [complete(ONE, 1), progress(1)], [complete(TWO), progress(1, number=1)]),
    ("versions_never_go_back", [progress(1), complete(ONE, 1)], [complete(TWO), complete(ONE, 1)]),
    ("everyone_finishes", settled(peer=TWO), settled(peer=ONE)),
    ("everyone_finishes", settled(peer=TWO), settled()),
    (
        "everyone_finishes",
        [RIVAL, record("start", "other"), *settled(peer=MIXED, other=MIXED)],
        [RIVAL, record("start", "other"), *settled(peer=MIXED, other=TWO)],
    ),
    ("peers_keep_running", RESTART, [record("exit", code=-9)]),
    ("peers_keep_running", RESTART, [record("signal", signal="SIGTERM"), record("exit", code=-11)]),
    ("peers_keep_running", NO_ROOM[:-1], NO_ROOM),
    ("losses_have_a_cause", [damage(), imported(discarded(1))], [imported(discarded(1))]),
    ("everyone_finishes", settled(peer=TWO), settled(in_time=False, peer=TWO)),
    ("loss_costs_little", race(14.9), race(15.1)),
    ("sources_are_untouched", [source(ONE, True), source(TWO, True)], [source(ONE, True), source(TWO, False)]),
    (
        "damage_is_named",
        [damage(), record("log", text='"maps/a" differs'), NOTICED],
        [damage(), record("log", text='"maps/b" differs'), NOTICED],
    ),
    (
        "users_files_are_kept",
        [damage(), record("remains", contents=["file mine"])],
        [damage(), record("remains", contents=["file a2"])],
    ),
    ("status_is_true", [LISTENING, glance(1)], [LISTENING, glance(1, running=False)]),
    ("status_is_true", [glance(TOTAL, snapshot=TWO)], [glance(TOTAL, snapshot=MIXED)]),
    ("status_is_true", [progress(5), glance(5)], [progress(5), glance(4)]),
    ("status_is_true", [glance(5), status(5)], [glance(5), status(4)]),
    ("views_claim_no_more", [complete(TWO), view("go", "verified")], [progress(1), view("no_go", "verified")]),
    (
        "views_claim_no_more",
        [complete(TWO), view("no_go", "verified", "verified", expected=2)],
        [complete(TWO), view("go", "verified", "verified", expected=2)],
    ),
    (
        "steady_views_are_exact",
        [complete(TWO), progress(1), view("no_go", "receiving", steady=True)],
        [complete(TWO), progress(1), view("go", "verified", steady=True)],
    ),
    (
        "steady_views_are_exact",
        [*RESTART[:2], view("no_go", "silent", steady=True)],
        [*RESTART[:2], view("no_go", "receiving", steady=True)],
    ),
    (
        "steady_views_are_exact",
        [complete(TWO), WIPED, progress(1), view("no_go", "silent", "receiving", steady=True)],
        [complete(TWO), WIPED, progress(1), view("no_go", "verified", "receiving", steady=True)],
    ),
    ("hooks_follow_completions", [complete(TWO), *hook("begins")], [*hook("begins"), complete(TWO)]),
    (
        "hooks_follow_completions",
        [LISTENING, *hook("begins"), complete(TWO, uptime_s=2.4)],
        [LISTENING, *hook("begins"), complete(TWO, uptime_s=2.6)],
    ),
    (
        "hooks_follow_completions",
        [HOOKED, complete(TWO), *hook("begins"), *RESTART, *hook("begins", "ends")],
        [HOOKED, complete(TWO), *hook("begins"), *RESTART],
    ),
    (
        "hooks_follow_completions",
        [HOOKED, complete(TWO), *hook("begins"), *at_once(6, *hook("ends"), *RESTART[:2])],
        [HOOKED, complete(TWO), *hook("begins"), *at_once(6, RESTART[0], *hook("ends"), RESTART[1])],
    ),
    ("hooks_follow_completions", SKIPPED, SKIPPED[:-2]),
    ("hooks_follow_completions", [complete(TWO), hook_in_home(2)], [complete(TWO), hook_in_home(1)]),
    (
        "hooks_follow_completions",
        [HOOKED, complete(TWO), record("log", text="--on-complete for maps v2: cannot write: No space left")],
        [HOOKED, complete(TWO), record("log", text="--on-complete for maps v1: cannot write: No space left")],
    ),
    (
        "hooks_follow_completions",
        [HOOKED, ENDED, complete(TWO), {**WITHDRAWN, "at": 5.9}],
        [HOOKED, ENDED, complete(TWO), {**WITHDRAWN, "at": 6.1}],
    ),
    ("hooks_follow_completions", SKIPPED, [HOOKED, complete(ONE, 1), complete(TWO), *hook("begins", "ends")]),
    (
        "hooks_follow_completions",
        SKIPPED,
        [*OTHER_RUNS, complete(ONE, 1), *OTHER_ENDS, complete(TWO), *hook("begins", "ends")],
    ),
    (
        "hooks_run_once",
        [complete(TWO), *hook("begins", "ends"), *RESTART, *hook("begins")],
        [complete(TWO), *hook("begins", "ends"), HOOK_RECORDED, *RESTART, *hook("begins")],
    ),
    (
        "hooks_run_once",
        [complete(TWO), *hook("begins", "fails", "begins")],
        [complete(TWO), *hook("begins", "ends", "begins")],
    ),
    (
        "hooks_follow_completions",
        [HOOKED, complete(TWO), *hook("begins", "fails", "begins", "ends"), *[LISTENING] * 9],
        [HOOKED, complete(TWO), *hook("begins", "fails"), *[LISTENING] * 9],
    ),
    *(
        (
            "hooks_run_once",
            [complete(TWO), *hook("begins"), EDITED, *hook("ends"), REFUSED, *hook("begins")],
            [complete(TWO), *hook("begins"), harm, *hook("ends"), verdict, *hook("begins")],
        )
        for harm, verdict in [
            (EDITED, HOOK_RECORDED),
            ({**EDITED, "top": "/peer/out/meds"}, REFUSED),
            ({**EDITED, "how": "add"}, REFUSED),
        ]
    ),
    (
        "hooks_run_once",
        [complete(TWO), *hook("begins"), EDITED, *hook("ends"), REFUSED, *hook("begins", "ends")],
        [complete(TWO), *hook("begins", "ends", "begins"), EDITED, *hook("ends"), REFUSED],
    ),
    (
        "hooks_follow_completions",
        [
            HOOKED,
            complete(TWO),
            *hook("begins"),
            EDITED,
            *hook("ends"),
            REFUSED,
            *hook("begins", "ends"),
            *[LISTENING] * 9,
        ],
        [HOOKED, complete(TWO), *hook("begins"), EDITED, *hook("ends"), REFUSED, *[LISTENING] * 9],
    ),
    ("sticks_carry_versions", [barred_stick(["/out/maps/a"])], [barred_stick([])]),
    (
        "sticks_carry_versions",
        [barred_stick(["/out/maps/a"]) | {"knew": [version(2) | {"path": None}]}],
        [barred_stick(["/out/maps/a"]) | {"exported": [version(2) | {"name": "forms"}]}],
    ),
    ("complete_is_right", [ENDED, complete({}), REMOVED | {"at": 4.9}], [ENDED, complete({}), REMOVED | {"at": 5.1}]),
    ("complete_is_right", [ENDED, complete({}), REMOVED | {"at": 4.9}], [complete({}), REMOVED | {"at": 3.1}]),
    ("complete_is_right", [ENDED, REMOVED, complete({}, uptime_s=1.9)], [ENDED, REMOVED, complete({}, uptime_s=2.1)]),
    ("complete_is_right", [ENDED, complete({}), REMOVED | {"at": 4.9}], [ENDED, complete({}), STAYS | {"at": 4.9}]),
    (
        "hooks_follow_completions",
        [HOOKED, ENDED, complete(TWO), *hook("begins", "fails"), REMOVED, *[LISTENING] * 9],
        [HOOKED, ENDED, complete(TWO), *hook("begins", "fails"), *[LISTENING] * 9, REMOVED],
    ),
    (
        "hooks_follow_completions",
        [HOOKED, ENDED, complete(TWO), REMOVED | {"at": 5.9}],
        [HOOKED, ENDED, complete(TWO), REMOVED | {"at": 6.1}],
    ),
    ("hooks_run_once", [complete(TWO), *hook("begins")], [complete(TWO), *hook("begins", "begins")]),
    ("sticks_carry_versions", [stick(TWO)], [stick(MIXED)]),
    ("sticks_carry_versions", [stick(sound=False)], [stick()]),
    ("sticks_carry_versions", [stick(TWO) | LEFT], [stick(TWO) | LEFT | {"withdrawn_files": []}]),
    ("sticks_carry_versions", [stick(TWO) | LEFT], [stick(TWO) | LEFT | {"log": ""}]),
    ("sticks_carry_versions", [busy_stick()], [busy_stick(knew=1)]),
    ("sticks_carry_versions", [busy_stick()], [busy_stick(held="/out/maps/b")]),
    ("sticks_carry_versions", [busy_stick()], [busy_stick(held="/out/maps2/a", named="/out/maps2/a")]),
    ("sticks_carry_versions", [stale_stick(older=2, code=1)], [stale_stick(older=2, code=0)]),
    ("sticks_carry_versions", [stale_stick(older=2, code=1)], [stale_stick(older=1, code=1)]),
    ("sticks_carry_versions", [stick(knew=3)], [stick(TWO, knew=3)]),
    ("complete_is_right", [ADDED, complete({**TWO, "c": "file mine"})], [ADDED, complete({**TWO, "d": "file mine"})]),
    ("complete_is_right", [SQLITE, complete({**TWO, "a-wal": EMPTY_FILE})], [SQLITE, complete(LOGGED)]),
    ("complete_is_right", [ENDED, complete({}), {**WITHDRAWN, "at": 4.1}], [ENDED, complete({}), LISTENING, WITHDRAWN]),
    ("verify_is_right", [ADDED, verdict(True, {**TWO, "c": "file mine"})], [SQLITE, verdict(True, LOGGED)]),
    ("verify_is_right", [ENDED, verdict(True, {}) | version(3)], [ENDED, verdict(True, TWO) | version(3)]),
    ("versions_never_go_back", [ENDED, complete(TWO), WITHDRAWN], [ENDED, WITHDRAWN, complete(TWO)]),
    ("losses_have_a_cause", [ENDED, discarded(3, "replaces this one")], [discarded(3, "replaces this one"), ENDED]),
    ("peers_keep_running", [LISTENING, WIPED, *NO_SEED], [WIPED, LISTENING, *NO_SEED]),
    ("peers_keep_running", NO_SEED, NO_SEED[1:]),
    ("no_write_is_lost", [wrote("x"), stock(marks={"a": ["x"]})], [wrote("x"), stock()]),
    (
        "no_write_is_lost",
        [wrote("x"), wrote("y"), stock(marks={"a": ["x"], "b": ["x", "y"]})],
        [wrote("x"), wrote("y"), stock(marks={"a": ["x"], "b": ["y"]})],
    ),
    ("nothing_piles_up", [record("pestered", copies=3)], [record("pestered", copies=4)]),
    ("nothing_piles_up", [stock(kept={"maps": ["a", "b"]})], [stock(kept={"maps": ["a", "b", "c"]})]),
    ("untouched_files_stay_out_of_aside", [stock(aside=LOGGED | {"b": "file mine"})], [stock(aside=LOGGED)]),
    ("blunders_are_refused", [record("blunder", code=2)], [record("blunder", code=0, mistake="unmounted")]),
    (
        "obstacles_prevent_a_go",
        [complete(TWO), modified("a"), view("no_go", "modified")],
        [complete(TWO), modified("a"), view("go", "verified")],
    ),
    ("obstacles_prevent_a_go", [modified("a")], [modified("")]),
    (
        "withdrawn_work_prevents_a_go",
        [complete(TWO), record("leftovers", None, holders=["peer"]), view("no_go", "old_version")],
        [complete(TWO), record("leftovers", None, holders=["peer"]), view("go", "verified")],
    ),
    *(
        (
            "hooks_run_once",
            [complete(TWO), *hook("begins", "ends"), EDITED, hook_in_home(2)],
            [complete(TWO), *hook("begins", "ends"), *again],
        )
        for again in [
            [hook_in_home(2)],
            [EDITED, *hook("begins")],
            [{**EDITED, "top": "/peer/out/meds"}, hook_in_home(2)],
            [EDITED, hook_in_home(2), *hook("fails"), hook_in_home(0)],
        ]
    ),
    *(
        (
            "hooks_run_once",  # a wipe excuses one new folder, and only after it
            [complete(TWO), *hook("begins", "ends"), OUT_WIPED, hook_in_home(2)],
            broken,
        )
        for broken in [
            [OUT_WIPED, complete(TWO), *hook("begins", "ends"), hook_in_home(2)],
            [complete(TWO), *hook("begins", "ends"), OUT_WIPED, *hook("begins")],
            [complete(TWO), *hook("begins", "ends"), OUT_WIPED, hook_in_home(2), HOME_ENDS, hook_in_home(2)],
            [complete(TWO), *hook("begins", "ends"), OUT_WIPED, hook_in_home(2), *hook("fails"), hook_in_home(0)],
        ]
    ),
    (
        "hooks_run_once",  # a harm to an earlier version excuses nothing
        [complete(ONE, 1), complete(TWO), EDITED, *hook("begins", "ends"), hook_in_home(2)],
        [EDITED, complete(ONE, 1), complete(TWO), *hook("begins", "ends"), hook_in_home(2)],
    ),
    (
        "hooks_run_once",  # nor do two harms that one repair has mended
        [complete(TWO), *hook("begins", "fails"), EDITED, hook_in_home(2), HOME_ENDS, EDITED, hook_in_home(0)],
        [complete(TWO), EDITED, EDITED, *hook("begins", "fails"), hook_in_home(2), HOME_ENDS, hook_in_home(0)],
    ),
    (
        "a_go_follows_the_hooks",
        [HOOKED, complete(TWO), *hook("begins", "ends"), view("go", "verified")],
        [HOOKED, complete(TWO), *hook("begins"), view("go", "verified"), *hook("ends")],
    ),
    ("stalls_are_real", [progress(1), stalled()], [progress(TOTAL), stalled()]),
    ("stalls_are_real", [progress(1), stalled()], [progress(1), complete(TWO), stalled()]),
    (
        "stalls_are_explained",
        [progress(1), record("log", text="maps v2 is stuck"), stalled(paused=False)],
        [progress(1), stalled(paused=False)],
    ),
    ("resuming_is_cheap", resumed(690_000), resumed(710_000)),
    ("islands_share", latecomer(9), latecomer(8)),
    ("caps_hold", metered(10_900, down=1000), metered(11_100, down=1000)),
    ("one_copy_crosses", [*metered(2_900_000), BILL], [*metered(3_100_000), BILL]),
]


@pytest.mark.parametrize(("check", "kept", "broken"), CASES, ids=[case[0] for case in CASES])
def test_a_broken_promise_is_caught(check, kept, broken):
    assert broken_checks(*kept) == set()
    assert broken_checks(*broken) == {check}


def test_every_check_has_a_case():
    assert {case[0] for case in CASES} == {check.__name__ for check in CHECKS}


def test_a_history_that_is_cut_short_fails():
    violations, _ = judge([record("begin", None, at=0)])
    assert [violation.what for violation in violations] == ["the history is cut short"]
