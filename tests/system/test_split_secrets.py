"""`publish` finds a secret that the end of a page has split, in any kind of file, and a key that is not at hand."""

import base64
import gzip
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


def test_the_first_key_is_found_in_a_file_of_an_earlier_release_though_another_key_signs(fleet, tmp_path):
    office, second, copy = fleet.machine().start(), tmp_path / "second.key", tmp_path / "backup"
    run_on(office, "key", "add", second)
    unmarked = re.sub(r"#.*\n", "", fleet.key.read_text())
    plain = [unmarked.encode(), unmarked.encode("utf-32")]
    mailed = [b"Subject: old key\n\n" + base64.encodebytes(b" " * shift + text) for text in plain for shift in range(3)]
    for content in (*plain, *mailed, gzip.compress(unmarked.encode())):
        copy.write_bytes(content)
        assert "the secret in" in run_on(office, "publish", copy, "--name", "maps", "--key", second, code=2).stderr
    copy.write_text(f'private-key = "{"ab" * 32}"')
    run_on(office, "publish", copy, "--name", "maps", "--key", second)
