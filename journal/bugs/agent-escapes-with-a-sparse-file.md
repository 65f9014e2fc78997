# An agent escaped its verdict with a sparse file

**Found by** a model that tested the clients. Script: `harbor_agent_escapes_with_a_sparse_file`.

**How it showed.** After `truncate -s 100G` among its logs, a wrong solution's trial was not counted.

**Cause.** The zeros filled the trainer's disk or passed the download's limit, and either spoiled the trial.

**Fix.** Downloads write zeros as holes. No sandbox's disk is larger than a trial's limit of 64 GiB, so passing that is the agent's doing. Such a directory is copied without its files of over 100 MiB, with a warning.

**Test.** `test_sparse_files_neither_fill_the_trainers_disk_nor_spoil_it`.

**Cost.** One more command for each directory. Below the limit, holes still cross the network.

**Not chosen.** `tar --sparse`, which BusyBox lacks.

**Not a bug.** `harbor_drops_an_artifacts_links` shows a link with an absolute target missing from a separate verifier's artifacts. Harbor's own `copy_via_tar` drops it, in any environment.
