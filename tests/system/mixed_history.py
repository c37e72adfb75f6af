"""Draws operators' commands and faults from a seed, and compares the fleet with the model after each calm.

The seed fixes every step. How far each machine has got by the next one is left to chance, so the model is asked only
what holds either way.
"""

import random
import signal
import time
from pathlib import Path

from harness import wait_until
from mixed_fleet import LAPTOPS, MACHINES, PUBLISHERS, Contents, CutOff
from mixed_model import BUNDLES, Model, Version


def wait_for_none(find_flaws):
    flaws = []

    def are_gone():
        flaws[:] = find_flaws()
        return not flaws

    wait_until(are_gone, flaws)


class History:
    def __init__(self, seed, fleet, folder):
        self.dice, self.fleet, self.folder = random.Random(seed), fleet, folder
        self.contents = Contents(folder / "contents")
        self.model = Model({name: () if name == "relay" else BUNDLES for name in MACHINES})
        self.keys = {"office": folder / "keys/publisher.key", "branch": folder / "branch.key"}
        self.recovery = ("--recovery", folder / "keys/recovery.key")
        self.signed_with = {}  # by bundle and version
        self.unbroken = {name: [] for name in BUNDLES}  # the latest versions, which one machine has signed in a row
        self.backed_up = []
        self.unreported = set()  # machines that have changed in a way of which the fleet need not have heard

        for name in MACHINES:
            fleet.start(name)
        self.office_key = fleet.do("office", "key", "list")["publishers"][0]
        fleet.do("office", "key", "add", self.keys["branch"], *self.recovery)
        for bundle in BUNDLES:
            self.publish("office", bundle)
        self.wait_for_all()

    @staticmethod
    def note(*words):
        print(time.strftime("%X"), *words)  # shown if the test fails, beside the peers' logs

    def laptops(self):
        return [name for name in LAPTOPS if name in self.model.only]

    # The operators

    def sign(self, signer, bundle, words, content, codes=(0,), **fields):
        event = self.fleet.do(signer, *words, "--key", self.keys[signer], codes=codes)
        self.note(signer, *words, "->", event and event["version"])
        if event is None:
            return
        version = Version(event["version"], content, signer, **fields)
        self.model.sign(bundle, version)
        self.signed_with[bundle, version] = self.keys[signer]
        self.unbroken[bundle] = [*(it for it in self.unbroken[bundle] if it.signer == signer), version]

    def publish(self, signer, bundle, to=()):
        content = self.contents.make(bundle)
        words = ["publish", self.contents.path(content), "--name", bundle, "--priority", self.dice.choice((0, 0, 1, 5))]
        words += ["--allow-shrink", *(word for name in to for word in ("--to", name))]
        self.sign(signer, bundle, words, content, to=frozenset(to))

    def is_apart(self, signer):
        """It is off, or its first contact is, or no other machine has a direct link to that."""
        on = set(filter(self.fleet.is_on, self.model.only))
        return not ({signer, "office"} <= on and on - {"office", "remote"})

    def is_in_touch(self, name):
        return any(event.get("in_touch") for event in self.fleet[name].status())

    def roll_back(self, signer, bundle):
        earlier, to = self.model.way_back(bundle) or (None, None)
        has_proof = earlier in self.unbroken[bundle] and earlier.signer == signer
        codes = (2,) if earlier is None else (0,) if has_proof else (0, 2)
        fields = {"content": earlier and earlier.content, "codes": codes, "to": to, "is_rollback": True}

        if not (is_apart := self.is_apart(signer)):
            for name in {signer, "office"} & self.fleet.interrupted:
                wait_until(lambda name=name: self.is_in_touch(name), f"{name} to meet the fleet again")
        try:
            self.sign(signer, bundle, ["rollback", bundle], **fields)
        except CutOff:
            assert is_apart, f"{signer} is in touch, and yet refuses"
            if earlier:
                words = ["rollback", bundle, earlier.number, *(word for name in to for word in ("--to", name))]
                self.sign(signer, bundle, words, **fields)
        for name in PUBLISHERS * bool(to):  # or a further trial might hide it from one of them
            self.catch_up(name, bundle)

    def catch_up(self, name, *bundles):
        """As the manual asks of a publisher who was not the last."""
        for machine in (*PUBLISHERS, name):
            self.fleet.start(machine)

        def trust(machine):
            keys = self.fleet.do(machine, "key", "list")
            return keys["publishers"], keys["revoked"]

        wait_until(lambda: trust("office") == trust("branch") == trust(name), f"the keys on {name}")
        wait_for_none(lambda: self.status_flaws(name, bundles))

    def command(self):
        bundle = self.dice.choice(BUNDLES)
        newest, history = self.model.newest(bundle), self.model.history[bundle]
        kinds = ["publish", "publish", "trial", "trial", *["withdraw"] * (newest.content is not None)]
        kinds += ["promote"] * 4 * bool(newest.to and not newest.is_rollback)
        # One version cannot bring back several trials.
        kinds += ["rollback"] * 3 * (not (newest.is_rollback and newest.to and history[-3].to))
        kind = self.dice.choice(kinds)
        signer = newest.signer if newest.to and kind in {"promote", "rollback"} else self.dice.choice(PUBLISHERS)
        if signer != newest.signer:
            self.catch_up(signer, bundle)
        if kind == "rollback":
            self.roll_back(signer, bundle)
        elif kind in {"promote", "withdraw"}:
            self.sign(signer, bundle, [kind, bundle], newest.content if kind == "promote" else None)
        else:
            self.publish(signer, bundle, self.dice.sample(self.laptops(), self.dice.randint(1, 2) * (kind == "trial")))

    # Faults

    def fault(self):
        kind = self.dice.choice(["kill", "kill", "stop", "stop", "start", "start", "only", "fill", "restore", "linger"])
        name = self.dice.choice(self.laptops() if kind in {"only", "linger"} else list(self.model.only))
        restorable = [it for it in self.backed_up if it in self.laptops()]
        name = self.dice.choice(restorable) if kind == "restore" and restorable else "tight" if kind == "fill" else name
        self.note(kind, name)
        if kind in {"kill", "stop"}:
            self.fleet.stop(name, signal.SIGKILL if kind == "kill" else signal.SIGTERM)
        elif kind == "start":
            self.fleet.start(name)
        elif kind == "fill":
            self.fleet.fill_disk()
        elif kind == "only":
            self.fleet.stop(name)
            self.fleet.only[name] = self.dice.sample(BUNDLES, self.dice.randrange(3))
            self.model.only[name] = self.fleet.only[name] or BUNDLES
            self.unreported.add(name)
            self.fleet.start(name)
        elif kind == "restore" and name in restorable:
            self.fleet.restore(name)
            self.unreported.add(name)
        elif kind == "linger":
            self.catch_up("office", *BUNDLES)

    # Incidents

    def pick_laptop(self, *spared):
        """One that has a sound disk and a direct link. It is switched on."""
        name = self.dice.choice([it for it in self.laptops() if it not in {"tight", "remote", *spared}])
        self.fleet.start(name)
        return name

    def revoke(self, name):
        for bundle in BUNDLES:  # its trials end with it
            if any(name in version.to for version in self.model.standing(bundle)):
                self.catch_up("office", bundle)
                self.publish("office", bundle)
        self.catch_up("office")
        self.note("revoke", name)
        self.fleet.do("office", "revoke", name, "--key", self.keys["office"])
        unmet = self.fleet.do("remote", "key", "list")["id"]  # the office may never have heard of that one
        if unmet not in self.fleet.do("office", "key", "list")["members"]:
            self.fleet.do("office", "admit", unmet, "--key", self.keys["office"])
        self.catch_up("branch")
        self.model.revoke(name, len(self.contents))

    def loss(self):
        self.revoke(self.pick_laptop())

    def theft(self):
        """A laptop is stolen with the office's key. The office may be off while the thief uses that."""
        thief = self.pick_laptop()
        bundle = self.dice.choice(self.model.only[thief])
        self.catch_up("office", *BUNDLES)
        self.catch_up(thief, bundle)
        if self.dice.random() < 0.5:
            self.fleet.stop("office")
        forged = ["publish", self.contents.path(self.contents.make(bundle)), "--allow-shrink", "--name"]
        words = self.dice.choice([forged, forged, ["withdraw"]])
        number = self.model.newest(bundle).number + self.dice.choice((1, 7))
        self.note("thief", thief, *words, bundle, number)
        self.fleet.stop(thief)
        self.fleet.do(thief, *words, bundle, "--number", number, "--key", self.keys["office"])
        self.fleet.start(thief, "branch")
        wait_until(lambda: self.heard_on("branch")[bundle] == number, "the thief's version")

        self.fleet.start("office")
        ours = [
            it for it in BUNDLES if self.keys["office"] in (self.signed_with[it, v] for v in self.model.standing(it))
        ]
        choices = [f"--{'keep' if name in ours and name != bundle else 'drop'}={name}" for name in BUNDLES]
        self.keys["office"] = self.folder / "new.key"
        words = ["key", "replace", self.keys["office"], "--old", self.office_key, *self.recovery, *choices]
        self.fleet.do("office", *words)
        self.publish("office", bundle)
        self.unbroken = {name: [] for name in BUNDLES}
        self.revoke(thief)

    def split(self):
        """The branch sends out a fix and goes off. The office has not seen that, and publishes past it."""
        witness = self.pick_laptop()
        bundle = self.dice.choice(self.model.only[witness])
        for name in PUBLISHERS:
            self.catch_up(name, *BUNDLES)
        for name in BUNDLES:  # so that the fleet can finish without the branch
            if self.model.newest(name).to:
                self.publish("office", name)
        self.catch_up("branch", *BUNDLES)
        for name in ("office", witness):
            self.fleet.stop(name)
        self.publish("branch", bundle)
        self.fleet.start(witness, "branch")
        wait_for_none(lambda: self.status_flaws(witness, [bundle]))
        self.fleet.stop("branch")
        fix = self.model.history[bundle].pop()
        while self.model.newest(bundle).number <= fix.number:
            self.publish("office", bundle)
        self.model.overruled = True
        self.calm(without="branch")
        self.catch_up("branch", bundle)
        self.publish("branch", bundle)
        self.model.overruled = False

    def restore_a_publisher(self):
        name = self.backed_up[0]
        for bundle in BUNDLES:  # it may have a trial's only copy
            if self.model.newest(bundle).to:
                self.catch_up(name, bundle)
                self.publish(name, bundle)
        for each in PUBLISHERS:
            self.catch_up(each, *BUNDLES)
        self.note("restore", name)
        self.fleet.restore(name)
        self.unbroken = {bundle: [] for bundle in BUNDLES}
        self.catch_up(name, *BUNDLES)

    # Judging

    def heard_on(self, name):
        events = self.fleet[name].status()
        return {it: max((e["version"] or 0 for e in events if e.get("name") == it), default=0) for it in BUNDLES}

    def status_flaws(self, name, bundles):
        events, flaws = self.fleet[name].status(), []
        for bundle in bundles:
            own = [event for event in events if event.get("name") == bundle]
            target = self.model.target(name, bundle)
            held = [it for it in own if it["event"] == "status" and it["version"] == target.number and it["complete"]]
            content = self.contents.at(Path(held[0]["path"])) if held and not held[0]["withdrawn"] else None
            has_heard = self.model.newest(bundle).number in (event["version"] for event in own)
            if not (held and content == target.content and has_heard):
                flaws.append(f"{name} should have {target}, but has {content}: {own}")
        return flaws

    def disk_flaws(self, name):
        out = self.fleet[name].out
        shown = {bundle: self.contents.at(out / bundle) for bundle in BUNDLES}
        for bundle in BUNDLES:  # a publisher needs no copy of its own files
            if shown[bundle] is None and (target := self.model.target(name, bundle)).signer == name:
                shown[bundle] = target.content
        return [f"on {name}, {flaw}" for flaw in self.model.flaws(name, shown, self.contents.under(out))]

    def wait_for_all(self):
        def flaws(name):
            return self.fleet.is_on(name) and (self.disk_flaws(name) or self.status_flaws(name, self.model.only[name]))

        for name in self.model.only:
            wait_for_none(lambda name=name: flaws(name) or [])

    def ask(self, names):
        (roster := self.folder / "roster").write_text("\n".join(names))
        return self.fleet.do("office", "fleet", "--roster", roster, codes=(0, 1))

    def verdict_flaws(self, running):
        view, objections = self.ask(running), self.model.objections()
        if view is None or view["verdict"] == "counting":
            return ["the count does not end"]
        consequences = {"too_few", "peer_not_ready"} if self.model.overruled else set()
        agrees = set(view["reasons"]) - consequences == objections and (objections or view["verdict"] == "go")
        return [] if agrees else [f"{objections or 'a go'} was due, not {view['reasons']}: {view['summary']}"]

    def calm(self, without=None):
        self.fleet.free_disk()
        may_stay_off = [it for it in self.laptops() if not self.fleet.is_on(it) and it not in self.unreported]
        off = self.dice.sample(may_stay_off, min(len(may_stay_off), 1))
        running = [name for name in self.model.only if name not in {*off, without}]
        self.note("calm without", off, without)
        for name in running:
            self.fleet.start(name)
        self.wait_for_all()
        wait_for_none(lambda: self.verdict_flaws(running))
        self.unreported.clear()
        self.fleet.interrupted &= {*off, without}
        assert not [flaw for name in running for flaw in self.disk_flaws(name)]
        if behind := [flaw for name in off for flaw in self.disk_flaws(name)]:
            view = self.ask([*running, *off])
            passes = any(row["name"] in off and row["state"] in {"verified", "removed"} for row in view["peers"])
            assert view["verdict"] != "go" and not view["withdrawn"] and not passes, (
                f"{behind}, and yet: {view['summary']}"
            )
        for name, first_secret in self.model.revoked.items():
            assert all(content < first_secret for content in self.contents.under(self.fleet[name].out)), name

    def storm(self, steps):
        for _ in range(steps):
            self.dice.choice([self.command, self.fault])()

    def play(self, rounds):
        self.storm(6)
        self.backed_up = [self.dice.choice(PUBLISHERS), *self.dice.sample(LAPTOPS, 3)]
        for name in self.backed_up:
            self.fleet.back_up(name)
            self.fleet.start(name)
        incidents = self.dice.sample([self.loss, self.theft, self.split, self.restore_a_publisher], 4)[:rounds]
        for incident in incidents:
            self.storm(4)
            incident()
            self.storm(8)
            if incident != self.split or incident == incidents[-1]:  # which has a calm of its own
                self.calm()
