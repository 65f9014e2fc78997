# An image's creates go to an arc of a hash ring

**The problem.** A create should go to a worker that has its image, since any other refuses and fetches gigabytes. But 300 schedulers that all prefer the
same few workers are the brief's herd.

| option | |
|---|---|
| Place as usual, and let workers fetch (`b81aedf`) | Each create tries up to eight workers, and each of those fetches. In the end every worker has every image that its cache will hold. |
| Workers publish what they have | Exact. But a digest is three bytes a worker, and a Bloom filter for 256 images is 300. It also says nothing about where a *new* image should go, which is when schedulers most need to agree. Not built. |
| **Consistent hashing with bounded loads** (`29f98f5`) | Every scheduler works out the same workers from the image's name. Nothing is published. |

200 images of 256 KiB on 100 simulated workers, 3,986 creates in 20 s, on one busy machine, in turn:

| | copies on workers | offers for each create | p99 to accepted, ms |
|---|---|---|---|
| as usual | 7,588, 7,410, 7,462 | 1.88, 1.85, 1.86 | 195, 191, 205 |
| the ring | 818, 760, 834 | 1.10, 1.09, 1.10 | 97, 120, 102 |

The images are tiny there, so the copies are the figure that matters: each is a whole image over the network.

## How long an arc is

Our first idea was a length in proportion to the image's share of a scheduler's creates. On paper it fails both ways, because a scheduler cannot tell a burst of its own
from one that all 300 are seeing: 16 rollouts of one task look like a hot image, and a launch's first second looks like a cold one. So there are three rules, and no estimate of demand:

1. **An arc has two workers with plenty of room, and one more for each that it passes without.** So it doubles as it fills, as fast as workers can pass the image on, and
   new workers fetch while the old ones still have room.
2. **A refusal for want of room doubles this scheduler's surplus**, which halves every 5 s. That is how it learns of the others. In a model of 150 schedulers
   whose digests never change, 20,000 creates of one image take 1.07 offers each.
3. **After a worker that is still fetching, a create tries only those before it**, which are likelier to have the image.

There is one ring for the fleet. One for each cell would have put a rare image on 48 workers and not 2. A long arc is sampled, ever more thinly: walking all of it took
about 320 µs an offer in that model, and sampling about 90, with the model's own work, on a busy machine.

**What is left.** When many schedulers meet on one cold image, rule 2 overshoots: in the model, 100 of them spread an image that fills 286 workers to all 1,000, in three rounds
of fetching. One scheduler takes eight rounds, and makes 432 copies. A rare image's workers are seldom in its keys' home cell, so they dial more witnesses. Neither has been run at full width.

## Images of one base

With shared layers, a worker that has the base has most of the image. So the base's collector gives each few images one point on the ring, when they are converted. It is in their records, so schedulers agree, and a snapshot inherits it.
In the model of `ring_test.go`, with a median of 3 sandboxes an image, these are the copies of images / of bases:

| workers, bases, images | 1 image a point | 2 | **4** | 8 | all of a base |
|---|---|---|---|---|---|
| 44, 56, 512 | 2,558 / 1,604 | 2,746 / 1,373 | 2,840 / 1,178 | 3,096 / 982 | 3,241 / 826 |
| 1,000, 56, 512 | 1,010 / 1,000 | 1,010 / 555 | 1,010 / 335 | 1,015 / 228 | 1,033 / 125 |
| 1,000, 500, 8,000 | 26,774 / 25,879 | 27,066 / 16,710 | 28,631 / 11,489 | 32,477 / 8,506 | 41,461 / 7,545 |
| 1,000, 1, 8,000 | 27,819 / 995 | 28,556 / 987 | 30,456 / 973 | 32,995 / 946 | 760,418 / 747, in 11 rounds and not 2 |

One arc for each base is the herd. Four cost at most 11% more copies of images.

## A late host

On one machine at 3,000 a second, all 32 workers fetched all 50 images: a refusal for late starts widened the arc, and the fetches made the host later. Now a late worker that is not much busier than most
sends its images to other hosts only. This has a test in the model, and **its gain has not been measured**.
