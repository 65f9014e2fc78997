# One bad download failed every later build

**Found by** a model that tested builds against BuildKit. Scripts: `one_bad_download_fails_every_later_build`.

**How it showed.** After one wrong answer from a server, `ADD --checksum` failed for good, with no new fetch.

**Cause.** The download was cached before its sum was checked.

**Fix.** The sum is in the download's key, and is checked before the step is recorded. A try whose file fails it is spent.

**Tests.** `TestDockerfiles`, "a download that lacks its checksum is not cached".

**Cost.** The check is an edit, so the store holds one more copy of the file for as long as the cache does.

**Not chosen.** Dropping the step's root after a failure: the keyed sandbox's snapshot would give the same file again.
