# Removing a tag also forgets the digest that was pulled by itself and through another tag, so that stops running when the registry is down

**Open.** No fix has landed.

**Found by** a model that tested snapshots.

**How it shows.** Removing a tag also forgets the digest that was pulled by itself and through another tag, so that stops running when the registry is down.

task:v1 and task:latest are one image. Both are pulled, and so is task@DIGEST. task:latest is
removed. Then the registry goes down, and the scheduler restarts.

I3: "A pulled image runs with its registry down, even after all nodes restart." With --control
nothing is removed.

**Test.** [`removing_one_tag_forgets_a_pulled_digest`](../../test/known/snapshots/removing_one_tag_forgets_a_pulled_digest.py), which is expected to fail.
