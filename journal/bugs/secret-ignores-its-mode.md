# A secret's mount ignored `mode`, `uid` and `gid`

**Found by** a model that compared builds with BuildKit's source.

**How it showed.** Every secret was root's, with the mode 0644. `ssh -i` refuses such a key, and any user of the step could read it.

**Cause.** A secret is written with `WriteFile`, which had no way to set a mode or an owner.

**Fix.** `WriteFile` takes `permissions`, and a step's key has them. The default is BuildKit's 0400, unless the step is not root's and names no mode or owner. Docker would refuse that read, and the manual had promised it.

**What failed.** At first the permissions were set after the write, so a call that was refused them had already replaced the file. A model that tested the fix found that (`refused_write_replaces_the_file`). They now come before the content.

**Tests.** `TestDockerfiles`, in the case "a secret has its mode and owner", and `TestWritesInAnImage`.

**Cost.** One field in the API, which an older worker ignores. Cached steps with secrets run once more. A root step that becomes another user needs `uid` or `mode`, as in Docker.

**Not chosen.** Running `chmod` and `chown` in the sandbox, since an image need not have them.
