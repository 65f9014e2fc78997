# Builds

**The problem.** 83 of Harbor's 88 benchmark adapters have only a Dockerfile. A lab had to run Docker and a registry beside the cluster. The builder had to be written once, and serve a user who has only the Python SDK.

## Where the builder runs

| option | |
|---|---|
| In the Go client, with the SDK starting `swarmbox` | The wheel is pure Python, and many trainers have no such program. |
| In a sandbox of its own | It would need a token and a way to the schedulers, which no sandbox has. |
| In a scheduler, which asks for files over a two-way stream | Designed first. But the gateway bounds its memory by allowing one request in a call. |
| **In a scheduler, which ends its call with what it needs** | The client adds that and calls again. So the first call, the next and a retry through another scheduler are all the same code. Each client is about 150 lines, and knows no Dockerfile. |

The price is that each call plans again. With one level of directories in each call, a context of 12,800 files took about 12 calls, and 1.0 s of schedulers' CPU for a cached build.
Clients now list ahead, but for names that `.dockerignore` mentions. They still hash only what they are asked to.

## Who copies

| option | |
|---|---|
| `tar` in a sandbox | `scratch` and distroless images have none, and its rules for links and owners are not Docker's. |
| A static program of ours, put in the sandbox | One more program to ship, and a start and a snapshot for each `WORKDIR`. |
| **A collector writes the layer** | It already composes an image's tree to check it. `COPY --from` reads only the chunks that it copies, and no byte passes through the client. |

## Sharing a RUN

A sandbox with a command and `snapshot_at_exit` was the plan. It shows no output until it ends, and stores the files of failed steps.
So a step is an idle sandbox, a keyed command, and a keyed snapshot that is asked for only after an exit of 0. A build that comes late needs no result: the snapshot is the proof.
Nobody owns the sandbox. Each build that follows it moves its timeout on, so the last one's leaving ends it within a minute.

A build once reported the failure of the build before it, which had had a wrong secret. A worker still answers for the commands of a sandbox that has just been killed, and the status was behind.
So a build now moves the timeout before it follows a command, which an ended sandbox refuses. And it takes no failure for its own if the command was begun with other secrets.

Keys last for 15 minutes, so the cache is in the store. A step's key has its parent's *files*, and not its parent's key. So a step that has run twice can never be mixed with what was built on its other run.

## Against buildah

`scripts/compare-builds` compares every file's type, mode, owner and content, and the environment, with buildah 1.28.2's. No hosted registry or package mirror was used:
each `FROM` was replaced by busybox or Debian, and in Debian `apt-get`, `pip`, `git` and the like only logged their arguments. So no real installation has been compared.

It found three bugs of ours. A link in an `ADD` archive could lead out of the destination. An archive could not replace a directory with a file, or the reverse. `VOLUME` made no directory.
A `RUN` heredoc that was saved with CRLF also wrote to files whose names ended in a carriage return.

| after those mends | same | neither builds on the stand-in base | differ |
|---|---|---|---|
| 227 tasks of Terminal-Bench | 143 | 62 | 22: in 20, buildah makes no directory for a last `WORKDIR`; one makes a random key; one has a heredoc, which that buildah cannot read |
| 90 of buildah's own conformance cases | 59 | 19 | 12: four copy a directory onto a link or the reverse, which BuildKit refuses; three have a wildcard in an exception of `.dockerignore`; two write to a `VOLUME`; that buildah fails three |

Docker itself was not run. Its behaviour was taken from BuildKit's source.

All times are from a machine that others were using, with a load from 25 to 350. **They need repeating on a quiet one.** The two builders ran in turn.

| | here | buildah |
|---|---|---|
| those 143 tasks, cold (median, worst) | 0.28 s, 8.7 s | 1.22 s, 41.7 s |
| the same, cached | 0.02 s, 0.14 s | 0.48 s, 10.9 s |
| two stages, a virtual environment and 200 modules, cold | 6.0, 4.9, 6.3 s | 8.5, 7.4, 8.7 s |
| the same, cached | 0.16, 0.05, 0.06 s | 8.9, 8.7, 9.2 s, so its cache did not help |

138 of the 143 were at least twice as fast, but their installers did nothing. The last Dockerfile is only 1.4 to 1.5 times as fast, and its commands alone use 3.5 to 4.5 s of CPU, which is about half of buildah's time.
The other 2 s are over eight steps, and were not profiled.

A cached build of 12,800 files and 157 MB takes 0.6 s, and 0.25 s of schedulers' CPU. The client hashes every file each time, since it keeps nothing either.
1,000 builds at once, from one Python process, of a Dockerfile with two `RUN`s, made two sandboxes and one image in 4.7 s. Cached, they took 3.0 s.

## Left out

- A cache mount that lasts. It needs a disk that outlives sandboxes, and builds that keep to its worker.
- Cells with separate stores. A collector would have to fetch the layers of a step that ran in another cell.
- A `RUN` waits for the snapshot before it to be stored. It could start in the pending one, but then builds that find that step in the cache would send another create under the same key.
