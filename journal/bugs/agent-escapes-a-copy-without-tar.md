# An agent escaped its verdict through the copy that needs no `tar`

**Found by** a model that tested the clients. Scripts: `harbor_agent_escapes_with_sparse_files`, `harbor_agent_escapes_with_a_fifo`, and after the first fix `harbor_agent_escapes_with_hard_links`.

**How it showed.** Sparse logs filled the trainer's temporary directory, which spoiled the trial. With `tar` removed, a pipe or a link at `/tests/test.sh` failed the upload of the tests.

**Cause.** `tarfile` writes holes as zeros, and only whole pieces of 1 MiB had been kept as holes elsewhere. An upload wrote through whatever was there.

**Fix.** Every download keeps holes of 4 KiB. Files that pass the limit together are left out, but small ones never are. Files with equal bytes are asked whether they are one, and then stay hard links. An upload first removes what `tar` would replace.

**Test.** `test_holes_take_no_room_without_tar_and_crowd_out_no_reward`, `test_hard_links_stay_links_without_tar` and `test_an_upload_without_tar_replaces_what_is_in_its_way`.

**Cost.** One more command for each directory of such an upload. An agent that has also removed `rm` or `bash` can still fail it. [One that writes more than the trainer can hold](agent-fills-the-trainers-disk.md) is still not scored.
