# `upload` replaced a link to a directory

**Found by** a model that tested the clients. Scripts: `sdk_upload_replaces_a_link_to_a_directory`.

**How it showed.** Uploading `bin/` and `lib/` to Debian's root left no shell. A hard link to a symbolic link also failed a `download`.

**Cause.** GNU tar does that by default.

**Fix.** `TAR_OPTIONS=--keep-directory-symlink`, which only GNU tar reads. Such a hard link is left out of a download, and named.

**Tests.** `test_links_survive_an_upload_and_fail_no_download`.

**Cost.** GNU tar must be 1.27 or later.

**The same mistake** was in the adapters' `upload_file`, whose rename replaced a link to a file. The model that wrote it saw that on reading it again. It now resolves the link first, as `docker cp` does. Test: `test_an_uploaded_file_goes_through_a_link`.
