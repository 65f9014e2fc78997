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

## An order for each arc

A launch ends with its busiest worker, and the ring was uneven. A worker after a wide gap was first for several times its share of images, and always shared them with the same neighbour. It filled, and its arcs widened.
Now the first 32 workers after a point are ordered by a hash of both (`arc.go`), which on a small fleet is rendezvous hashing. And until an arc has had a refusal, the odds go by the eighth power of a worker's room, so it is nearly the emptier of two.

In the model of `launch_test.go`, with 114 slots a worker and the mean of three seeds, these are mounts / copies of bases / the busiest worker's sandboxes:

| workers, bases, images, sandboxes | 32, 56, 512, 2,048 | the same, with 3,072 | 32, 1, 512, 2,048 | 300, 500, 4,800, 19,200 |
|---|---|---|---|---|
| as it was | 1,323 / 482 / 113 | 2,704 / 941 / 114 | 1,582 / 32 / 114 | 14,927 / 6,540 / 114 |
| only the fourth power | 1,245 / 425 / 109 | 2,638 / 865 / 114 | 1,539 / 32 / 114 | 14,652 / 6,203 / 114 |
| only the order | 973 / 349 / 104 | 1,340 / 516 / 114 | 963 / 32 / 105 | 9,587 / 3,658 / 112 |
| the order, and the fourth power | 899 / 303 / 85 | 1,082 / 380 / 111 | 900 / 32 / 85 | 8,798 / 3,124 / 98 |
| **the order, and the eighth** | 899 / 303 / 79 | 986 / 328 / 108 | 899 / 32 / 79 | 8,615 / 2,990 / 91 |
| fourth; plenty is three quarters of the mean | 1,037 / 381 / 87 | 1,492 / 577 / 111 | 1,067 / 32 / 88 | 11,740 / 5,098 / 98 |
| fourth; a point for each image | 899 / 724 / 80 | 964 / 766 / 104 | 899 / 32 / 76 | 8,539 / 8,335 / 88 |
| fourth; 16 images to a point | 916 / 122 / 92 | 1,503 / 285 / 114 | 1,250 / 32 / 110 | 10,155 / 1,627 / 113 |
| fourth; one point for a base | the same | the same | 7,052 / 31 / 114, in 5 rounds and not 2 | the same |

The mean load is 64, or 96 in the second column. A copy of a base costs its worker about a sixth of a sandbox, so seven more sandboxes on the busiest outweigh 180 fewer copies, and four images to a point stay.
One point for a base still herds, whatever bounds the load: a worker that is fetching has accepted nothing, so in a launch's first round there is no load to see.
150 schedulers on one hot image take 1.075 offers for each create, as before. One scheduler spreads it to 514 workers, where it took 432.

**Real launches on one machine have not shown that gain.** Ten workers on four busy cores, with 80 sandboxes in 24 images, mounted 88, 85, 103 and 94, and 97, 103 and 80 before. Twelve with 192 in 64 mounted 266 and 240, and 202 before, in one run.
The busiest worker was full, or within two slots of it, in all. Such a host refuses for late starts, which the model never does, and that is the likely cause. A fleet of 32 machines has not been counted.

## A late host

On one machine at 3,000 a second, all 32 workers fetched all 50 images: a refusal for late starts widened the arc, and the fetches made the host later. Now a late worker that is not much busier than most
sends its images to other hosts only. This has a test in the model, and **its gain has not been measured**.
