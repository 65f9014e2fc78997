# verifiers' agents ran in `/`, and its graders looked in `/app`

**Found by** a model that compared the adapters with the frameworks' source. Script: `verifiers_misses_files_in_the_working_directory`.

**How it showed.** With no `workdir`, in an image that names none, a right answer was written to `/` and scored 0.

**Cause.** The Docker runtime of verifiers 0.5.2 takes the task's directory, then the image's, then `/app`, and writes its choice into its config, where separate graders read it. The adapter did neither.

**Fix.** It does both.

**Tests.** `test_a_default_workdir_is_for_an_image_that_names_none`, and `make frameworks` with the real verifiers.

**Cost.** Two more commands at such a start. A converted image does not record whether it named `/` or nothing, so `WORKDIR /` also gives `/app`.
