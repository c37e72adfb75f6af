"""`publish` finds a secret that the end of a page has split, in any kind of file."""

import re

import pytest
from operating import run_on


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le"])
def test_a_secret_is_found_wherever_it_is_split_and_in_whichever_order(fleet, tmp_path, encoding):
    office, pages = fleet.machine(), tmp_path / "pages"
    secret = re.search(r'secret = "(\w+)"', fleet.file.read_text())[1]
    for place in range(1, len(secret), 3):
        pages.write_bytes(
            b"\xff".join(part.encode(encoding) for part in (secret[place:], "x" * place + secret[:place]))
        )
        assert "the secret in" in run_on(office, "publish", pages, "--name", "maps", code=2).stderr
    pages.write_bytes(("x" * 50 + secret[5:21] + "x" * 50).encode(encoding))
    office.publish(pages)
