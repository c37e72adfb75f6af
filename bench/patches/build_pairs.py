"""Usage: build_pairs.py (region AGE | supplies PLACES.json FOLDER)

Builds the pairs of which no real ones were to be had. `gather` calls it.

region    Reads a town's map as OPL, and writes a region of 20 districts, each a copy with other coordinates. For an AGE
          of 1, each district has 0.5% of its objects as they might have been before. Those were edited one after
          another in the real map, so the edits cluster as real ones do.
supplies  Writes two days of an invented database of stocks, in three forms.
"""

import csv
import gzip
import io
import json
import random
import shutil
import sqlite3
import sys
from pathlib import Path

DISTRICTS = 20
EDITED_SHARE = 0.005
IDS_OF_DISTRICT = 10**10
DAYS, MOVES_A_DAY, LOTS = 80, 5000, 200_000

Thing = dict[str, str]  # the fields of one line of OPL, by their first letters


def moved(reference: str, district: int) -> str:
    name, at, role = reference.partition("@")
    return f"{name[0]}{int(name[1:]) + district * IDS_OF_DISTRICT}{at}{role}"


def as_before(thing: Thing, draw: random.Random) -> Thing:
    before = thing | {
        "v": str(int(thing["v"]) - 1),
        "t": f"2012-03-{draw.randint(10, 28)}T10:{draw.randint(10, 59)}:00Z",
    }
    if "x" in thing:
        return before | {axis: f"{float(thing[axis]) + draw.uniform(-5e-5, 5e-5):.7f}" for axis in "xy"}
    return before | {"T": thing["T"].rpartition(",")[0]}


def write_district(town: dict[str, Thing], kind: str, district: int, edited: set[str]) -> None:
    added = {name for name in edited if town[name]["v"] == "1"}
    for name, original in town.items():
        if name[0] != kind or name in added:
            continue
        draw, thing = random.Random(f"{name} {district}"), dict(original)
        if kind == "n":
            thing["x"] = f"{float(thing['x']) + district % 5 * 0.031 + draw.uniform(-2e-5, 2e-5):.7f}"
            thing["y"] = f"{float(thing['y']) + district // 5 * 0.023 + draw.uniform(-1e-5, 1e-5):.7f}"
        else:
            field = "N" if kind == "w" else "M"
            kept = [one for one in thing[field].split(",") if one and one.partition("@")[0] not in added]
            thing[field] = ",".join(moved(one, district) for one in kept)
        if name in edited:
            thing = as_before(thing, draw)
        print(moved(name, district), *(letter + value for letter, value in thing.items()))


def region(age: int) -> None:
    town = {name: {field[0]: field[1:] for field in fields} for name, *fields in map(str.split, sys.stdin)}
    latest = sorted(town, key=lambda name: town[name]["t"], reverse=True)
    count = int(len(town) * EDITED_SHARE)
    for kind in "nwr":
        for district in range(DISTRICTS):
            write_district(town, kind, district, set(latest[district * count :][: count * age]))


def live_a_day(db: sqlite3.Connection, day: int, draw: random.Random) -> None:
    reasons = ["issued to clinic", "received by road", "received by air", "count corrected", "expired"]
    for second in sorted(draw.sample(range(86_400), MOVES_A_DAY)):
        when = db.execute("select datetime('2026-01-01', ?)", [f"+{day * 86_400 + second} seconds"]).fetchone()[0]
        lot, change = draw.randint(1, LOTS), draw.randint(-50, 50)
        move = [draw.randbytes(6).hex(), lot, change, when, draw.choice(reasons)]
        db.execute("insert into moves values (null, ?, ?, ?, ?, ?)", move)
        db.execute("update lots set count = count + ?, counted = ? where id = ?", [change, when, lot])
    closed = [[draw.randint(0, day * MOVES_A_DAY)] for _ in range(MOVES_A_DAY // 10)]
    db.executemany("delete from moves where id = ?", closed)
    db.commit()


def supplies(places: Path, top: Path) -> None:
    def place(name: str, age: int, file: str) -> Path:
        (top / name / str(age)).mkdir(parents=True, exist_ok=True)
        return top / name / str(age) / file

    draw, live = random.Random(1), place("sqlite-vacuum", 0, "supplies.db")
    db = sqlite3.connect(live)
    db.executescript("""
        pragma synchronous = off;
        create table depots (id integer primary key, name, country, lat real, lng real);
        create table lots (id integer primary key, depot, goods, batch, count, counted);
        create table moves (id integer primary key, slip unique, lot, change, made, reason);
        create index lots_by_depot on lots (depot, goods);
        create index moves_by_lot on moves (lot);""")
    depots = draw.sample(json.loads(places.read_text()), 5000)
    db.executemany("insert into depots values (null, :name, :country, :lat, :lng)", depots)
    goods = [f"{kind}, size {size}" for kind in ("rice", "saline", "gauze", "tarpaulin", "soap") for size in range(48)]
    lots = [
        [draw.randrange(5000), draw.choice(goods), f"B{draw.randrange(10**6):06}", draw.randrange(2000)]
        for _ in range(LOTS)
    ]
    db.executemany("insert into lots values (null, ?, ?, ?, ?, '2026-01-01 00:00:00')", lots)
    for day in range(DAYS):
        live_a_day(db, day, draw)
        if (age := DAYS - 1 - day) < 2:
            shutil.copy(live, place("sqlite", age, live.name))
            text = io.StringIO()
            csv.writer(text).writerows([*db.execute("select * from lots"), *db.execute("select * from moves")])
            place("csv-gzip", age, "supplies.csv.gz").write_bytes(gzip.compress(text.getvalue().encode(), 6, mtime=0))
    shutil.copy(place("sqlite", 1, live.name), place("sqlite-vacuum", 1, live.name))
    db.execute("vacuum")


if __name__ == "__main__":
    if sys.argv[1] == "region":
        region(int(sys.argv[2]))
    else:
        supplies(Path(sys.argv[2]), Path(sys.argv[3]))
