# Some creates need the store (open)

Promise 9 says that creation keeps working while the store is down. Three kinds of create do not. Until 0.4.0 they were only conditions in limits.md. None loses a result or gives a wrong answer.

| test | what waits | why |
|---|---|---|
| `full_spool_refuses_creates` | Every create, once the spools are full | A disk is finite, so a worker must refuse or drop results. No mend is possible. With the default spool, at the customer's rate, the outage must last over two days. |
| `sdk_old_run_waits_for_store` | Jobs with keys, in a named run that is resumed after its retention | The key of a finished job may have expired, and then only the feed shows that it has run. To go on could run a job twice. A younger run [was mended](reopened-run-needs-store.md). |
| `new_image_waits_for_store` | A create whose image no worker has | A collector [converts an image into the store](../images.md), and workers read it from there. To serve it from the collector's own disk would be a second path, which was not built until [collectors cached layers](../collectors-cache-layers.md). |

**What helps.** Size `--spool-mib` for the longest outage, and `--retention` for the longest run. Use each image once before the run.
