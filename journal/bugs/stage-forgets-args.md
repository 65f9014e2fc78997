# A stage forgot its parent's ARGs

**Found by** a model that tested builds against BuildKit. Scripts: `stage_forgets_its_parents_args`.

**How it showed.** Every `--build-arg` gave the same image. `TARGETSTAGE` was empty.

**Cause.** A stage's variables began with its parent's `ENV` alone.

**Fix.** They begin with the parent stage's variables.

**Tests.** `TestDockerfiles`, "a stage has its parent's ARGs".

**Cost.** None.
