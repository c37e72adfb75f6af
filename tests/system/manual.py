"""Finds the commands that the README and the docs show."""

import re
import shlex
from dataclasses import dataclass, field

from harness import ROOT

COMMANDS = (
    "init",
    "publish",
    "promote",
    "rollback",
    "withdraw",
    "run",
    "status",
    "set",
    "fleet",
    "verify",
    "export",
    "import",
    "revoke",
    "admit",
    "key list",
    "key add",
    "key replace",
    "key init",
    "demo",
)
STEERING = ("pause", "resume", "limit")  # they need a running peer
COMMANDS += STEERING
# In the formats, `kestrel link 3` and such are labels and not commands.
MANUAL = [ROOT / "README.md", *(page for page in sorted(ROOT.glob("docs/**/*.md")) if page.parent.name != "formats")]
PAGES_OF_TOOLS = sorted([*ROOT.glob("bench/*.md"), *ROOT.glob("sim/**/*.md")])
PAGES = MANUAL + PAGES_OF_TOOLS
FENCE = re.compile(r"^ *```(\w*)\n(.*?)^ *```$", re.MULTILINE | re.DOTALL)
SPAN = re.compile(r"`([^`]+)`")


@dataclass(frozen=True)
class Shown:
    words: tuple[str, ...]
    whole: bool  # it stands in a block, to be typed. A sentence may leave out arguments, or give PLACEHOLDERS
    page: str = field(compare=False)

    def __str__(self):
        return f"{self.page}: {shlex.join(self.words)}"


def blocks(page, language):
    return [body for kind, body in FENCE.findall(page.read_text()) if kind == language]


def spans(page):
    """The code in sentences and tables."""
    return [" ".join(span.replace(r"\|", "|").split()) for span in SPAN.findall(FENCE.sub("", page.read_text()))]


def simple_commands(line):
    """The words of each command in a line of shell, without `sudo`, variables or redirections."""
    lexer = shlex.shlex(line, posix=True, punctuation_chars=True)
    lexer.whitespace_split = True
    commands = [[]]
    for word in lexer:
        if word in ("&&", "||", "|", ";", "&", ">", ">>", "<"):
            commands.append([])
        elif commands[-1] or not re.match(r"sudo$|\w+=", word):
            commands[-1].append(word)
    return [tuple(words) for words in commands if words]


def without_brackets(span):
    """`init DIR [--peer HOST:PORT]...` with all that is optional, and `[deb|static]` with its first choice."""
    return re.sub(r"(?<= )\[([^]|]*)[^]]*](\.\.\.)?(?= |$)", r"\1", span)


def commands_in(page):
    name = str(page.relative_to(ROOT))
    for block in blocks(page, "sh"):
        for line in block.replace("\\\n", " ").splitlines():
            yield from (Shown(words, True, name) for words in simple_commands(line))
    for span in spans(page):
        if re.match(rf"({'|'.join(COMMANDS)}) (--|[A-Z[])", span):
            span = f"kestrel {span}"
        if re.match(r"(sudo )?(kestrel(-\w+)* |scripts/[\w-]+( |$))", span):
            yield from (Shown(words, False, name) for words in simple_commands(without_brackets(span)))


def commands(program):
    """Each different command whose first word matches this pattern."""
    found = (shown for page in PAGES for shown in commands_in(page))
    return list(dict.fromkeys(shown for shown in found if re.fullmatch(program, shown.words[0])))
