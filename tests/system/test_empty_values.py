"""An empty shell variable leaves an option without its value. That must not swallow the next option."""

import re

import pytest
from harness import kestrel

COMMANDS = ["init", "publish", "withdraw", "run", "status", "fleet", "verify", "export", "import", "demo"]


@pytest.mark.parametrize("command", COMMANDS)
def test_no_option_takes_the_next_one_as_its_value(command):
    options = re.findall(r"^  (--[\w-]+) [A-Z\[]", kestrel(command, "--help").stdout, re.MULTILINE)
    assert options
    for option in options:
        for word in [f"{option}=", option]:
            assert f"{option}: the value is empty" in kestrel(command, word, "--json", code=2).stderr
