#!/usr/bin/env python3
"""judge.py RECORD holds a record of record.py to the promises, and prints each rule's cases and failures.

It knows nothing of the faults, so it judges answers and not deadlines. No worker's disk may be destroyed.
"""

import base64
import collections
import json
import sys

from verdict import hold, report

entries = [json.loads(line) for line in open(sys.argv[1])]
CODES = {400: "bad_request", 404: "not_found", 409: "conflict", 410: "expired", 429: "refused", 503: "unavailable"}
RANK = {"accepted": 0, "running": 1, "exited": 2, "lost": 2}


def brief(e):
    return f"{e['wall']:.2f}+{e['back'] - e['sent']:.2f} {e['op']} {e.get('id', '')} {e['status']} {str(e.get('body'))[:260]}"


def text(encoded):
    return base64.b64decode(encoded).decode()


def answered(*ops):
    return [e for e in entries if e["op"] in ops and e["status"] == 200 and "body" in e]


def errors():
    for e in entries:
        if e["status"] in (0, 200):
            continue
        body = e.get("body") or {}
        body = body[0] if isinstance(body, list) else body
        shaped = body.get("code") == CODES.get(e["status"], "?") and body.get("message")
        hold("an error has the contract's shape", shaped and body["retryable"] == (e["status"] in (429, 503)), brief(e))
        if e["status"] == 429 and not e.get("streamed"):
            hold("429 has Retry-After", e["retry_after"], brief(e))
        allowed = {"create": [429], "result": [404], "differ": [409], "invalid": [400], "exec": [409], "read": [409], "write": [409]}
        hold("no error is false", e["status"] in [503, *allowed.get(e["op"], [])], brief(e))
    for e in entries:
        hold("no call hangs for 30 s", "TimeoutError" not in e.get("failed", ""), brief(e))
        if e["op"] == "differ":
            hold("another request with a used key fails", e["status"] != 200, brief(e))
        if e["op"] == "invalid":
            hold("a bad request in a stream gets 400", e["status"] == 400, brief(e))
        if e["op"] == "stream":
            once = len(set(e["indexes"])) == len(e["indexes"])
            hold("a stream answers each request once", once and (e["status"] == 0 or len(e["indexes"]) == e["requests"]), e)


def keys():
    """Returns each ID's first successful create."""
    by_key, by_id = {}, {}
    for e in answered("create"):
        first, other = by_key.setdefault(e["spec"]["key"], e), by_id.setdefault(e["body"]["id"], e)
        hold("a key has one ID, and an ID one key", first is other, brief(first), brief(e))
    for e in entries:
        if e["op"] == "create" and (first := by_key.get(e["spec"]["key"])) and first["back"] < e["sent"]:
            hold("a retry is never refused", e["status"] != 429, brief(first), brief(e))
    return by_id


def states():
    """Returns each ID's first read that showed it ended."""
    reads, ended = collections.defaultdict(list), {}
    for e in answered("create", "get", "wait", "kill", "list"):
        for s in e["body"].get("sandboxes", [e["body"]]):
            if s["state"] != "unknown":
                reads[s["id"]].append((e, s))
    for id, seen in reads.items():
        for e, s in seen:
            back = next((a for a, t in seen if a["back"] < e["sent"] and RANK[t["state"]] > RANK[s["state"]]), None)
            hold("state only moves forward", not back, id, back and brief(back), brief(e))
            if RANK[s["state"]] == 2:
                first, t = ended.setdefault(id, (e, s))
                hold("an end never changes", all(s[k] == t[k] for k in ("state", "exit_code", "reason")), brief(first), brief(e))
    for e in answered("wait"):
        hold("Wait is early only for an end", RANK[e["body"]["state"]] == 2 or e["back"] - e["sent"] > e["wait_s"] - 0.1, brief(e))
    return ended


def feed(mode, created, ended):
    results, lost = {}, set()
    for e in answered("feed"):
        if e["mode"] != mode:
            continue
        for r in e["body"]["results"]:
            hold("a result is in the feed once", r["id"] not in results, r["id"], mode)
            results[r["id"]] = dict(r, read=e["back"])
        for kind in ("lost", "result_lost"):
            for id in e["body"][kind]:
                hold("a loss is in the feed once", (kind, id) not in lost, id, mode)
                lost.add((kind, id))
                if id in ended:
                    hold("the feed agrees with the state", (kind == "lost") == (ended[id][1]["state"] == "lost"), kind, brief(ended[id][0]))
    for id, e in created.items():
        hold("every accepted ID reaches the feed", id in results or ("lost", id) in lost, mode, brief(e))
        if id in ended and ended[id][1]["state"] == "exited":
            hold("what read exited has a result", id in results, mode, brief(ended[id][0]))
    for key, n in collections.Counter(r["key"] for r in results.values()).items():
        hold("a key has one result", n == 1, key)
    return results, lost


def contents(results, created, ended):
    killed = {e["id"] for e in entries if e["op"] == "kill"}
    for id, r in results.items():
        hold("a result's ID was given to the client", id in created, r)
        if id not in created:
            continue
        spec, out = created[id]["spec"], text(r["stdout"]).split()
        whole = r["reason"] == "completed" and len(out) == 2 and out[0] == spec["key"] and r["exit_code"] == int(spec["command"][2][-1])
        hold("a result is the program's own, or a kill that was asked for", whole or r["reason"] == "killed" and id in killed, r)
        if id in ended and ended[id][1]["state"] == "exited":
            hold("the state's exit is the result's", ended[id][1]["exit_code"] == r["exit_code"], r)
        for f in r["files"]:
            tokens = text(f["content"]).split()
            hold("an exec runs at most once", len(tokens) == len(set(tokens)), r)
    for e in entries:
        if e["op"] == "result" and (r := results.get(e["id"])):
            if e["status"] == 200 and "body" in e:
                hold("a result by ID is the feed's", dict(e["body"], read=r["read"]) == r, brief(e))
            elif e["sent"] > r["read"]:
                hold("a stored result stays", e["status"] != 404, brief(e))


def calls(results, ended):
    for e in answered("exec"):
        events = [x.get("result", x) for x in e["body"]]
        end, out = events[-1].get("exit") if events else None, "".join(text(x.get("stdout", "")) for x in events).split()
        hold("an exec ends with an exit or an error", end or events and ("error" in events[-1] or "code" in events[-1]), brief(e))
        if not end:
            continue
        r = results.get(e["id"])
        hold("an exec's exit is its own, or its sandbox exited", end["exit_code"] == 7 or r and end["reason"] != "completed", brief(e))
        if r and out and len(own := text(r["stdout"]).split()) == 2:
            hold("an exec ran in the one sandbox", out == own[1:], brief(e), own)
    for e in answered("exec", "write", "read"):
        if e["id"] in ended:
            hold("nothing works in a sandbox that has read ended", e["sent"] < ended[e["id"]][0]["back"], brief(ended[e["id"]][0]), brief(e))
    for e in answered("read"):
        hold("a file reads as written", e["body"]["content"] == e["want"], brief(e))
    for e in answered("kill"):
        if r := results.get(e["id"]):
            tries = [c for c in entries if c["op"] == "create" and c["spec"]["key"] == r["key"]]
            life_s = float(tries[0]["spec"]["command"][2].split("sleep ")[1].split(";")[0])
            began = min(c["sent"] for c in tries)
            hold("a kill kills", r["reason"] == "killed" or e["back"] + 1 > began + life_s, brief(e), r)


def readback(results, lost, created, ended):
    again, lost_again = feed("readback", created, ended)
    for id, r in results.items():
        hold("a result survives a restart", dict(again.get(id, {}), read=r["read"]) == r, r)
    listed = collections.Counter(s["id"] for e in answered("list") if e["mode"] == "readback" for s in e["body"]["sandboxes"])
    for id in again:
        hold("List has each sandbox once", listed[id] == 1, id, listed[id])
    for e in answered("runs"):
        counts, stored = e["body"]["runs"][0]["counts"], sum(r["run"] == e["run"] for r in again.values())
        hold("a run's counts are its feed's", (int(counts["running"]), int(counts["stored"])) == (0, stored), brief(e), stored)
    for e in answered("get"):
        if e["mode"] == "readback":
            hold("everything has ended", RANK[e["body"]["state"]] == 2, brief(e))


errors()
created, ended = keys(), states()
results, lost = feed("load", created, ended)
contents(results, created, ended)
calls(results, ended)
if any(e["mode"] == "readback" for e in entries):
    readback(results, lost, created, ended)
for e in answered("refilled"):
    hold("every slot can be filled, and no more", e["slots"] == e["held"], e["slots"], e["held"])

print(len(entries), "calls,", len(created), "sandboxes,", len(results), "results,", len(lost), "losses;", dict(collections.Counter(e["status"] for e in entries)))
sys.exit(report() or not results)
