# A non-author tries moving keys, and pauses

Clients made 5 to 20 new keys a second, sent four old keys for each, and followed three partitions of a feed. Each key had to keep its sandbox, and each sandbox had to reach the feed once, with its own output or as lost.

## What broke

| | |
|---|---|
| `frozen_s` was only the longest pause. Pauses of 0.4 s stretched a program from 3 s to 43 s, and it read 0.74 s. | Mended: pauses add up. |
| An added or repaired cell ran a paused run's sandboxes. | Mended: it copies the call that holds from each other cell, with its order. Calls on a run now confirm the number of cells after they have acted. |
| A partial kill left the pause in the cell that it missed. | Mended: the kept kill carries a resume that comes just after that pause. |
| A worker that was given a longer `--added-ledgers` refused its own directory. | Mended. |
| A replica moved twice. Its peers restarted with the first move's `--moved-ledgers`, which beat what they had saved, and the cell stayed without a leader. | Mended: they also save the addresses that have been replaced. |
| After that mend, the same run restarted every node 1.5 s after the last move, the replaced replicas too. The newest replica caught up, and then exited as if another had taken its place. Nothing restarted it, so after the next restart the cell waited for it. | Seen once. By reading, one replaced replica dialled another, which took that as proof of its address and took the tenure. With one of the two left stopped, one run passed. A replica that has moved now refuses to start. That run was not repeated, and one that was down during its move does not know of it. |
| An abandoned attempt of a partial kill can hit later sandboxes. | A known issue. |

Cells could instead compare their pauses all the time. But a resume is forgotten after a retention, so a cell that had been away for longer would pause the run everywhere.

## What held

- Data and cursors of 0.4.0 and of 02700c34 went through an added cell, two drains, a resume and two moved replicas, with most commands run twice at once.
  Nodes and whole ledgers were killed during the steps, and everything was restarted with its old flags, once in the middle of a move. Each run had about 1,750 keys.
- Cell 0, and in another run the added cell, was rebuilt during a drain.
- A tenant was changed while a cell was added. A snapshot of the added cell was forked, and built on.
- A paused sandbox above its request was evicted, also while its worker was stopped. If the kernel kills only a child, it reads `lost` only at the resume.
- Timeouts stood still in a pause, even with the worker stopped for part of it.

Not tried: a rollback during a move, tokens of tenants or warm Python in an added cell, and swap.
