"""No page of the manual shows a command that fails."""

import functools
import os
import re
import subprocess
from pathlib import Path

import manual
import pytest
from harness import KESTREL, PATIENCE_S, ROOT, kestrel, write_tree
from operating import put_in_touch, run_on, without_recovery_key

# What a placeholder stands for, by the option that it follows or else by its own name.
SAMPLES = {
    "MACHINE": "test-laptop",
    "--only": "maps",
    "--roster": "roster.txt",
    "--site": "camp-north",
    "--key": "fleet/publisher.key",
    "--fleet": "fleet/fleet.toml",
    "--number": "7",
    "--on-complete": "true",
    "--http": "8080",
    "COMMAND": "status",
    "COUNT": "1",
    "DIR": "folder",
    "FILE": "file",
    "HOST:PORT": "relay.example:7400",
    "INTERFACE": "eth1",
    "MS": "50",
    "N": "1",
    "NAME": "maps",
    "NUMBER": "1",
    "PATH": "maps",
    "PATTERN": "*.tmp",
    "PERCENT": "30",
    "RATE": "20mbit",
    "SECONDS": "600",
    "SIZE": "1MB",
    "TIME": "30min",
    "URL": "relay.example:443",
    "VERSION": "1",
}
# A run has no such hosts or ports, and no time for a fleet or a bundle of the size shown.
SCALED = {"--http": "0", "--listen": "127.0.0.1:0", "--expect": "1", "--peers": "2", "--size": "200kB"}


def is_placeholder(word):
    return re.fullmatch(r"[A-Z][A-Z:]*|\[ADDR:]PORT", word) is not None


@functools.cache
def help_of(command=""):
    return kestrel(*command.split(), "--help").stdout


def options_of(command):
    """The kind of each option's value, which is empty for a flag."""
    return dict(re.findall(r"^  (?:-h,)?(--[\w-]+) ?([A-Z\[][^ ]*)?", help_of(command), re.MULTILINE))


def split(command, words):
    """The positional arguments, and the options with their values. A value is None for a flag, or if it is missing."""
    kinds, positional, options, left = options_of(command), [], [], list(words)
    while left:
        word = left.pop(0)
        if not word.startswith("--"):
            positional.append(word)
            continue
        assert word in kinds, f"kestrel {command} has no option {word}"
        has_value = kinds[word] and left and not left[0].startswith("--")
        options.append((word, left.pop(0) if has_value else None))
    return positional, options


def with_samples(command, positional, options):
    """Makes a whole command of one that a sentence mentions."""
    kinds, given = options_of(command), dict(options)
    positional = [SAMPLES[word] if is_placeholder(word) else word for word in positional]
    for required in re.findall(r"^  (\S+) (?:\S+ )?REQUIRED", help_of(command), re.MULTILINE):
        if required in kinds and required not in given:
            options = [*options, (required, None)]
        elif required not in kinds and not positional:
            positional = [SAMPLES[required]]
    if "--wait" in given and not given.keys() & {"--expect", "--roster"}:
        options = [*options, ("--expect", None)]

    def filled(option, value):
        if not kinds[option] or (value is not None and not is_placeholder(value)):
            return value
        return SAMPLES.get(option) or SAMPLES[kinds[option]]

    return positional, [(option, filled(option, value)) for option, value in options]


def arguments_of(shown):
    """Those of `kestrel` or `scripts/demo`: the command, its positional arguments and its options."""
    command, *words = ["demo", *shown.words[1:]] if shown.words[0] == "scripts/demo" else shown.words[1:]
    command = f"key {words.pop(0)}" if command == "key" else SAMPLES.get(command, command)
    assert command in manual.COMMANDS
    parts = split(command, [word for word in words if word != "ARGUMENT"])
    return command, *(parts if shown.whole else with_samples(command, *parts))


def flat(options):
    return [word for option in options for word in option if word is not None]


def refusal(command, positional, options):
    """What the parser has against these very words, if anything. One more fault stops the command once it has them."""
    stop = "/dev/null/stop"
    last = {"init": [stop], "demo": ["--keep", stop]}.get(command, ["--config", stop])
    # The demo looks for its PATH sooner.
    arguments = [] if command == "init" else ["/" if command == "demo" else word for word in positional]
    # Without --state, the configuration file is always needed.
    arguments += flat(option for option in options if option[0] not in ("--help", "--state", last[0]))
    said = kestrel(*command.split(), *arguments, *last, code=2).stderr
    return None if "/dev/null" in said else said


class Desk:
    """An operator's machine on loopback. It has all that the manual's paths and hosts stand for, under `home`."""

    def __init__(self, fleet, home):
        self.fleet, self.home, self.machine = fleet, home, fleet.machine()
        self.office = fleet.source(write_tree(home / "published", 1000), "--name", "office", "--site", "camp-north")
        (home / "fleet").symlink_to(fleet.file.parent)
        self.settings = home / "kestrel.toml"
        self.settings.write_text(
            f'fleet = "{fleet.file}"\nstate = "{self.machine.state}"\nout = "{self.machine.out}"\n'
            f'listen = "127.0.0.1:0"\npeer = "{self.office.address}"\n'
        )

    def path(self, shown):
        return self.home / shown.lstrip("~/")

    def value(self, option, shown, kind):
        if option == "--peer":
            return self.office.address
        if option == "--roster":
            self.path(shown).write_text("office\n")
        if option == "--recovery":
            return self.fleet.key.with_name("recovery.key")
        if shown == "fleet.toml":
            self.path(shown).symlink_to(self.fleet.file)
        if shown == "branch.key":
            run_on(self.office, "key", "add", self.path(shown))
        if option == "--seed-from":
            write_tree(self.path(shown), 1000)
        return self.path(shown) if kind in ("FILE", "DIR", "PATH") else SCALED.get(option, shown)

    def prepare(self, command, positional):
        """Does what the operator has done before. Returns the positional arguments."""
        if command in ("promote", "withdraw", "status", "verify", "export"):
            self.machine.start("--exit-when-complete", peers=[self.office]).wait_for_exit()
        if command in manual.STEERING:
            self.machine.start()
        if command in ("revoke", "admit"):
            self.fleet.machine(positional[0]).start(peers=[self.office]).wait_for("complete")
            return positional
        if command == "rollback":
            for size in (1000, 2000):
                self.machine.publish(write_tree(self.path(f"edition{size}"), size), positional[0])
            put_in_touch(self.fleet, self.machine)
        if command in ("promote", "rollback", "withdraw", "set") or not positional:
            return positional
        path = self.path(positional[0])
        if command in ("publish", "demo"):
            write_tree(path, 1000)
        if command.startswith("key"):
            path.parent.mkdir(parents=True, exist_ok=True)
        if command in ("export", "import"):
            path.mkdir(parents=True)
        if command == "import":
            kestrel("export", path, *self.office.places[:6])
        return [path.with_name("new") if command == "init" else path]

    def run(self, command, positional, options):
        kinds = options_of(command)
        options = [(option, value and self.value(option, value, kinds[option])) for option, value in options]
        if "--config" in kinds:
            options = [*(option for option in options if option[0] != "--config"), ("--config", self.settings)]
        if command == "demo":
            defaults = ["--peers"] if positional else ["--peers", "--size"]
            options += [(option, SCALED[option]) for option in defaults if option not in dict(options)]
        if command == "key replace":
            options.append(("--keep", "maps"))
        if command == "fleet" and "--peer" not in dict(options):
            options.append(("--peer", self.office.address))
        arguments = [*command.split(), *self.prepare(command, positional), *flat(options)]
        if command == "run" and "--help" not in arguments:
            self.machine.launch([KESTREL, *arguments, "--json"])
            self.machine.wait_for("listening" if "--relay-only" in arguments else "complete")
            assert (
                self.machine.wait_for_exit() == 0 if "--exit-when-complete" in arguments else self.machine.stop() == 0
            )
        else:
            no_go = command == "fleet" and not dict(options).keys() & {"--expect", "--roster", "--help"}
            kestrel(*arguments, code=int(no_go), env={**os.environ, "TMPDIR": str(self.home)})


def test_the_search_knows_every_command_and_finds_each_in_the_manual():
    def listed(family):
        return [f"{family} {name}".strip() for name in re.findall(r"^  ([a-z]+)  ", help_of(family), re.MULTILINE)]

    assert sorted(listed("") + listed("key")) == sorted(["key", *manual.COMMANDS])
    found = {" ".join(shown.words[1:end]) for shown in manual.commands("kestrel") for end in (2, 3)}
    assert found >= set(manual.COMMANDS)


@pytest.mark.parametrize("shown", manual.commands("kestrel|scripts/demo"), ids=str)
def test_a_command_works_as_it_is_shown(shown, fleet, tmp_path):
    if shown.words[1:] in [("--version",), ("--help",)]:
        assert "kestrel" in kestrel(*shown.words[1:]).stdout
        return
    arguments = arguments_of(shown)
    assert refusal(*arguments) is None
    if arguments[0] == "key init":
        without_recovery_key(fleet)
    Desk(fleet, tmp_path / "home").run(*arguments)


@pytest.mark.parametrize("options", [[("--rate", "20M")], [("--peers", None)], [("--peers", "0")]])
def test_a_wrong_value_would_be_noticed(options):
    assert options[0][0] in refusal("demo", [], options)


@pytest.mark.parametrize("page", manual.MANUAL, ids=lambda page: page.name)
def test_an_option_that_stands_by_itself_belongs_to_a_command(page):
    def accepts(command, option, value):
        if option not in options_of(command):
            return False
        if not value or is_placeholder(value):
            return True
        return refusal(command, *with_samples(command, *split(command, manual.simple_commands(span)[0]))) is None

    for span in {span for span in manual.spans(page) if re.match(r"--\w", span)}:
        option, _, value = span.rstrip("=").partition(" ")
        assert any(accepts(command, option, value) for command in manual.COMMANDS), f"no command takes {span}"


@pytest.mark.parametrize(
    ("kind", "option"),
    [("RATE", "--up"), ("SIZE", "--size"), ("Times", "--link-rtt"), ("HOST:PORT", "--peer"), ("ADDR:PORT", "--listen")],
)
def test_every_example_of_a_value_is_accepted(kind, option):
    [row] = re.findall(rf"^\| {kind} \|([^|]*)", (ROOT / "docs/reference/commands.md").read_text(), re.MULTILINE)
    for value in manual.SPAN.findall(row):
        assert refusal("demo" if kind == "SIZE" else "run", [], [(option, value)]) is None


@pytest.mark.parametrize("example", [block for page in manual.MANUAL for block in manual.blocks(page, "toml")])
def test_an_example_of_a_configuration_file_is_accepted(example, tmp_path):
    (tmp_path / "kestrel.toml").write_text(example)
    done = kestrel("run", "--config", tmp_path / "kestrel.toml", "--fleet", tmp_path / "stop", code=2)
    assert str(tmp_path / "stop") in done.stderr


def test_the_program_has_each_line_that_the_table_of_troubles_quotes():
    table = (ROOT / "docs/guide/troubleshooting.md").read_text().partition("| The log says")[2].partition("\n\n")[0]
    quoted = [row.split("|")[1].strip().replace("(N ", "({} ") for row in table.splitlines()[2:]]
    program = Path(KESTREL).read_bytes()
    assert quoted
    assert [line for line in quoted if line.encode() not in program] == []


@pytest.mark.parametrize("shown", manual.commands("scripts/(?!demo).*"), ids=str)
def test_a_script_is_there_and_names_the_arguments_shown(shown):
    """They install packages and build for minutes, so they are not run."""
    script = ROOT / shown.words[0]
    assert os.access(script, os.X_OK)
    for word in shown.words[1:]:
        assert is_placeholder(word) or (ROOT / word).exists() or re.search(rf"[\[| ]{word}[]| ]", script.read_text())


@pytest.mark.parametrize("shown", manual.commands(r"(build[\w-]*/)?kestrel-[\w-]+"), ids=str)
def test_a_tool_for_developers_has_the_options_shown(shown):
    tool = Path(KESTREL).with_name(Path(shown.words[0]).name)
    assert tool.exists()
    for word in shown.words[1:]:
        if word.startswith("--"):
            assert word in subprocess.check_output([tool, "--help"], text=True, timeout=PATIENCE_S)
        assert not word.startswith("sim/") or (ROOT / word).exists()
