#!/usr/bin/env python3
"""unshare -n trial.py SCENARIO DIR SEED SECONDS records single creates, reads, kills and feeds while nodes fail.

It needs root, nft, a C compiler, aiohttp and the Python SDK. judge_trial.py reads DIR.
"""

import asyncio
import base64
import itertools
import json
import os
import random
import sys
import time
import zlib
from pathlib import Path

import aiohttp
from nodes import HERE
from rig import Rig

scenario, dir, seed, seconds = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4])
SETUP = dict(cells=1, ledgers=3, workers=6, slots=40, retention_s=900, result_retention_s=86400, rate=40, may_lose=True) | {
    "witnesses": {},
    "harmless": dict(ledgers=5, may_lose=False),
    "expiry": dict(cells=2, workers=8, retention_s=12, result_retention_s=45),
    "storm": dict(workers=7, retention_s=5, result_retention_s=45),
    "flood": dict(slots=16, rate=20, may_lose=False),
    "store": dict(cells=2, may_lose=False),
    "archive": dict(cells=2, retention_s=12, may_lose=False),
}[scenario]
RUNS = [f"run-{i}" for i in range(12)]
rng, fault_rng, tags, specs, ids, tasks = random.Random(seed), random.Random(-seed - 1), itertools.count(), [], [], set()
dir.mkdir(parents=True)
record = open(dir / "record.jsonl", "w")


def write(entry):
    entry["back"] = time.time()
    record.write(json.dumps(entry) + "\n")
    return entry


def spawn(coroutine):
    tasks.add(task := asyncio.create_task(coroutine))
    task.add_done_callback(lambda t: (tasks.discard(t), t.cancelled() or t.result()))


def loading():
    return time.time() < began + seconds


def digest(result):
    out = base64.b64decode(result.pop("stdout"))
    result.update(nonce=out[:16].decode("latin1"), crc=zlib.crc32(out), tag=base64.b64decode(result["tag"]).decode("latin1"))


async def fetch(method, path, body=None, via=None, timeout_s=8):
    """Makes one call. Status 0 means no answer."""
    entry = dict(via=via or rng.choice(rig.urls), sent=time.time(), status=0, body={})
    try:
        async with http.request(method, entry["via"] + path, json=body, timeout=aiohttp.ClientTimeout(timeout_s)) as resp:
            entry.update(body=await resp.json(content_type=None), status=resp.status, retry_after=resp.headers.get("Retry-After"))
    except (aiohttp.ClientError, TimeoutError):
        pass
    for result in entry["body"].get("results", [entry["body"]] if "stdout" in entry["body"] else []):
        digest(result)
    return entry


def new_spec(run, key, variant=0):
    """The same run, key and variant always give the same request."""
    token = f"{run}/{key}/{variant}"
    r = random.Random(token)
    args = [r.choice([0, 0, 100, 500, 1500, 3000, 3000, 15000]), r.choice([0, 0, 3]), r.choice([40, 600, 5000])]
    return dict(run=run, key=key, command=["/telltale", token, *map(str, args)], root="audit")


def tagged(spec):
    tag = str(next(tags))
    return dict(spec, tag=base64.b64encode(tag.encode()).decode()), dict(op="create", token=spec["command"][1], tag=tag)


async def create(spec, via=None, timeout_s=8):
    for _ in range(60):
        body, about = tagged(spec)
        e = write(await fetch("POST", "/v1/sandboxes", body, via, timeout_s) | about)
        if e["status"] == 200:
            ids.append(e["body"]["id"])
        if e["status"] not in (0, 503):
            return
        via, timeout_s = None, 8
        await asyncio.sleep(rng.uniform(0.05, 1.5))


async def arrive(n):
    """Makes a new key, repeats or changes an old one, or reuses one of a few. A third are raced, some by a call that hangs up."""
    draw = rng.random()
    if draw < 0.25 and specs:
        spec = rng.choice(specs[-rng.choice([20, 400, 4000]) :])
        spec = new_spec(spec["run"], spec["key"], 1) if draw < 0.02 else spec
    elif draw < 0.6 and SETUP["retention_s"] < 900:
        spec = new_spec(rng.choice(RUNS), f"hot-{rng.randrange(8)}", rng.choice([0, 0, 0, 1]))
    else:
        specs.append(spec := new_spec(rng.choice(RUNS), f"key-{n}"))
    vias = rng.sample(rig.urls, rng.choice([1, 1, 1, 1, 2, 3]))
    await asyncio.gather(*(create(spec, via, rng.choice([8, 8, 8, 8, rng.uniform(0.002, 0.03)])) for via in vias))


async def read(_):
    if ids:
        id = rng.choice(ids[-rng.choice([30, 300, 300, 1200, 10000]) :])
        op, method, tail = rng.choices([("get", "GET", ""), ("result", "GET", "/result"), ("kill", "DELETE", "")], [80, 18, 2])[0]
        write(await fetch(method, f"/v1/sandboxes/{id}{tail}") | dict(op=op, id=id))


async def kill_run(n):
    run, first = rng.choice(RUNS[:6]), time.time()
    while (e := await fetch("DELETE", f"/v1/runs/{run}?key=kill-{n}", timeout_s=rng.choice([0.01, 1, 20])))["status"] in (0, 503):
        await asyncio.sleep(0.2)
    write(e | dict(op="kill_run", run=run, sent=first))


async def flood(n):
    batch = [new_spec(rng.choice(RUNS), f"flood-{n}-{i}") for i in range(50)]

    async def offer(via):
        bodies, abouts = zip(*map(tagged, batch))
        e = await fetch("POST", "/v1/sandboxes:batchCreate", {"requests": bodies}, via)
        for about, answer in zip(abouts, e["body"].get("answers") or [{}] * len(batch), strict=True):
            body = answer.get("sandbox") or answer.get("error") or e["body"]
            status = 200 if "id" in body else {"refused": 429, "unavailable": 503, None: 0}.get(body.get("code"), 500)
            write(e | about | dict(status=status, body=body, batched=True))

    if (time.time() - began) % 30 > 8:
        await asyncio.gather(*map(offer, rng.sample(rig.urls, rng.choice([1, 1, 2]))))


async def poisson(rate, action):
    due, gaps = time.time(), random.Random(f"{seed} {action.__name__}")
    for n in itertools.count():
        due += gaps.expovariate(rate)
        await asyncio.sleep(due - time.time())
        if not loading():
            return
        spawn(action(n))


async def follow(run, reader, until, away_s=(), wait_s=1):
    """Reads a feed until a page asked for after until() is empty. After a 410 it starts over, as another pass."""
    cursor, passes, errors = "", 0, 0
    while errors < 200:
        last = until()
        e = write(await fetch("GET", f"/v1/runs/{run}/results?wait_s={wait_s}&cursor={cursor}") | dict(op="feed", run=run, reader=f"{reader}.{passes}", last=last))
        if e["status"] == 410 and reader == "gap":
            return
        if e["status"] != 200:
            cursor, passes, errors = ("", passes + 1, errors + 1) if e["status"] == 410 else (cursor, passes, errors + last)
            await asyncio.sleep(0.3)
            continue
        cursor, empty = e["body"]["cursor"], not any(e["body"][k] for k in ("results", "lost", "result_lost"))
        if empty and last:
            return
        back_at = time.time() + (rng.choice(away_s) if away_s and empty else 0.2 * bool(wait_s))
        while time.time() < back_at and not until():
            await asyncio.sleep(0.2)


async def read_again(name):
    await asyncio.gather(*(follow(run, name, lambda: True, wait_s=0) for run in RUNS))


async def train():
    env = dict(os.environ, SWARMBOX_URL=",".join(rig.urls))
    for step in itertools.takewhile(lambda _: loading(), itertools.count()):
        status, sent = None, time.time()
        while status != 0 and time.time() < began + seconds + 60:
            p = await asyncio.create_subprocess_exec(sys.executable, HERE / "trainer.py", dir / "trainer.jsonl", f"step-{step}", "30", env=env)
            try:
                status = await asyncio.wait_for(p.wait(), rng.choice([1.5, 2.5, 4, 60]))
            except TimeoutError:
                p.kill()
                status = await p.wait()
            write(dict(op="trainer", status=status))
        write(dict(op="step", run=f"step-{step}", jobs=30, sent=sent, status=status))


async def cell_now(cell):
    while (e := await fetch("GET", "/v1/fleet?cells_only=true", timeout_s=1))["status"] != 200:
        await asyncio.sleep(0.2)
    return e["body"]["cells"][cell]


async def faults():
    r = fault_rng
    await asyncio.sleep(5)
    while time.time() < began + seconds - 10:
        cell = await cell_now(number := r.randrange(SETUP["cells"]))
        witnesses = [rig.nodes[name] for name in cell["witnesses"] if name] or rig.role("worker")[:3]
        ledgers = sorted((n for n in rig.role("ledger") if n["cell"] == number), key=lambda n: n["address"] != cell["leader"])
        stop, short, rest_s = r.choice(["kill", "pause", "cut", "mute", "deaf"]), r.choice([0.3, 1.5, 4]), r.uniform(2, 5)
        gentle, other = r.choice(["pause", "cut", "mute", "deaf"]), r.choice(rig.role("scheduler") + rig.role("collector"))
        plans = {
            "witnesses": [
                [(stop, witnesses[0], r.choice([short, 9, 12, 17]))],
                [(stop, witnesses[0], short), ("pause", ledgers[0], 3)],
                [(stop, w, r.choice([short, 12])) for w in witnesses[:2]],
                [(r.choice(["kill", gentle]), w, short) for w in witnesses],
                [(r.choice(["wipe", "old"]), witnesses[0], short), (stop, other, 3)],
            ],
            "harmless": [
                [(r.choice([stop, "wipe", "old"]), n, r.choice([short, 9])) for n in ledgers[:2]],
                [(r.choice([stop, "wipe", "old"]), n, r.choice([short, 9])) for n in ledgers[:2]],
                [(gentle, witnesses[0], short), (stop, other, 6)],
                [("loss", n, 8) for n in r.choice([ledgers, rig.role("worker"), rig.role("scheduler")])],
            ],
            "expiry": [
                [("pause", n, for_s) for for_s in [r.choice([4, 15, 22])] for n in ledgers],
                [(stop, witnesses[0], r.choice([short, 14]))],
                [("pause", n, 4) for n in ledgers] + [(stop, witnesses[0], 5)],
                [(stop, other, r.choice([3, 14]))],
            ],
            "storm": [
                [(r.choice(["kill", "pause", "cut"]), n, r.choice([short, 12])) for n in r.sample(ledgers, r.choice([2, 3]))] + [(stop, witnesses[0], r.choice([short, 14]))],
                [(r.choice(["wipe", "old"]), witnesses[0], short), (r.choice(["wipe", "old"]), ledgers[0], short), (stop, other, 8)],
                [(r.choice(["kill", gentle]), w, r.choice([short, 8, 13])) for w in witnesses] + [(stop, ledgers[0], short)],
                [(r.choice(["kill", gentle, "loss"]), n, r.choice([short, 8, 13])) for n in r.sample(list(rig.nodes.values()), 6)],
                [("kill", n, r.uniform(0, 3)) for n in rig.nodes.values()],
            ],
            "flood": [[(gentle, witnesses[0], short)], [(stop, other, short)], [(stop, ledgers[0], short)]],
        }
        plan = r.choice(plans.get(scenario, [[(stop, other, 3)]]))
        await asyncio.gather(*(rig.fault(*f) for f in plan))
        await asyncio.sleep(rest_s + 5 * any(do in ("wipe", "old") for do, _, _ in plan))


async def empty_caches():
    await asyncio.gather(*(rig.fault("kill", n, 0) for n in rig.role("scheduler") + rig.role("collector")))
    await asyncio.sleep(5)


async def unmount():
    """Leaves an empty folder in the store's place, as a mount that has gone does, and reads."""
    (dir / "store").rename(dir / "away")
    (dir / "store").mkdir()
    await empty_caches()
    paths = [f"/v1/runs/{run}/results" for run in RUNS] + [f"/v1/sandboxes/{id}/result" for id in rng.sample(ids, 20)]
    for e in await asyncio.gather(*(fetch("GET", path) for path in paths)):
        write(e | dict(op="away"))
    (dir / "store").rename(dir / "mount-point")
    (dir / "away").rename(dir / "store")


async def damage():
    """Spoils objects, reads every feed and many results, puts the objects back, and reads again. Then it takes an index away."""
    nonces = {line.split()[1] for path in dir.glob("*.truth") for line in open(path)}
    segments, saved = sorted(dir.glob("store/*/*.segment")), {}
    for path in fault_rng.sample(segments, len(segments) // 8):
        data = saved[path] = path.read_bytes()
        how, at = fault_rng.choice(["flip", "shorten", "empty", "delete", "zero", "swap"]), fault_rng.randrange(len(data))
        other = fault_rng.choice(segments)
        spoiled = dict(flip=data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :], shorten=data[:at], empty=b"", zero=bytes(len(data)))
        path.unlink() if how == "delete" else path.write_bytes(spoiled.get(how, other.read_bytes() if other.exists() else b""))
        write(dict(op="damage", how=how, nonces=[n for n in nonces if n.encode() in data]))
    for path in sorted(dir.glob("store/**/*.index"))[::2]:
        saved[path] = path.read_bytes()
        path.write_bytes(saved[path][: len(saved[path]) // 2])
        write(dict(op="damage", how="shorten one copy of an index", path=str(path), nonces=[]))
    for name in ("damaged", "mended"):
        await empty_caches()
        await read_again(name)
        for id in rng.sample(ids, 800):
            write(await fetch("GET", f"/v1/sandboxes/{id}/result") | dict(op="result", id=id))
        for path, data in saved.items():
            path.write_bytes(data)
    for path in sorted(dir.glob("store/**/*.index"))[4:6]:
        path.unlink()
    await empty_caches()
    await read_again("gap")


async def try_other_cursors():
    """Offers the cursors that earlier trials, in the folders beside this one, left for the same run names."""
    for path in dir.parent.glob("*/cursors.json"):
        for run, cursor in json.loads(path.read_text()):
            write(await fetch("GET", f"/v1/runs/{run}/results?cursor={cursor}") | dict(op="foreign"))
    record.flush()
    pages = [e for e in map(json.loads, open(dir / "record.jsonl")) if e["op"] == "feed" and e["status"] == 200]
    (dir / "cursors.json").write_text(json.dumps([(e["run"], e["body"]["cursor"]) for e in pages[:12] + rng.sample(pages, 24)]))


async def main():
    global http, began
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
        for number in range(SETUP["cells"]):
            while not ((cell := await cell_now(number))["fast_path"] and cell["workers"] == SETUP["workers"] // SETUP["cells"]):
                await asyncio.sleep(0.3)
        await asyncio.sleep(2)
        began, done = write(dict(SETUP, op="setup", scenario=scenario, seed=seed))["back"], asyncio.Event()
        readers = asyncio.gather(*(follow(run, "steady", done.is_set) for run in RUNS), *(follow(run, "sleepy", done.is_set, (3, 20, 40, 60)) for run in RUNS))
        extra = poisson(40, flood) if scenario == "flood" else train()
        await asyncio.gather(poisson(SETUP["rate"], arrive), poisson(120, read), poisson(0.4, kill_run), faults(), extra)
        while tasks:
            await asyncio.sleep(0.2)
        await asyncio.sleep(22)
        done.set()
        await readers
        await read_again("again")
        await try_other_cursors()
        if scenario in ("store", "archive"):
            await unmount()
            await damage()


flags = f"--retention {SETUP['retention_s']}s --result-retention {SETUP['result_retention_s']}s"
rig = Rig(dir, write, SETUP["cells"], SETUP["ledgers"], SETUP["workers"], SETUP["slots"], flags)
try:
    asyncio.run(main())
finally:
    rig.stop()
    record.close()
