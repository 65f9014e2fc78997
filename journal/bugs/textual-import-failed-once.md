# The Python tests once could not import `textual.events` (not reproduced)

**How it showed.** One of pytest's workers failed to import that module, which Inspect needs. It was the first run in a new virtual environment, on a very busy machine. No traceback was kept.

**What was ruled out.** The import is not lazy, and 90 collections with different hash seeds passed. So did first runs in new environments, under load.

**The likeliest cause.** Two `make` commands in one checkout can both find the environment missing, and each begins by emptying it. When we started a second during the first's installation,
`textual` vanished from under the first, which failed. With another timing, both succeeded. We did not get the very same error.

**Mend.** None. `make test` installs once, before any test, so it cannot meet that cause. Do not run two `make` commands at once in a new checkout.
