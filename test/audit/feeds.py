#!/usr/bin/env python3
"""feeds.py URLS DIR SECONDS SEED MB_PER_S fills a feed with large results, and reads it again and again while you inject faults.

Every pass begins at the start of the feed, so its reader is far behind. Each reader has its own way of
reading, at up to MB_PER_S, and records each call and page in DIR for judge_feeds.py. This needs the Python SDK installed.
"""

import base64
import contextlib
import hashlib
import json
import multiprocessing
import os
import random
import subprocess
import sys
import threading
import time
import urllib.parse
from pathlib import Path

import grpc
from probes import CHANNEL_OPTIONS, ProbedConnection
from swarmbox._proto import api_pb2 as pb

SWARMBOX = os.environ.get("SWARMBOX", str(Path(__file__).resolve().parent / "../../bin/swarmbox"))
urls, dir, seconds, seed = sys.argv[1].split(","), Path(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4])
RUN, FEED_BYTES, READ_BYTES_PER_S, HANG_S, STALL_S, SETTLE_S = f"feeds-{seed}", 500e6, 1e6 * int(sys.argv[5]), 30, 35, 20
# Without the probe of bandwidth the window stays small, so a reader that stops holds its scheduler back.
OPTIONS = CHANNEL_OPTIONS + [("grpc.max_receive_message_length", -1), ("grpc.http2.bdp_probe", 0), ("grpc.http2.lookahead_bytes", 1 << 20)]
SERVICE = "/swarmbox.v1.Swarmbox/"


class Refused(Exception):
    """An HTTP error."""


def write(**entry):
    with open(dir / f"{os.getpid()}.feeds.jsonl", "a") as record:
        record.write(json.dumps(dict(entry, back=time.time())) + "\n")


def rpc(method, request, answer, rng):
    """Yields the answers of one call through any scheduler. Waiting HANG_S for one raises TimeoutError."""
    with grpc.insecure_channel(rng.choice(urls), OPTIONS) as channel:
        call = channel.unary_stream(SERVICE + method, type(request).SerializeToString, answer.FromString)(request)
        while True:
            (watch := threading.Timer(HANG_S, call.cancel)).start()
            try:
                message = next(call, None)
            except grpc.RpcError:
                if watch.finished.is_set() or call.cancelled():
                    raise TimeoutError from None
                raise
            finally:
                watch.cancel()
            if message is None:
                return
            yield message


def stream(rng, **request):
    return rpc("ReadFeedStream", pb.ReadFeedRequest(**request), pb.ReadFeedResponse, rng)


def plain(rng, **request):
    return rpc("ReadFeed", pb.ReadFeedRequest(**request), pb.ReadFeedResponse, rng)


def from_json(text):
    page = json.loads(text)
    results = [pb.Result(**{k: r[k] for k in ("id", "key", "exit_code", "reason")}, **{k: base64.b64decode(r[k]) for k in ("stdout", "stderr")}) for r in page["results"]]
    return pb.ReadFeedResponse(**page | {"results": results})


def http(rng, run, **query):
    with contextlib.closing(ProbedConnection(rng.choice(urls), timeout=HANG_S)) as conn:
        conn.request("GET", f"/v1/runs/{run}/results?{urllib.parse.urlencode(query)}")
        if (reply := conn.getresponse()).status != 200:
            raise Refused(f"{'UNAVAILABLE' if reply.status == 503 else reply.status} {reply.read()[:200]}")
        yield from_json(reply.read())


def cli(rng, run, cursor, **_):
    """The Go client. Its ending well counts as an empty page, which is to say that there was nothing more."""
    through = ",".join("http://" + url for url in rng.sample(urls, len(urls)))
    argv = [SWARMBOX, "results", "--json", "--url", through, "--run", run, "--cursor=" + cursor]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        try:
            for line in process.stdout:
                cursor = (page := from_json(line)).cursor
                yield page
            if process.wait():
                raise ConnectionError(process.stderr.read().decode()[:200])
        finally:
            process.kill()
    yield pb.ReadFeedResponse(cursor=cursor)


def failure(err):
    if isinstance(err, grpc.RpcError):
        return f"{err.code().name} {err.details()[:200]}"
    if isinstance(err, Refused):
        return str(err)
    return "HUNG" if isinstance(err, TimeoutError) and not err.errno else f"BROKEN {err!r}"


def summary(result):
    """A program writes its key and its output's hash to stderr, so each result can be checked alone."""
    digest = hashlib.sha256(result.stdout).hexdigest()
    intact = result.stderr.decode().split() == [result.key, digest, "-"] and len(result.stdout) == int(result.key.split("-")[1])
    return [result.id, result.key, digest[:16], intact and result.reason == pb.completed and result.exit_code == 5]


def read_part(rng, ways, habit, name, **part):
    """Reads one partition until a page is empty. A reader may hang up, drop a page unread, or stop for a while."""
    cursor = ""
    while time.time() < give_up:
        way, sent, pages, failed = rng.choice(ways), time.time(), 0, ""
        try:
            for page in way(rng, run=RUN, cursor=cursor, wait_s=rng.choice([0, 0.2]), **part):
                if habit == "hangs up" and rng.random() < 0.3:
                    failed = "LEFT"
                    break
                results, cursor = [summary(r) for r in page.results], page.cursor
                empty = not (results or page.lost or page.result_lost)
                write(op="page", name=name, way=way.__name__, sent=sent, index=pages, bytes=page.ByteSize(), empty=empty, results=results, lost=[*page.lost], result_lost=[*page.result_lost])
                if empty:
                    return True
                pages += 1
                quiet.wait(STALL_S if habit == "stops" and rng.random() < 0.05 else page.ByteSize() / READ_BYTES_PER_S)
        except Exception as err:
            failed = failure(err)
            time.sleep(0.2)
        write(op="call", name=name, way=way.__name__, sent=sent, pages=pages, failed=failed)


def reader(n, ways, habit):
    """Its last pass begins when all is quiet."""
    rng = random.Random(f"{seed}.{n}")
    for attempt in range(10**6):
        name, sent, last = f"{n}.{attempt}", time.time(), quiet.is_set()
        partitions = 1 if cli in ways else rng.choice([1, 1, 3])
        done = all(read_part(rng, ways, habit, name, partition=p, partitions=partitions) for p in range(partitions))
        write(op="pass", name=name, sent=sent, last=last, done=done)
        if last or not done:
            return
        time.sleep(0.2)


def bad_input():
    """Both calls must refuse each of these."""
    rng = random.Random(seed)
    bad = [{"cursor": "!"}, {"cursor": "_" * 99}, {"cursor": "A" * 10**6}, {"partition": 3, "partitions": 3}, {"partition": 1}, {"run": "a/\0"}, {"run": "r" * 9999}, {"wait_s": -1}, {"wait_s": float("nan")}]
    while not quiet.wait(0.3):
        request, way = {"run": RUN} | rng.choice(bad), rng.choice([stream, plain])
        try:
            failed = next(way(rng, **request)) and ""
        except (grpc.RpcError, TimeoutError) as err:
            failed = failure(err)
        write(op="bad", way=way.__name__, request=str(request)[:80], failed=failed)


def create(rng, key, size):
    script = f"head -c {size} /dev/urandom > out; echo {key} >&2; sha256sum < out >&2; cat out; sleep {rng.choice([0, 0, 0, 5])}; exit 5"
    request = pb.CreateRequest(run=RUN, key=key, command=["sh", "-c", script], max_result_bytes=size + 200)
    while time.time() < give_up:
        try:
            return write(op="create", key=key, id=next(rpc("Create", request, pb.Sandbox, rng)).id)
        except (grpc.RpcError, TimeoutError):
            time.sleep(0.3)


def fill():
    """Half of the bytes come in the first tenth of the time. Sizes run from nothing to the limit of 16 MiB."""
    rng, threads, total, began = random.Random(seed), [], 0, time.time()
    while total < FEED_BYTES:
        size = rng.choices([0, int(rng.lognormvariate(10, 1.5)) % 10**6, rng.randrange(4 << 20), (16 << 20) - 200], [50, 900, 20, 2])[0]
        total += size
        share = min(1, total / FEED_BYTES)
        time.sleep(max(0, began + seconds * max(share * 0.2, share * 1.8 - 0.8) - time.time()))
        threads.append(threading.Thread(target=create, args=(random.Random(total), f"{len(threads)}-{size}", size)))
        threads[-1].start()
    [t.join() for t in threads]


quiet, give_up = multiprocessing.Event(), time.time() + seconds + 240
READERS = [([stream], ""), ([stream], ""), ([stream], "hangs up"), ([stream], "stops"), ([plain], ""), ([stream, plain, http], "hangs up"), ([cli], ""), ([cli], "stops"), ([cli, stream, plain], "hangs up")]
dir.mkdir(parents=True, exist_ok=True)
processes = [multiprocessing.Process(target=reader, args=(n, *r)) for n, r in enumerate(READERS)] + [multiprocessing.Process(target=bad_input)]
[p.start() for p in processes]
fill()
time.sleep(SETTLE_S)
quiet.set()
[p.join() for p in processes]
sys.exit(any(p.exitcode for p in processes))
