"""The SDK's gRPC batches, against HTTP with JSON and against a call for each sandbox."""

import asyncio
import base64
import http.client
import json
import os
from typing import Any

import swarmbox
from tests.cluster import up

from .throughput import RESULT_BYTES, timed

CREATES, RESULTS = 50_000, 20_000
SLEEP = swarmbox.Job(["sleep", "600"], max_result_bytes=1024)


def call(connection: http.client.HTTPConnection, path: str, body: object = None) -> Any:
    connection.request("POST" if body else "GET", path, json.dumps(body) if body else None)
    return json.load(connection.getresponse())


def creates_over_http(connection: http.client.HTTPConnection) -> None:
    for first in range(0, CREATES, 1000):
        job = {"run": "http", "command": SLEEP.command, "max_result_bytes": 1024}
        batch = [{**job, "key": str(n)} for n in range(first, first + 1000)]
        while batch:
            answers = call(connection, "/v1/sandboxes:batchCreate", {"requests": batch})["answers"]
            batch = [r for r, a in zip(batch, answers, strict=True) if not a.get("sandbox")]


async def creates_singly(urls: list[str], count: int) -> None:
    async def some() -> None:
        for _ in range(count // 200):
            await client.start(SLEEP)

    async with swarmbox.AsyncClient(urls) as client:
        await asyncio.gather(*(some() for _ in range(200)))


def main() -> None:
    flags = "--runtime=simulated", "--workers=40", "--slots=10000"
    with up(*flags) as cluster, swarmbox.Client(cluster.urls) as client, client.run() as run:
        connection = http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"))
        run.submit(
            swarmbox.Job(["cat"], stdin=os.urandom(RESULT_BYTES), max_result_bytes=32_000)
            for _ in range(RESULTS)
        )
        assert sum(1 for _ in run.results()) == RESULTS

        with timed(RESULTS, "results by gRPC"):
            cursor, count = "", 0
            while count < RESULTS:
                page = client.read_feed(run.name, cursor)
                cursor, count = page.cursor, count + len(page.results)
        with timed(RESULTS, "results by HTTP"):
            cursor, count = "", 0
            while count < RESULTS:
                body = call(connection, f"/v1/runs/{run.name}/results?cursor={cursor}")
                cursor = body["cursor"]
                count += len([base64.b64decode(result["stdout"]) for result in body["results"]])

        with timed(CREATES, "creates by gRPC batches"):
            run.submit([SLEEP] * CREATES)
            run.flush()
        with timed(CREATES, "creates by HTTP batches"):
            creates_over_http(connection)
        with timed(CREATES // 5, "creates by single gRPC calls"):
            asyncio.run(creates_singly(cluster.urls, CREATES // 5))


if __name__ == "__main__":
    main()
