#!/usr/bin/env python3
"""judge_trial.py DIR [--plant] judges a record of trial.py. With --plant it also tells lies in it, one at a time, and must catch each."""

import bisect
import collections
import itertools
import json
import math
import sys
from pathlib import Path

import verdict
from verdict import hold

RANK = {"accepted": 0, "running": 1, "exited": 2, "lost": 2}
STOPS = ("kill", "wipe", "old", "pause", "cut", "mute")
# The longest that a fault is taken to be felt after it is undone: TCP backs off, and nodes rejoin.
FELT_S = 10


def load(dir):
    entries, programs = [json.loads(line) for line in open(dir / "record.jsonl")], {}
    for path in dir.glob("*.truth"):
        for kind, nonce, at, *rest in map(str.split, open(path)):
            if kind == "S":
                programs[nonce] = dict(nonce=nonce, worker=path.stem, token=rest[0], code=int(rest[1]), crc=int(rest[2]), start=float(at), beats=[])
            programs[nonce]["beats"].append(float(at))
            programs[nonce].update(last=float(at), finished=kind == "E")
    if (dir / "trainer.jsonl").exists():
        entries += [dict(json.loads(line), op="outcome") for line in open(dir / "trainer.jsonl")]
    return entries, programs


def group(things, by):
    groups = collections.defaultdict(list)
    for thing in things:
        groups[by(thing)].append(thing)
    return groups


def key_of(thing):
    return thing["token"].rsplit("/", 1)[0]


class Judge:
    def __init__(self, entries, programs):
        self.programs, self.ops = programs, group(entries, lambda e: e["op"])
        self.setup, self.faults = self.ops["setup"][0], self.ops["fault"]
        self.creates, self.by_key = group(self.ops["create"], key_of), group(programs.values(), key_of)
        self.oks = group((e for e in self.ops["create"] if e["status"] == 200), lambda e: e["body"]["id"])
        self.pages = [e for e in self.ops["feed"] if e["status"] == 200]
        self.results = [(e, r) for e in self.pages for r in e["body"]["results"]] + [(e, e["body"]) for e in self.ops["result"] if e["status"] == 200]
        self.program = {r["id"]: programs[r["nonce"]] for _, r in self.results if r["nonce"] in programs}
        self.reads = group((e for op in ("create", "get", "kill") for e in self.ops[op] if e["status"] == 200 and e["body"]["state"] in RANK), lambda e: e["body"]["id"])
        self.damaged_at = min((e["back"] for e in self.ops["damage"]), default=math.inf)
        # A program without a result belongs to the ID that its worker gave for its key, if only one fits.
        known = {p["nonce"] for p in self.program.values()}
        for id, oks in self.oks.items():
            fits = [p for p in self.by_key[key_of(oks[0])] if p["nonce"] not in known and p["worker"] == oks[0]["body"]["worker"]]
            fits = [p for p in fits if len(self.ids_of(key_of(p))) == 1 or oks[0]["sent"] < p["start"] < oks[0]["back"] + 1]
            if id not in self.program and len(fits) == 1:
                self.program[id] = fits[0]

    def ids_of(self, key):
        return list(dict.fromkeys(e["body"]["id"] for e in self.creates[key] if e["status"] == 200))

    def hit(self, worker, start, end, kinds=None):
        """Says whether that worker, or most of the ledgers of some cell, had a fault then."""
        felt = [f for f in self.faults if f["sent"] <= end and start <= f["back"] + FELT_S and f["do"] in (kinds or [f["do"]])]
        ledgers = {f["node"] for f in felt if f["node"].startswith("ledger")}
        return any(f["node"] == worker for f in felt) or not kinds and len(ledgers) > self.setup["ledgers"] // 2

    def ended_after(self, id):
        """The sandbox had not ended before this."""
        return self.program[id]["last"] if id in self.program else min(e["sent"] for e in self.creates[key_of(self.oks[id][0])])

    def made_after(self, id):
        """The first call that can have made it: one that it answered, or an unanswered one since that request's last other answer."""
        ok = self.oks[id][0]
        before = itertools.takewhile(lambda e: e is not ok, (e for e in self.creates[key_of(ok)] if e["token"] == ok["token"]))
        unknown = itertools.takewhile(lambda e: e["status"] in (0, 429, 503), reversed(list(before)))
        sent = min(e["sent"] for e in [ok, *unknown] if e["status"] != 429)
        return max(sent, self.program[id]["start"] - 3) if id in self.program else sent  # a start waits 3 s at most

    def keys(self):
        retention_s = self.setup["retention_s"]
        for id, oks in self.oks.items():
            hold("an ID has one request and worker", len({(e["token"], e["body"]["worker"]) for e in oks}) == 1, oks)
        for key, calls in self.creates.items():
            ids, programs = self.ids_of(key), sorted(self.by_key[key], key=lambda p: p["start"])
            if retention_s >= 900:
                hold("a key has one ID", len(ids) <= 1, key, ids)
            for old, new in zip(ids, ids[1:]):
                hold("a key has another ID only after the retention", self.oks[new][0]["back"] > self.ended_after(old) + retention_s, self.oks[old][0], self.oks[new][0])
                hold("a key never goes back to its old ID", self.oks[old][-1]["sent"] < self.oks[new][0]["back"], self.oks[old][-1], self.oks[new][0])
            for n, p in enumerate(programs):
                hold("a key runs once within the retention", n == 0 or p["start"] > programs[n - 1]["last"] + retention_s, key, p["nonce"], p["start"], programs[n - 1]["last"])
                hold("only a call that was not refused starts a program", any(e["token"] == p["token"] and e["status"] in (0, 200, 503) and e["sent"] < p["start"] for e in calls), p["nonce"], calls)
            for e in calls:
                hold("a create has a documented answer", e["status"] in (0, 200, 409, 410, 429, 503), e)
                if e["status"] == 409:
                    hold("409 is for another request", any(o["token"] != e["token"] and o["sent"] < e["back"] for o in calls), e)
                elif e["status"] == 410:
                    hold("a create gets 410 only after the retention", calls[0]["sent"] + retention_s < e["back"] and not any(p["start"] < e["sent"] and e["back"] < p["last"] + retention_s for p in programs), e)
                elif e["status"] == 429:
                    hold("429 is retryable, with advice", e["body"]["retryable"] and (e.get("batched") or e["retry_after"]), e)

    def states(self):
        retention_s = self.setup["retention_s"]
        for id, reads in self.reads.items():
            ends, p = [e for e in reads if RANK[e["body"]["state"]] == 2], self.program.get(id)
            hold("an end is final", len({(e["body"]["state"], e["body"]["exit_code"], e["body"]["reason"]) for e in ends}) <= 1, ends)
            for e in reads:
                state = e["body"]["state"]
                ahead = [o for o in reads if o["back"] < e["sent"] and RANK[o["body"]["state"]] > RANK[state]]
                hold("state only moves forward", not ahead, ahead[:1], e)
                if p and RANK[state] == 2:
                    hold("what reads as ended is dead", p["last"] < e["back"], e, p["last"])
                if p and not e["body"]["stale"] and e["op"] == "get":
                    least = 2 if p["finished"] and p["last"] < e["sent"] - 5 else p["start"] < e["sent"] - 5
                    hold("status lags by at most 5 s, or says stale", RANK[state] >= least, e, p["start"], p["last"])
        for e in self.ops["get"] + self.ops["kill"] + self.ops["result"]:
            hold("an accepted ID is found", e["status"] in (0, 200, 410, 503) or e["status"] == 404 and e["op"] == "result", e)
            if e["body"].get("code") == "expired":
                hold("an ID gets 410 only after the retention", e["back"] > self.ended_after(e["id"]) + retention_s, e, self.ended_after(e["id"]))

    def workers(self):
        for worker, programs in group(self.programs.values(), lambda p: p["worker"]).items():
            lasts = sorted(p["last"] for p in programs)
            for n, start in enumerate(sorted(p["start"] for p in programs)):
                hold("no worker exceeds its slots", n + 1 - bisect.bisect_left(lasts, start) <= self.setup["slots"], worker, start)
        for f in self.faults:
            if f["undoing"] - f["in_force"] < 10 or f["do"] not in STOPS:
                continue
            frozen = f["node"].startswith("ledger") and self.setup["scenario"] == "expiry"
            victims = [f"worker-{i}" for i in range(f["cell"], self.setup["workers"], self.setup["cells"])] if frozen else [f["node"]]
            for p in self.programs.values():
                if p["worker"] in victims and p["start"] < f["undoing"] and p["last"] > f["in_force"]:
                    hold("a silent worker's programs are dead by 10 s", p["last"] < f["in_force"] + 10, f, p["nonce"], p["last"])
            for id, oks in self.oks.items():
                if oks[0]["body"]["worker"] in victims and oks[0]["back"] < f["sent"]:
                    for e in self.reads[id]:
                        if e["sent"] > f["in_force"] + 15:
                            hold("and read as ended by 15 s", RANK[e["body"]["state"]] == 2, f, e)

    def excuses(self):
        starts, lasts = (sorted(p[when] for p in self.programs.values()) for when in ("start", "last"))
        for e in self.ops["create"] + self.ops["get"]:
            calm = not any(f["sent"] <= e["back"] and e["sent"] <= f["back"] + FELT_S for f in self.faults)
            if calm:
                retry = e["op"] == "create" and any(other is not e and other["sent"] < e["back"] for other in self.creates[key_of(e)])
                hold("503 and stale need a fault", e["status"] != 503 and (not e["body"].get("stale") or retry and e["body"]["state"] == "unknown"), e)
            if calm and e["status"] == 429:
                # All that held a slot at some time in the last 2 s, by when every scheduler should know of room.
                held = bisect.bisect(starts, e["back"] + 1) - bisect.bisect(lasts, e["sent"] - 2)
                hold("429 needs a fault, or a fleet that is 75% full", held >= 0.75 * self.setup["workers"] * self.setup["slots"], e, held)

    def kills(self):
        runs, singles = group(self.ops["kill_run"], lambda e: e["run"]), group(self.ops["kill"], lambda e: e["id"])
        calls = {e["tag"]: e for e in self.ops["create"]}
        for k in self.ops["kill_run"]:
            hold("KillRun succeeds in the end", k["status"] == 200, k)
        for id, p in self.program.items():
            for k in runs[p["token"].split("/")[0]]:
                if id in self.oks and self.oks[id][0]["back"] < k["sent"] < p["last"] + 0.2:
                    hold("KillRun kills what was created before it", p["last"] < k["back"] + 1, k, id, p["last"])
        for r in {r["id"]: r for _, r in self.results if r["run"].startswith("run-")}.values():
            hold("a refused call made no sandbox", calls[r["tag"]]["status"] in (0, 200, 503) and key_of(calls[r["tag"]]) == f"{r['run']}/{r['key']}", r, calls[r["tag"]])
            if r["reason"] == "killed":
                asked = [k for k in runs[r["run"]] if k["back"] > calls[r["tag"]]["sent"]] + singles[r["id"]]
                hold("only what a client killed reads killed", any(k["sent"] < int(r["ended_us"]) / 1e6 for k in asked), r, calls[r["tag"]])

    def contents(self):
        for _, r in self.results:
            p = self.programs.get(r["nonce"])
            if r["reason"] == "completed":
                ok = p and p["finished"] and (p["crc"], p["code"], key_of(p)) == (r["crc"], r["exit_code"], f"{r['run']}/{r['key']}")
            else:
                ok = r["reason"] == "killed" and (not r["nonce"] or p and p["crc"] == r["crc"])
            hold("a result is what its program wrote", ok, r)
        for by, what in ("id", "nonce"), ("nonce", "id"):
            for name, results in group((r for _, r in self.results if r[by]), lambda r: r[by]).items():
                hold("one ID, one program, one result", len({(r[what], r["exit_code"], r["reason"]) for r in results}) == 1, name)
        for _, r in self.results:
            for e in self.reads.get(r["id"], [])[-1:]:
                if e["body"]["state"] == "exited":
                    hold("status and result agree", (e["body"]["exit_code"], e["body"]["reason"]) == (r["exit_code"], r["reason"]), e, r)

    def feeds(self):
        steady = [e for e in self.pages if e["reader"].startswith("steady")]
        seen = {r["id"]: e["back"] for e in reversed(steady) for r in e["body"]["results"]}
        losses = {id: e for e in steady for id in e["body"]["lost"] + e["body"]["result_lost"]}
        delivered = {self.program[id]["nonce"]: at for id, at in seen.items() if id in self.program}
        for id, oks in self.oks.items():
            reused = self.creates[key_of(oks[0])][0]["sent"] + self.setup["retention_s"] < oks[0]["back"]
            hold("every accepted ID reaches its feed", id in seen or id in losses or reused and id not in self.program, oks[0])
            if id not in seen and any(e["body"]["state"] == "exited" for e in self.reads[id]):
                hold("what read exited has a result", self.hit(oks[0]["body"]["worker"], oks[0]["sent"] + FELT_S, math.inf, ("wipe", "old")), self.reads[id][-1])
        for id, e in losses.items():
            explained = self.setup["may_lose"] and (id not in self.oks or self.hit(self.oks[id][0]["body"]["worker"], self.made_after(id), e["back"]))
            hold("a loss has a cause", explained, id, e["back"], self.oks.get(id, [])[:1])
        hold("a loss has a cause", self.setup["may_lose"] or not any(e["body"]["state"] == "lost" for reads in self.reads.values() for e in reads))
        for p in self.programs.values():
            if p["finished"] and p["token"].startswith("run-"):
                crashed = any(f["node"] == p["worker"] and f["do"] != "loss" and f["sent"] - 1 < p["last"] < f["back"] and f["do"] in ("kill", "pause") for f in self.faults)
                spoiled = any(f["node"] == p["worker"] and f["do"] in ("wipe", "old") and f["sent"] - 20 < p["last"] < f["back"] for f in self.faults)
                if p["nonce"] in delivered or not (crashed or spoiled):
                    hold("a finished program's result is read within 60 s", delivered.get(p["nonce"], math.inf) < p["last"] + 60, dict(p, beats=None))
        by_run = group(((r["run"], r["id"]) for e in steady for r in e["body"]["results"]), lambda x: x[0])
        touched = {n for e in self.ops["damage"] for n in e["nonces"]}
        for (run, reader), calls in group(self.ops["feed"], lambda e: (e["run"], e["reader"])).items():
            pages = [e for e in calls if e["status"] == 200]
            got = collections.Counter(r["id"] for e in pages for r in e["body"]["results"])
            hold("a reader gets each result once", max(got.values(), default=1) == 1, run, reader)
            hold("a feed has only its own run", all(r["run"] == run for e in pages for r in e["body"]["results"]), run, reader)
            hold("a reader reaches the end, or 410", calls[-1]["status"] in (200, 410) and all(e["status"] in (0, 200, 410, 503) for e in calls), calls[-1])
            if calls[-1]["status"] == 410:
                # It was left unused for the retention, or a result that comes after all it was given is that old.
                place = max((n for n, (_, id) in enumerate(by_run[run]) if id in got), default=math.inf)
                ahead = [self.program[id]["last"] for n, (_, id) in enumerate(by_run[run]) if n > place and id in self.program]
                old = pages and calls[-1]["back"] - min([pages[-1]["sent"], *ahead]) > self.setup["result_retention_s"]
                gap = reader.startswith("gap") and calls[-1]["body"]["code"] == "result_lost"
                hold("a cursor gets 410 only for the result retention, or a lost index", old or gap, pages[-1:], calls[-1])
            dry = [e["sent"] for e in pages if not any(e["body"][k] for k in ("results", "lost", "result_lost"))]
            spoiled = {id for e in pages for id in e["body"]["result_lost"]} if reader.startswith("damaged") else set()
            for _, id in by_run[run] if dry else []:
                p = self.program.get(id)
                if p and p["last"] > pages[0]["back"] - self.setup["result_retention_s"] and seen[id] < dry[-1] - 5:
                    hold("a cursor never skips", id in got or id in spoiled, run, reader, id)
                if p and id in spoiled:
                    hold("only results in a damaged object are lost", p["nonce"] in touched, run, id)
        for e in self.ops["result"]:
            if seen.get(e["id"], math.inf) < e["sent"]:
                spoiled = e["body"].get("code") == "result_lost" and e["sent"] > self.damaged_at and (e["id"] not in self.program or self.program[e["id"]]["nonce"] in touched)
                hold("a result in the feed can be read by ID", e["status"] in (0, 200, 503) or e["body"].get("code") == "expired" or spoiled, e)
        for e in self.ops["away"]:
            hold("a store that lacks the cell's folder gives 503", e["body"].get("code") != "result_lost" and not e["body"].get("result_lost"), e)
        for e in self.ops["foreign"]:
            hold("another cluster's cursor gets 400", e["status"] == 400, e)

    def trainer(self):
        outcomes = group(self.ops["outcome"], lambda e: (e["run"], e["key"]))
        for e in self.ops["trainer"]:
            hold("the SDK raises nothing", e["status"] in (0, -9), e)
        for step in self.ops["step"]:
            for key in map(str, range(step["jobs"])):
                results = [e for e in outcomes[step["run"], key] if "nonce" in e]
                ran = [p for p in self.by_key[f"{step['run']}/{key}"] if p["finished"]]
                right = len(results) == 1 and any((p["nonce"], p["code"]) == (results[0]["nonce"], results[0]["exit_code"]) for p in ran)
                hold("the SDK gives each job its own result, once", right or not results and outcomes[step["run"], key] and self.setup["may_lose"], step, key, outcomes[step["run"], key])
                hold("the SDK runs a job again only after a fault", len(ran) <= 1 or any(self.hit(p["worker"], p["start"], p["last"] + 15) for p in ran) and self.setup["may_lose"], step, key)

    def run(self):
        verdict.cases.clear()
        verdict.broken.clear()
        hold("the trial ran to its end", any(e["reader"].startswith("again") for e in self.pages))
        hold("no node ends by itself", not self.ops["died"], self.ops["died"])
        for check in self.keys, self.states, self.workers, self.excuses, self.kills, self.contents, self.feeds, self.trainer:
            check()
        return {rule: len(failures) for rule, failures in verdict.broken.items()}


def lies(j):
    """Yields the rule that each lie must break, and a function that tells it."""
    page = next(e for e in j.pages if e["reader"] == "steady.0" and e["body"]["results"] and e["body"]["results"][0]["reason"] == "completed" and e["body"]["results"][0]["id"] in j.oks)
    result, gets = page["body"]["results"][0], [e for e in j.ops["get"] if e["status"] == 200 and e["id"] in j.program]
    p, ok = j.program[result["id"]], j.oks[result["id"]][0]
    late = next(e for e in gets if e["body"]["state"] == "exited" and j.program[e["id"]]["finished"] and e["sent"] > j.program[e["id"]]["last"] + 6)
    early = next(e for e in gets if e["body"]["state"] == "running" and e["back"] < j.program[e["id"]]["last"])
    again = next(e for e in j.pages if e["reader"] == "again.0" and e["body"]["results"])
    twin = dict(ok, sent=ok["back"] + 1, back=ok["back"] + 2)
    long = next(id for id, q in j.program.items() if id in j.oks and q["last"] > j.oks[id][0]["back"] + 12)
    yield "a key has another ID only after the retention", lambda: j.ops["create"].append(dict(twin, tag="", body=dict(ok["body"], id="other")))
    yield "a key runs once within the retention", lambda: j.programs.update(twin=dict(p, nonce="twin", start=p["start"] + 0.1))
    yield "a refused call made no sandbox", lambda: next(e for e in j.ops["create"] if e["tag"] == result["tag"]).update(status=409)
    yield "a create gets 410 only after the retention", lambda: j.ops["create"].append(dict(twin, tag="", status=410))
    yield "state only moves forward", lambda: j.ops["get"].append(dict(late, sent=late["back"] + 1, body=dict(late["body"], state="running", stale=True)))
    yield "status lags by at most 5 s, or says stale", lambda: late["body"].update(state="running", stale=False)
    yield "what reads as ended is dead", lambda: early["body"].update(state="lost")
    yield "an accepted ID is found", lambda: early.update(status=404)
    yield "no worker exceeds its slots", lambda: j.setup.update(slots=3)
    yield "a silent worker's programs are dead by 10 s", lambda: j.faults.append(dict(op="fault", do="cut", node=j.program[long]["worker"], sent=0, in_force=j.program[long]["start"], undoing=math.inf, back=0))
    yield "KillRun kills what was created before it", lambda: j.ops["kill_run"].append(dict(op="kill_run", status=200, run=j.oks[long][0]["body"]["run"], sent=j.oks[long][0]["back"] + 1, back=j.oks[long][0]["back"] + 2))
    yield "only what a client killed reads killed", lambda: j.ops["kill_run"].clear()
    yield "a result is what its program wrote", lambda: result.update(crc=result["crc"] ^ 1)
    yield "a reader gets each result once", lambda: page["body"]["results"].append(result)
    yield "every accepted ID reaches its feed", lambda: page["body"]["results"].remove(result)
    yield "a cursor never skips", lambda: again["body"]["results"].clear()
    yield "a loss has a cause", lambda: (j.faults.clear(), page["body"]["lost"].append(result["id"]))


def plant(dir, before):
    caught = []
    while True:
        j = Judge(*load(dir))
        if len(caught) == len(all_lies := list(lies(j))):
            print(f"caught {sum(caught)} of {len(caught)} lies")
            return all(caught)
        rule, tell = all_lies[len(caught)]
        tell()
        caught.append(Judge(sum(j.ops.values(), []), j.programs).run().get(rule, 0) > before.get(rule, 0))
        if not caught[-1]:
            print("MISSED:", rule)


dir = Path(sys.argv[1])
judge = Judge(*load(dir))
before = judge.run()
answers = collections.Counter(e["status"] for e in judge.ops["create"])
lost = {id for e in judge.pages if e["reader"].startswith("steady") for id in e["body"]["lost"]}
print(f"{sum('via' in e for op in judge.ops.values() for e in op)} answers, {len(judge.programs)} programs, {len(lost)} lost, {len(judge.faults)} faults; creates {dict(answers)}")
sys.exit(verdict.report() | ("--plant" in sys.argv and not plant(dir, before)))
