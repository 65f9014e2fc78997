# A worker that has notice saves its sandboxes' files

**The problem.** A spot machine gives 30 s to 2 minutes of warning. A drain cannot use that, so every long rollout on it was lost.

| question | chosen | and not |
|---|---|---|
| When is the loss reported? | Once the snapshot is stored. A loss then names only what outlives the machine. | At once, with a pending snapshot. A caller could fork a second sooner, and then lose that fork too. |
| What stops writes after the snapshot? | A pause that nothing ends. Calls that a pause would refuse wait instead, inside the runtime. | A live snapshot alone, after which a command could succeed and its files be missing. A gate in the worker leaves a gap between it and the freeze. |
| When is a sandbox stopped? | Between commands, or after a third of the time. | All at once, which cuts nearly every busy agent in the middle of a command, and reruns graders that were about to end. |
| Where does the ledger keep it? | In the record's exit code, which a loss does not use. The snapshot's name follows from the ID. | A field in every record. |
| Who knows the new sandbox's settings? | The client, which has the request. | The snapshot's record, which would put a sandbox's variables in the store. |
| Is it a new call? | A field of `Drain`. A worker of an earlier release then at least drains. | |

- **A network that was closed must stay closed.** The client's request has the one from the create, so the loss says whether it was ever set, and the new sandbox then has none.
- SIGTERM is no notice. Its exit code 0 promises that nothing was lost.
- **Wrong guess:** that a scenario could give notice to three workers of six at random. Creates in one image go to few workers, and the first run had no long-lived sandbox on any of the three. It now starts with only those three up.
- The rollouts' agent is unchanged. Its trainer cuts the log back to the last step that it saw end, and does the next one again.

## How long it takes

From the command to the last loss that the SDK saw, with one worker and a directory as its store. All roles shared four cores of a busy machine, and each was run once. Every sandbox was saved.

| | seconds | CPU of the worker; of the collectors |
|---|---|---|
| 24 sandboxes, each with 64 MiB of random bytes | 9.4 | 12.6; 9.7 |
| 8, each with 100 MB in 10,000 files | 9.9 | 16.4; 6.7 |
| 150, each with one small file | 4.8 | 1.8; 1.8 |

The first two are bound by the cores, at 14 and 29 ms for each MB. That is the cost of any snapshot.
