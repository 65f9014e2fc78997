# Owners above 65,535, Docker's tree, and a build's mounts

Public reports gave three kinds of image that work under Docker and did not here. Docker was not run: what it does is from the source of moby and runc.

## An owner above 65,535

One such file refused its whole image, and SWE-bench's matplotlib images have some. Inside a sandbox, `chown` gave `EINVAL`, so root's `tar` failed on any archive from Windows.

| option | why not, or what it gave |
|---|---|
| A wider range for each sandbox | The host has 2^31 IDs for them. OpenShift's users alone need 2^30 each. |
| Map each image's own high IDs, in up to 340 extents | Exact for IDs known at the start. But a kept init has its user namespace before it has an image, and an archive brings IDs that nobody knew. `RUN useradd -m -u 100000` would give the home to a stand-in, and the next step's user would not own it. Not built. |
| The filter answers 0, and changes nothing | Free, and `tar` passes. But `chown -R app /app; USER app` then cannot write, and a set-user-ID file stays root's. Not built. |
| A different stand-in for each ID, by a hash | It can meet a real user, and `getpwuid` fails. Stored layers have kept only "above 65,535". Not built. |
| **All become 65534** | Chosen. It is what Linux shows for an unmapped ID, and nearly every image has a name for it. |

Owners are folded as layers are composed, so a layer has the same bytes as before, and an old one can still be mended by converting it again.

A filter cannot change an argument, so a `chown` that names a high ID goes to the broker. The first idea was to give the broker `CAP_CHOWN` and check the file's owner by hand.
That would have a privileged process follow the sandbox's paths. Instead a child that borrows its memory enters the clerks' user namespace, takes the caller's root, IDs, groups and capabilities, and lets the kernel judge.
A test compares 20 cases with a `chown` to 65534, which the kernel serves itself. The price is that a container's broker keeps `CAP_SYS_ADMIN` in its permitted set, for that child's `setns`.

A model that tested it found that the child took one of `max_processes`, so the call failed in a sandbox that was full. It now has the room of a broker's thread. It also took `/proc/self/cwd` for the root, and so changed another file.
Killing callers in mid-call broke nothing, and no path through `/proc` reached a helper.

On four cores of a busy machine:

| | |
|---|---|
| a `chown` to 1000; to 100000 | 4.1, 3.9, 3.8 µs; 214, 220, 228 µs |
| `tar x` of 10,000 empty files, with low and with high owners, once | 0.5 s; 2.8 s |
| a whole sandbox in an image on a kept init, median of 400, before and after all of this page, in turns | 2.33, 2.30, 2.14 ms; 2.35, 2.24, 2.00 ms |

`setuid` cannot be done for another process, so `su` to such a user still fails. Rewriting `/etc/passwd` would mend that by name, but every mount would then read a file's bytes, and a user's file would change. It was not tried.

## What Docker adds

Tables are made from the layers at each mount, so `/.dockerenv`, `/etc/mtab` and `/etc/hosts` reach converted images at no cost to a start.
Volumes were in no record. A collector fetches the config of an old record once, and goes on without if the registry is down.

**BuildKit's `RUN` has none of these.** Adding them everywhere would have broken `RUN ln -s /proc/mounts /etc/mtab`, and `RUN mkdir` of a base's volume.
So a manifest says above which layer they go: nowhere during a build, and above its last layer afterwards. A flag was not enough, since a snapshot can rename a volume, and must be laid over a tree that has it.

Everything in `/dev` belonged to the host's root, and so read as `nobody`'s. Those nodes are the sandbox's own, so they now belong to its root, and terminals have Docker's group and mode.
A kept init carries its devpts on, and so resets owners and modes as well as times.

Real mounts for `/dev/shm`, `/dev/mqueue` and the dozen masks in `/proc` were left out. Each takes [the host's lock on mounts](mount-phases.md), which bounds starts.

## A mount over a directory

A `RUN --mount` removed what it covered, and the next layer copied that back. The copy filled holes, split hard links and dropped sockets, so a sparse file of 30 GiB failed the build.

The design review proposed real mounts in the sandbox. Those need a new field of a create, an init that resolves an image's paths, and a second image for a `bind`, and no worker of the last release could run them.
Layers could already rename a directory, for snapshots. So the first layer now renames it into `/proc`, which no sandbox sees, and the second renames it back. No byte is read, and workers did not change.
The copy remains for a mount that a link leads into another, and for a step that an older collector began. It keeps holes now, as does `COPY --from`.

What real mounts would still gain: a cache's contents would not count in the image's size, and a `bind` could be read-only.

## The upgrade

A cluster of 77872e88 pulled an image, took a snapshot and made a build. Its collector, scheduler and worker were then replaced in turn. After each, all three opened and a new build passed, and at the end the image had its volume.
