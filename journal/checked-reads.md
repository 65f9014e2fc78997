# Every read of an image is checked

**The problem.** A worker checked an image's hash once, as it arrived. A disk that later gave wrong bytes with no error gave them to programs, until a scrub came by minutes later.
The rule that guarded against writes went by the file's times, so a `touch` lost every sandbox in the image. Inode numbers needed 63 empty layers, which were half of a start's CPU.

## The options

| | for | against |
|---|---|---|
| Scrub more often | Nothing new. | It only narrows the time in which answers are wrong. |
| fs-verity or dm-verity | The kernel checks. | This kernel has no fs-verity. Neither can fetch a chunk on demand later. |
| A Btrfs volume as the cache | A trial gave `EIO` for the damage. | It checks the disk and not the source, needs `mkfs.btrfs`, and lazy reads would replace it. |
| fanotify's pre-content events | No second process in the path of a read. | In a trial, reads gave zeros once the daemon had died. |
| **FUSE under the loop device** | It fails closed, and a later version can fetch what is missing. | A round trip for each cold read. |

## The format

An image is a disk: a row of blobs, each cut into chunks of 128 KiB. A manifest has every chunk's SHA-256, and its own hash names the image.

- **A layer's files are one blob, in the order of its archive.** So the blob depends on that layer alone, and images on one base have the same chunks. A snapshot or a built step is one more blob, with new tables.
  The cost is that a file which a later layer deletes is still stored, as in the registry. The flat file of 0.4.0 left it out.
- **No table of extents is needed.** An EROFS inode has the address of its data, so it simply points into its layer's blob. The manifest is 32 bytes for each chunk, however many files there are.
- **Inodes are 64 KiB apart on the disk, and dense in the blob.** An overlay adds 2^63 to an inode's number, which is its address in units of 32 bytes, and doubles are 2,048 apart there.
  A trial had stored the gaps, and needed a store that skips holes. Here the server makes them up, so an inode takes 64 bytes where it took 1,024, and the empty layers are gone.
  SquashFS would have done without gaps, but its numbers have 32 bits, which leaves two million, and a layer's blob could not be read in place.

Today an image is still stored and sent whole, as one stream of its manifest and its blobs. Sharing chunks needs a new store and a new fetch, and no new format.

## The server is a process

The first plan was a goroutine in the worker. By reading, that has two faults. A stopped worker would hold up every cold read.
And a worker that is killed closes its loop devices, which wait for reads that only it could answer. A process of its own holds nothing but the connection and the packs, so its death always ends the connection.

Some waits for EROFS's metadata cannot be killed, so a stopped server could keep fenced processes from going. It keeps a kernel timer that kills it if it does not run for as long as a lease.

It names a failed file on a pipe before it answers `EIO`, and the worker reads that pipe, without waiting, before every verdict. So the worker cannot hear of the damage too late.
All sandboxes in that image are lost, since the loop device does not say whose read it was.

## Attributes and owners

`user.*`, file capabilities and access lists are kept. `trusted.*` and security labels are left out, since they are orders to the host and no container can see them.
A file whose owner is above 65,535 used to go to root, which changed who could read it. It now gets 400, unless a later layer replaces the file.

## Measurements

Three runs of each, in turn, on a machine that others kept at a load of over 100. So trust the ratios only.

| | before | after |
|---|---|---|
| starts a second in an image (`startbench -image`, 24 at once) | 220, 212, 187 | 828, 805, 491 |
| the first read of 128 MiB, s | 0.38, 0.18, 0.16 | 0.17, 0.51, 0.35 |
| the second, s | 0.00, 0.01, 0.00 | 0.00, 0.00, 0.00 |
| the first `find` of 20,000 files, s | 1.25, 2.77, 1.12 | 2.87, 5.34, 3.64 |
| the second, s | 0.07, 0.10, 0.06 | 0.06, 0.07, 0.09 |

Warm reads never reach the server. A first look at an inode is now a read of its own, where four shared one, so a first listing takes two to three times as long. That is once for each image on a worker, while the kernel keeps it.
