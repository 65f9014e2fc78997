# Warm jobs share a hash seed

**Open.**

**Found by** a model that compared the promises with the documents' limits. `sdk_warm_jobs_share_a_hash_seed` (at 77872e88) is expected to fail.

**Cause.** Every string, dictionary and set of a template holds hashes made with its seed.

**Weighed, and not built.** A new seed means rebuilding each of those, which copies the pages that jobs share and misses tables inside extensions. Running cold unless `PYTHONHASHSEED` is set would turn `preload` off by default.
