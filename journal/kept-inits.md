# An init that stays

A start forked an init, copied its mounts and made five more, under the mount lock of the whole host. An init now stays for the next sandbox of its run.
[security.md](../docs/security.md#an-init-that-stays) says when.
