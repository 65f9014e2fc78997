# What an adapter gives a task

**The problem.** Harbor scored an oracle 0, with no error, when the adapter skipped an image's entrypoint, gave 512 MiB to a task that named no limit, or gave no network to one that asked for the internet.

| question | options | chosen |
|---|---|---|
| No `memory_mb` | Refuse the task: most tasks name none. Give a whole worker: one trial would fill it, until memory has a request. Give 2 GiB and watch. | The last. A child that is killed leaves its command's exit code 0, and peak memory counts cached pages, so exits have `memory_kills`. A runtime that sizes its heap by the limit and fails by itself is still scored. |
| The entrypoint | As the sandbox's own command: the model could end its sandbox with `pkill sleep`. As a command in an idle sandbox. | The last. A first command comes 10 ms after a start, far sooner than under Docker, so the adapter waits until the entrypoint runs its argument, or for 5 s. |
| The internet | An error in the constructor: tried, and it ended Harbor's whole job. An error at the start. | The last, which fails one trial. |
| A frozen command | Run it again: it may have changed files. Raise. | Raise, and for Harbor on every later command too, since an agent may catch the error and go on. |
