"""The work of an import grows no faster than the number of bundles."""

from harness import expect, kestrel, known_bug, write_random


def files_opened_to_import(fleet, count):
    office, laptop, stick, trace = fleet.machine(), fleet.machine(), fleet.folder / "stick", fleet.folder / "trace"
    for number in range(count):
        office.publish(write_random(fleet.folder / f"files/{number}", 100, number), f"maps{number}")
    kestrel("export", stick, *office.places[:6])
    kestrel("import", stick, *laptop.places, under=["strace", "-f", "--seccomp-bpf", "-e", "trace=/^open", "-o", trace])
    assert len(list(laptop.out.glob("maps*"))) == count
    return trace.read_text().count(str(laptop.state))


@known_bug("for each bundle, import reads the records of all")
def test_four_times_the_bundles_open_under_six_times_the_files(make_fleet):
    few, many = (files_opened_to_import(make_fleet(), count) for count in (8, 32))
    expect(many < 6 * few, f"{few} and {many} files")
