# With one ledger node down, a reboot of another stops the cell. No safe mend exists

**How it shows.** `one_ledger_down_and_one_reboots`, and the plan *old-disks-rebooted*. Two replicas run on sound disks, and wait for the third.

**Cause.** A reboot takes away the [watermark](one-ledger-down-and-one-restarts.md), so the disk may be an old copy.

**Why it stays.** Call the leader L, the replica that is down A, and the one that reboots B. Take two runs:

1. A is down. B falls silent, and comes back on its own disk.
2. A is only cut off. When B falls silent it is L that is cut off, and A is back. A and B elect a leader, and confirm some results. A then dies, and B comes back on a copy of its disk from before that election.

L hears the same in both, and B has the same bytes. So they go on in both, or in neither. To go on in the second loses confirmed data with one old disk, which promise 11 forbids.

| way out | why not |
|---|---|
| L and B log that A is out, and B refuses A until L takes it back | In the second run A and B could not go on. So if L died just as A came back, a healthy majority would stop for good. |
| B refuses A only for some seconds after it last heard L | It covers only a reboot that is quicker than that wait, and a healthy majority must commit within 2 s. |
| Ask the workers, whose receipts name the latest entry | Those that A and B answered may be cut off or dead, and a reader of results keeps no receipt. |
| Keep the watermark on the disk | An old copy has its old watermark. |

A reboot that takes over 7 s loses the sandboxes anyway, since the majority is away for that long. Five replicas survive both.
