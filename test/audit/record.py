#!/usr/bin/env python3
"""Records every call and answer of a trainer that uses the whole HTTP API, and CreateStream.

judge.py reads the record. This needs the Python SDK installed, for its gRPC messages.

record.py load     URLS RECORD SECONDS THREADS SEED   sandboxes' whole lives, while you inject faults
record.py readback URLS RECORD                        asks for everything in RECORD again
record.py refill   URLS RECORD                        fills every declared slot, then frees them
"""

import base64
import errno
import http.client
import json
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
from google.protobuf.json_format import MessageToDict
from probes import ProbedConnection
from swarmbox._proto import api_pb2 as pb

mode, urls, path = sys.argv[1], sys.argv[2].split(","), sys.argv[3]
record, lock = open(path, "a", buffering=1), threading.Lock()
FEED_DRY_S = 20
STATUS = {"bad_request": 400, "conflict": 409, "expired": 410, "refused": 429, "unavailable": 503}


def write(entry):
    with lock:
        record.write(json.dumps(dict(entry, back=time.monotonic())) + "\n")


def call(op, method, url, body=None, timeout_s=30, **about):
    """Makes one call through any scheduler, and records it. Status 0 means no answer."""
    host = random.choice(urls)
    entry = dict(about, mode=mode, op=op, via=host, sent=time.monotonic(), wall=time.time(), status=0)
    conn = ProbedConnection(host, timeout=timeout_s)
    try:
        conn.request(method, url, body and json.dumps(body))
        resp = conn.getresponse()
        text = resp.read().decode()
        entry.update(status=resp.status, retry_after=resp.getheader("Retry-After"), text=text[:300])
        entry["body"] = [json.loads(x) for x in text.splitlines() if x] if op == "exec" else json.loads(text)
        del entry["text"]
    except (OSError, http.client.HTTPException, ValueError) as err:
        entry["failed"] = "its machine is silent" if getattr(err, "errno", None) == errno.ETIMEDOUT else repr(err)
    conn.close()
    write(entry)
    return entry


def stream(specs, timeout_s):
    """Makes one CreateStream, and records each answer as a call of its own. Returns the specs still in doubt."""
    host, indexes, known = random.choice(urls), [], set()
    entry = dict(mode=mode, via=host, sent=time.monotonic(), wall=time.time(), streamed=True)
    request, end = pb.CreateBatchRequest(requests=[pb.CreateRequest(**spec) for spec in specs]), dict(status=200)
    # No pings: a frozen scheduler would miss them too, and so pass for a machine with no power.
    with grpc.insecure_channel(host, [("grpc.use_local_subchannel_pool", 1)]) as channel:
        method = channel.unary_stream("/swarmbox.v1.Swarmbox/CreateStream", pb.CreateBatchRequest.SerializeToString, pb.SomeAnswers.FromString)
        try:
            for some in method(request, timeout=timeout_s):
                for i, answer in zip(some.indexes, some.answers, strict=True):
                    part = answer.error if answer.HasField("error") else answer.sandbox
                    body = MessageToDict(part, always_print_fields_with_no_presence=True, preserving_proto_field_name=True)
                    status = STATUS.get(body["code"], 500) if "code" in body else 200
                    write(dict(entry, op="create" if specs[i]["command"] else "invalid", spec=specs[i], status=status, body=body))
                    indexes.append(i)
                    known |= {i} if status != 503 else set()
        except grpc.RpcError as err:
            hung = err.code() == grpc.StatusCode.DEADLINE_EXCEEDED and timeout_s >= 30
            end = dict(status=0, failed="TimeoutError" if hung else str(err.code()))
    write(dict(entry, op="stream", requests=len(specs), indexes=indexes, **end))
    for i, spec in enumerate(specs):
        if i not in indexes and spec["command"]:
            write(dict(entry, op="create", spec=spec, status=0))
    return [spec for i, spec in enumerate(specs) if i not in known and spec["command"]]


def settle(*args, **about):
    """Repeats a call, for up to two minutes, until its outcome is known."""
    give_up = time.monotonic() + 120
    while (e := call(*args, **about))["status"] in (0, 503) and time.monotonic() < give_up:
        time.sleep(0.3)
    return e


def create(spec, op="create"):
    return settle(op, "POST", "/v1/sandboxes", spec, spec=spec)


def poke(rng, spec, id):
    """Does one thing to a sandbox, and returns the state if the answer has one."""
    url, token = f"/v1/sandboxes/{id}", "%x" % rng.getrandbits(48)
    op = rng.choices("get wait exec slow file kill retry differ result list".split(), [5, 4, 3, 2, 2, 0.3, 2, 1, 2, 0.1])[0]
    if op == "get":
        return call(op, "GET", url, id=id).get("body", {}).get("state")
    if op == "wait":
        return call(op, "GET", url + "/wait?wait_s=2", id=id, wait_s=2).get("body", {}).get("state")
    if op in ("exec", "slow"):
        script = f"echo {token} >> execs; sleep {2 * (op == 'slow')}; cat nonce; exit 7"
        call("exec", "POST", url + "/exec", {"command": ["sh", "-c", script]}, id=id, token=token)
    elif op == "file":
        file = {"path": token, "content": base64.b64encode(token.encode()).decode()}
        if call("write", "PUT", url + "/file", file, id=id)["status"] == 200:
            call("read", "GET", f"{url}/file?path={token}", id=id, want=file["content"])
    elif op == "kill":
        call(op, "DELETE", url, id=id)
    elif op == "retry":
        call("create", "POST", "/v1/sandboxes", spec, spec=spec)
    elif op == "differ":
        call(op, "POST", "/v1/sandboxes", dict(spec, command=["true"]), id=id)
    elif op == "result":
        call(op, "GET", url + "/result", id=id)
    elif op == "list":
        call(op, "GET", f"/v1/runs/{spec['run']}/sandboxes?state=running&limit=200")


def new_spec(rng, runs, key, life_s):
    script = f"od -An -N8 -tx8 /dev/urandom > nonce; echo {key}; cat nonce; sleep {life_s}; exit {rng.choice([0, 0, 3])}"
    return {"run": rng.choice(runs), "key": key, "command": ["sh", "-c", script], "output_files": ["execs"]}


def burst(rng, runs, name):
    """Streams a batch with repeated keys and a bad request, twice at once. One of the two often hangs up early."""
    specs = [new_spec(rng, runs, f"{name}-{i}", rng.choice([0, 0.3])) for i in range(rng.choice([1, 4, 20]))]
    specs += [*rng.choices(specs, k=2), {"run": runs[0], "key": name, "command": []}]
    calls = [(rng.sample(specs, len(specs)), timeout_s) for timeout_s in (30, rng.choice([30, rng.uniform(0.002, 0.02)]))]
    with ThreadPoolExecutor(8) as pool:
        in_doubt = sum(pool.map(lambda c: stream(*c), calls), [])
        list(pool.map(create, in_doubt))


def live(seed, runs, until):
    rng, n = random.Random(seed), 0
    while time.monotonic() < until:
        n += 1
        if rng.random() < 0.3:
            burst(rng, runs, f"{seed}-{n}")
        spec = new_spec(rng, runs, f"{seed}-{n}", rng.choice([0, 0.3, 1, 3, 8, 20]))
        if rng.random() < 0.3:
            threading.Thread(target=create, args=(spec,)).start()
        if (e := create(spec))["status"] != 200:
            time.sleep(0.5)
            continue
        ended, give_up = 0, time.monotonic() + 90
        while ended < 2 and time.monotonic() < give_up:
            ended += poke(rng, spec, e["body"]["id"]) in ("exited", "lost")
            time.sleep(rng.expovariate(4))


def follow(run, done, dry_s, cursor="", op="feed"):
    last = time.monotonic()
    while True:
        e = call(op, "GET", f"/v1/runs/{run}/results?wait_s=1&cursor={cursor}", run=run)
        if e["status"] != 200 or "body" not in e:
            time.sleep(0.3)
            if done.is_set() and time.monotonic() - last > 90:
                return
            continue
        cursor = e["body"]["cursor"]
        if not done.is_set() or any(e["body"][k] for k in ("results", "lost", "result_lost")):
            last = time.monotonic()
        elif time.monotonic() - last >= dry_s:
            return


def load(seconds, threads, seed):
    runs, done = [f"audit-{seed}-{i}" for i in range(2)], threading.Event()
    with ThreadPoolExecutor(threads + len(runs)) as pool:
        readers = [pool.submit(follow, run, done, FEED_DRY_S) for run in runs]
        until = time.monotonic() + seconds
        try:
            list(pool.map(lambda i: live(f"{seed}.{i}", runs, until), range(threads)))
        finally:
            done.set()
        [r.result() for r in readers]


def readback():
    entries = [json.loads(line) for line in open(path)]
    specs = {e["body"]["id"]: e["spec"] for e in entries if e["op"] == "create" and e["status"] == 200}
    done = threading.Event()
    done.set()
    for run in {spec["run"] for spec in specs.values()}:
        follow(run, done, 1)
        settle("runs", "GET", f"/v1/runs?run={run}", run=run)
        cursor = None
        while cursor != "":
            page = settle("list", "GET", f"/v1/runs/{run}/sandboxes?limit=97&cursor={cursor or ''}")
            cursor = page["body"]["cursor"]

    def again(id):
        settle("get", "GET", f"/v1/sandboxes/{id}", id=id)
        settle("result", "GET", f"/v1/sandboxes/{id}/result", id=id)
        create(specs[id])

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(again, specs))


def refill():
    slots = sum(int(c["capacity"]["slots"]) for c in settle("fleet", "GET", "/v1/fleet")["body"]["cells"])
    run, held, progress = f"refill-{time.time_ns()}", 0, time.monotonic()
    spec = {"run": run, "command": ["sleep", "600"]}
    while time.monotonic() - progress < 5:
        batch = [dict(spec, key=str(random.random())) for _ in range(100)]
        answers = settle("batch", "POST", "/v1/sandboxes:batchCreate", {"requests": batch})["body"]["answers"]
        if accepted := sum(bool(a.get("sandbox")) for a in answers):
            held, progress = held + accepted, time.monotonic()
        time.sleep(0.03)
    settle("refilled", "DELETE", f"/v1/runs/{run}", slots=slots, held=held)


{"load": load, "readback": readback, "refill": refill}[mode](*map(int, sys.argv[4:]))
