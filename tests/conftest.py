"""With CI set, a skipped test fails: a machine that lacks a privilege must not pass for one that checked everything."""

import os
import zlib

import pytest


def pytest_collection_modifyitems(items):
    """Workers are dealt runs of tests, so a file of slow ones is spread out, in the same order each time."""
    items.sort(key=lambda item: zlib.crc32(item.nodeid.encode()))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport():
    report = (yield).get_result()
    expected_failure = hasattr(report, "wasxfail")  # which pytest reports as a skip
    if report.skipped and not expected_failure and os.environ.get("CI"):
        report.outcome = "failed"
        report.longrepr = f"skipped while CI is set: {report.longrepr}"
