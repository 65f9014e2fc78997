# Every command of NeMo Gym's SWE agent gave 127

**Found by** a model that tested the clients. Script: `nemo_gym_agent_fails_every_command`.

**How it showed.** In Debian, every command and every test failed with "source: not found".

**Cause.** The adapter used `sh`, and that agent begins each command with `source`.

**Fix.** It uses bash if the sandbox has that.

**Tests.** `test_nemo_gym`, and `test_sparse_files_neither_fill_the_trainers_disk_nor_spoil_it`, whose commands go the same way.

**Cost.** One more `exec` for each command.

**A wrong guess.** Reading NeMo Gym's Apptainer provider, which also uses `sh`, had suggested that there was nothing to mend.
