# An agent could not write in its working directory

**Found by** a model that tested builds, and by one that tested the clients. Scripts: `harbor_solved_task_scores_zero_in_a_new_workdir`, `sdk_mini_swe_agent_ignores_settings`.

**How it showed.** With `USER 1000`, Harbor's oracle got `Permission denied` and 0. Under mini-swe-agent a new `cwd` failed every command, and `forward_env` did nothing.

**Cause.** The directory was made for root, or not at all. Unknown settings were dropped.

**Fix.** It is made for the image's user, in every adapter. mini-swe-agent's settings are served or refused.

**Tests.** `test_only_a_file_that_is_missing_may_fail_to_come_out` and `test_dockers_settings_are_served_or_refused`.

**Cost.** One more command at the start.
