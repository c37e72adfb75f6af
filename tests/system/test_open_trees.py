"""Open bugs of installed trees, where a record is missing. See the README's known issues.

Earlier releases kept no `access`, so a state folder without it stands for one of theirs."""

from harness import expect, known_bug
from test_access import GUESTS, PEER, site  # noqa: F401

# ruff: noqa: F811


@known_bug("a bundle that was private twice in a row under an earlier release stays closed when it becomes public")
def test_an_earlier_releases_private_bundle_opens_with_a_public_version(site):
    site.start().publish(private=True)
    site.publish(private=True)
    site.restart_without_access_records().publish()
    expect(site.can_read("about"), "it is still closed")
