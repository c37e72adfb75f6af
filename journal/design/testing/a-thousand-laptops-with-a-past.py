"""A fleet with a long past, on several machines: it delivers under faults, and each go is checked against the disks.

Usage: aged.py STEP FOLDER OFFICE [FIRST COUNT] [START]. `kestrel` and `keys/` (from `kestrel init`) lie beside this file.
The office runs begin, age, count and deliver. The others run enrol, enrol again after age, field and storm.
deliver and storm begin together, at the Unix time START.
"""

import json, os, random, shlex, shutil, signal, subprocess, sys, time
from pathlib import Path

HERE = Path(__file__).resolve().parent
step, folder, office, *numbers = sys.argv[1:]
BUNDLES, SIZE, GHOSTS, LIMIT = (int(os.environ.get(*it)) for it in
                                [("BUNDLES", 120), ("SIZE", 8_000_000), ("GHOSTS", 150), ("LIMIT", 300)])
NAME, LIVE = os.environ.get("NAME", "maps"), BUNDLES - BUNDLES // 3
FLEET = f"--config none.toml --fleet {HERE}/keys/fleet.toml"
Path(folder).mkdir(exist_ok=True)
os.chdir(folder)
Path("none.toml").touch()


def kestrel(words, check=True):
    done = subprocess.run(shlex.split(f"{HERE}/kestrel {words} {FLEET} --state hq/state"), capture_output=True, text=True)
    assert not check or done.returncode == 0, (words, done.stderr)
    return done


def start(name, options):
    Path(f"{name}.options").write_text(options)
    line = f"{HERE}/kestrel run {FLEET} --state {name}/state --out {name}/out --name {name} --json --no-lan {options}"
    with open(f"{name}.json", "a") as out, open(f"{name}.log", "a") as log:
        peer = subprocess.Popen(shlex.split(line), stdout=out, stderr=log, stdin=subprocess.DEVNULL, start_new_session=True)
    Path(f"{name}.pid").write_text(str(peer.pid))
    return peer


def pid(name):
    return int(Path(f"{name}.pid").read_text())


def again(name):
    start(name, Path(f"{name}.options").read_text())


def stat(name):
    """Processor seconds and peak MB, or nothing if it has ended."""
    try:
        ticks = sum(map(int, Path(f"/proc/{pid(name)}/stat").read_text().split()[13:15]))
        return ticks / 100, int(Path(f"/proc/{pid(name)}/status").read_text().split("VmHWM:")[1].split()[0]) // 1000
    except (OSError, IndexError):
        return None


def visit(names, options):
    """Runs them until each has all, thirty at a time."""
    for at in range(0, len(names), 30):
        peers = [start(name, f"{options(name)} --peer {office} --exit-when-complete") for name in names[at:at + 30]]
        codes = [peer.wait(300) for peer in peers]
        assert not any(codes), codes


def port(name):
    return f"--listen 0.0.0.0:{8000 + int(name[1:])}"


def publish(number, options=""):
    path = Path(f"src/{number}/f")
    path.parent.mkdir(parents=True, exist_ok=True)
    content = bytearray(path.read_bytes() if path.exists() else os.urandom(60_000))
    for at in range(0, len(content), 20_000):
        content[at:at + 16] = os.urandom(16)
    path.write_bytes(content)
    kestrel(f"publish src/{number} --name atlas-{number:03} --assume-whole {options}")


def ask():
    began = time.time()
    done = kestrel("fleet --json --peer 127.0.0.1 --roster roster --timeout 150s --live", False)
    views = [it for it in map(json.loads, done.stdout.splitlines()) if it["event"] == "fleet"] or [{}]
    print(f"at {time.time():.0f}, after {time.time() - began:.0f} s: exit {done.returncode}",
          views[-1].get("summary", done.stderr)[:300], "office", stat("hq"), flush=True)
    Path("view.json").write_text(json.dumps(views[-1]))
    return done.returncode == 0


def traffic():
    return sum(int(line.split(":")[1].split()[8]) for line in open("/proc/net/dev") if ":" in line and "eth" not in line)


began = time.time()
wanted = random.Random(NAME).randbytes(SIZE)
laptops = [f"l{i}" for i in range(int(numbers[0]), int(numbers[0]) + int(numbers[1]))] if numbers else []
if step == "begin":
    for number in range(BUNDLES):
        publish(number)
    start("hq", "--listen 0.0.0.0:7400")
elif step == "enrol":
    visit(laptops, port)
elif step == "age":
    for _ in range(5):
        for number in range(LIVE):
            publish(number)
    for number in range(LIVE, BUNDLES):
        kestrel(f"withdraw atlas-{number:03}")
    for number in range(3):
        publish(number, f"--to l{number} --to l{number + 7}")
    for number, name in enumerate(laptops[:40]):
        kestrel(f"set up={20 + number}mbit --machine {name}")
    ghosts = [f"g{i}" for i in range(GHOSTS)]
    visit(ghosts, lambda _: "--listen 0.0.0.0:0")
    for name in ghosts:
        shutil.rmtree(name)
    for name in ghosts[:5]:
        kestrel(f"revoke {name} --peer 127.0.0.1 --timeout 2s")
elif step == "field":
    shut = ", ".join(str(8000 + int(name[1:])) for name in laptops if int(name[1:]) % 10 < 7)  # as if behind a NAT
    rules = f"table ip aged {{ chain i {{ type filter hook input priority 0; udp dport {{ {shut} }} ct state new drop; tcp dport {{ {shut} }} ct state new drop; }}; }}"
    subprocess.run(["nft", rules], check=True)
    draw = random.Random(laptops[0])
    for name in laptops:
        link = f"--link-rtt {draw.choice([80, 300, 600])} --link-loss {draw.randint(20, 35)} --link-rate 10mbit"
        start(name, f"{port(name)} --peer {office} {link}")
        time.sleep(0.1)
elif step == "idle":
    before, sent = [stat(name)[0] for name in laptops], traffic()
    time.sleep(20)
    used = sum(stat(name)[0] for name in laptops) - sum(before)
    print(f"each: {(traffic() - sent) / 20 / len(laptops):.0f} B/s, {100 * used / 20 / len(laptops):.2f}% of a core")
elif step == "count":
    Path("roster").write_text("".join(name + "\n" for name in laptops))
    ask()
elif step == "deliver":
    Path(f"src/{NAME}").mkdir()
    Path(f"src/{NAME}/f").write_bytes(wanted)
    time.sleep(max(0, int(numbers[2]) - time.time()))
    kestrel(f"publish src/{NAME} --name {NAME} --assume-whole --priority 9")
    if os.fork() == 0:
        time.sleep(20)
        os.kill(pid("hq"), signal.SIGKILL)
        time.sleep(3)
        again("hq")
        os._exit(0)
    while not ask() and time.time() < int(numbers[2]) + LIMIT:
        time.sleep(1)
elif step == "storm":
    zero, draw, down, held, faults = int(numbers[2]), random.Random(NAME + laptops[0]), {}, {}, 0
    time.sleep(max(0, zero - time.time()))
    while (down or len(held) < len(laptops) or time.time() < zero + 45) and time.time() < zero + LIMIT:
        for name, (until, killed) in list(down.items()):
            if until <= time.time():
                again(name) if killed else os.kill(pid(name), signal.SIGCONT)
                del down[name]
        name = draw.choice(laptops)
        if time.time() < zero + 45 and name not in down:
            down[name] = time.time() + draw.randint(2, 15), draw.random() < 0.67
            os.kill(pid(name), signal.SIGKILL if down[name][1] else signal.SIGSTOP)
            faults += 1
        for name in set(laptops) - set(held):
            if (copy := Path(f"{name}/out/{NAME}/f")).exists():
                assert copy.read_bytes() == wanted, name
                held[name] = time.time() - zero
        time.sleep(0.5)
    times, stats = sorted(held.values()), [stat(name) for name in laptops]
    print(f"{len(held)} of {len(laptops)} exact; half, 90%, last:",
          [round(times[int(share * (len(times) - 1))]) for share in (0.5, 0.9, 1)] if times else [],
          f"faults {faults}, ended {[name for name, it in zip(laptops, stats) if not it]}",
          f"peak {max(it[1] for it in stats if it)} MB; left {sorted(set(laptops) - set(held))[:10]}")
elif step == "stop":
    for path in Path().glob("*.pid"):
        if Path(f"/proc/{pid(path.stem)}/cwd").resolve() == Path.cwd():
            os.kill(pid(path.stem), signal.SIGKILL)
    subprocess.run(["nft", "delete table ip aged"], capture_output=True)
print(f"{step} took {time.time() - began:.0f} s")
