#!/usr/bin/env python3
"""judge_feeds.py DIR holds the records of feeds.py to the promises. No worker's disk may be destroyed."""

import collections
import json
import sys
from pathlib import Path

from verdict import hold, report

of = collections.defaultdict(list)
for file in Path(sys.argv[1]).glob("*.feeds.jsonl"):
    for entry in map(json.loads, file.open()):
        of[entry["op"]].append(entry)
created = {e["id"]: e["key"] for e in of["create"]}
first, passes = {}, collections.defaultdict(lambda: collections.defaultdict(collections.Counter))

for e in sorted(of["page"], key=lambda e: e["back"]):
    for id, key, digest, intact in e["results"]:
        hold("a result is the program's own, byte for byte", intact and created.get(id) == key, id, key, e["name"])
        hold("every reader gets the same bytes", first.setdefault(id, (digest, e["back"]))[0] == digest, id, e["name"])
        passes[e["name"]]["results"][id] += 1
    for kind in ("lost", "result_lost"):
        passes[e["name"]][kind].update(e[kind])
    if e["way"] == "stream":
        hold("only a stream's first page is empty", not (e["empty"] and e["index"]), e)

for e in of["pass"]:
    got = passes[e["name"]]
    hold("a reader gets to the end", e["done"], e)
    for kind, counts in got.items():
        for id, n in counts.items():
            hold("a result or a loss is in the feed once", n == 1, e["name"], kind, id)
    for id, (_, at) in first.items():
        if at < e["sent"]:
            hold("a pass has every result that anyone had read before it began", id in got["results"], e, id)
    if e["last"]:
        for id in created:
            hold("every accepted ID reaches the feed", id in got["results"] or id in got["lost"], e, id)

for e in of["call"]:
    hold("no page takes 30 s", e["failed"] != "HUNG", e)
    hold("a call that ends well gave a page", e["failed"] or e["pages"], e)
    hold("no error is false", e["failed"].split(" ")[0] in ("", "LEFT", "HUNG", "BROKEN", "UNAVAILABLE"), e)
for e in of["bad"]:
    hold("bad input is refused", e["failed"].split(" ")[0] in ("INVALID_ARGUMENT", "UNAVAILABLE"), e)

sizes = [e["bytes"] for e in of["page"]]
print(f"{len(created)} sandboxes, {len(first)} results, {len(of['pass'])} passes, {len(sizes)} pages of up to {max(sizes) / 1e6:.1f} MB, {sum(sizes) / 1e9:.1f} GB")
ends = collections.Counter((e["way"], e["failed"].split(" ")[0] or "ok", "partway" if e["pages"] and e["failed"] else "") for e in of["call"])
print("calls:", "; ".join(f"{' '.join(end).strip()} {n}" for end, n in sorted(ends.items())))
sys.exit(report() or not first or not any(e["last"] for e in of["pass"]))
