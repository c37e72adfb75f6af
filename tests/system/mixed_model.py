"""What the manual says that each machine should hold, and when there is a go. It knows nothing of the program."""

from dataclasses import dataclass, field

BUNDLES = ("maps", "orders", "patients")


@dataclass(frozen=True)
class Version:
    number: int
    content: int | None  # names a set of files. None withdraws the bundle
    signer: str
    to: frozenset = frozenset()  # empty for all machines
    is_rollback: bool = False


@dataclass
class Model:
    only: dict  # the bundles that each member asks for
    history: dict = field(default_factory=lambda: {name: [] for name in BUNDLES})  # without what lost or was dropped
    withdrawn: set = field(default_factory=set)  # contents of which no file may be left
    revoked: dict = field(default_factory=dict)  # each with the first content that it must never get
    overruled: bool = False  # a version has lost to one whose publisher never saw it, and nobody has answered for that

    def sign(self, bundle, version):
        if version.content is None:
            self.withdrawn |= {earlier.content for earlier in self.history[bundle]}
        self.history[bundle].append(version)

    def revoke(self, machine, next_content):
        del self.only[machine]
        self.revoked[machine] = next_content

    def newest(self, bundle):
        return self.history[bundle][-1]

    def standing(self, bundle):
        """Newest first. The last is for all machines, and the others are trials."""
        found = []
        for version in reversed(self.history[bundle]):
            if not version.to:
                return [*found, version]
            if not any(version.to <= later.to for later in found):
                found.append(version)
        return found

    def on_trial(self):
        return {machine for bundle in BUNDLES for version in self.standing(bundle) for machine in version.to}

    def target(self, machine, bundle):
        held = general = None
        for version in self.history[bundle]:
            general = general if version.to else version
            # A publisher has its own trial, and so takes the rollback too.
            ends_its_trial = held and held.to and held.to <= version.to and version.content == general.content
            if not version.to or machine in {version.signer, *version.to} or ends_its_trial:
                held = version
        return held

    def way_back(self, bundle):
        """The earlier version whose content a rollback signs, and for whom. None if it must refuse."""
        *trials, general = self.standing(bundle)
        if trials and trials[0].is_rollback:
            earlier, to = self.history[bundle][-2], trials[0].to
        elif trials:
            earlier, to = general, frozenset().union(*(trial.to for trial in trials))
        else:
            for_all = (it for it in reversed(self.history[bundle]) if not it.to and it.content != general.content)
            earlier, to = next(for_all, None), frozenset()
        return None if earlier is None or earlier.content in {None, *self.withdrawn} else (earlier, to)

    def flaws(self, machine, shown, files):
        """`shown` has the content that its programs see of each bundle, and `files` all of which it has any file."""
        wanted = {bundle: self.target(machine, bundle).content for bundle in self.only[machine]}
        flaws = [
            f"{name} is {shown[name]}, not {content}" for name, content in wanted.items() if shown[name] != content
        ]
        return flaws + [f"{content} is withdrawn" for content in files & self.withdrawn]

    def objections(self):
        """The reasons for a no-go that remain once all machines are ready."""
        standing = {bundle: self.standing(bundle) for bundle in BUNDLES}
        reasons = {"publication_ignored"} if self.overruled else set()
        if all(version.content is None for versions in standing.values() for version in versions):
            reasons.add("no_bundle")
        for bundle, (*trials, general) in standing.items():
            named = {machine for trial in trials if trial.content != general.content for machine in trial.to}
            if any(bundle not in self.only[machine] for machine in named):
                reasons.add("unknown_machine")
        return reasons
