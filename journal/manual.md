# Halving the manual

**Problem.** A model that tried Swarmbox as a newcomer was put off by the documents: 55,000 words, mostly of edge cases. The aim was half as many, with no fact lost that still holds.
Groups, gVisor, packing, notices, upgrades in place and the Python reference then took `docs/*.md` to 69,900 words, by `wc -w`. **The aim is missed: they have about 66,800.**

| option | outcome |
|---|---|
| Shorten sentences | Rejected. They are already terse, and plainer ones are longer. |
| Delete the edge cases | Rejected. Nearly each is a limit, and the independent check takes its promises from them. |
| Move the pages on the bench, the checker and the rollouts beside their code | Rejected. That takes 6,700 words off the count, and nothing off a reader. |
| Delete what is said twice, or is in the code | Done. The largest was a table that repeated the checker's list of rules. |
| Move mechanisms and their thresholds to the journal, and keep their effects | Done. With the last, it saved about 3,200 words. [manual-details.md](manual-details.md) has the text that was replaced. |
| **Divide pages by the reader's question** | Done. It saves no words, but a reader needs fewer of them. |

| words | before | after |
|---|---|---|
| security.md | 9,543 | 2,066, a threat model. Its references are sandbox.md (4,437), hosts.md (1,089) and part of credentials.md. |
| limits.md | 6,989 | 4,933 |
| the rules for scoring | in limits.md's last promise, and two tables of security.md | scoring.md (1,564) |
| operations.md | 7,540 | 7,127 |
| first-job.md, moving.md and debugging.md, which a newcomer needs | 1,650 | 1,743 |

**A wrong guess** was that much of the text was repetition. Little was. The manual is long because the product has many conditions, and only removing those would halve it.

**A hazard.** A summary that drops a condition promises more than the code does. The first summary of a cell's new life dropped two, and was caught by comparing it with [the list of promises](../test/independent/PROMISES.md).
Nobody but their author has compared the rewritten sections with the old ones.
