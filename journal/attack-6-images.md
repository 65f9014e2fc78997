# Breaking shared layers and snapshots

By a reader who wrote neither. Each mend has a test that failed before it.

## Mended

| what broke | why | the mend |
|---|---|---|
| A pull succeeded with no layer in the store. | A collector remembers a name for longer than the store keeps an unused image, and wrote its record again. | A record that is new or a day old first holds its layers, and looks for them. |
| A sweep deleted the layers of a name that was used after its marking. | It spared the record, but for layers it reads only the holds again. | The same. |
| A fork waited for ever for a damaged layer of its first image, with the registry up. | A repair looked for a name with the whole of the reader's image, and a snapshot has none. | It looks for a name with that layer, at each of the image's collectors and at the one that pulled it. |
| A fork waited for ever for a damaged layer of its snapshot, which read `stored`. | Nobody was told. | The read fails after about 10 s, so the fork is `lost`. A note beside the layer tells every collector where to look. |
| A create was accepted behind 128 hung reads, and its start hung too. | The loop device was full. | Such a worker refuses creates in that image. |
| A fork's `/` had another owner and mode. | An overlay's root is its upper directory. | A start copies them, for one more `stat`. |
| A fork ended at once if its parent had removed its working directory. | An idle start entered that. | It does not. |

The first mend of the third asked all the collectors that the worker knew. With two cells it failed: a collector that no scheduler has asked knows no others, and so nor does its worker.

## What held

- Six chains of 20 forks, with 150 random changes before each: renames of directories, directories made again, links, holes, `fallocate`, modes, owners, attributes and times. No name, byte or attribute differed.
  Four link counts did: the parent still counts a name of its image that it has removed. The manual now says so.
- In an outage of the store of 40 s, with and without 200 hung reads, a command's start, a copy-up under a timeout of 2 s and a file call all waited and then ended rightly.
  So did `sendfile` and `output_files`, in one of 25 s.

## Open

- A start that is already under way when the device fills still waits behind it.
- A snapshot whose first image had a damaged layer read `stored` even if no collector knew a name for that. This has since been [mended](snapshots.md#making-lost-final).
- Not tried: a neighbour's wait counted as `starved`, layers' descriptors, cells with separate stores, and a collector that is short of disk. `later.go`, the rules for credentials and the deletion of 0.4.0's images were only read.
