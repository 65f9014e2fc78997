# Where Swarmbox gives less than its brief

A model compared the documents of release 687ab01f with the project's brief, and found fourteen shortfalls. **None is wholly mended.**
This table comes from reading the documents, the journal and some of the code. Nothing was run for it.

A **known issue** has a test that shows it. **No fix** has a reason why none can exist. **Not settled** has neither.

| | the shortfall | where it stands |
|---|---|---|
| a1 | An accepted sandbox may start 18 s late, or never. | **Known issue:** [slow_host_starts_accepted_sandboxes_late](../test/starved/slow_host.py), [stall_without_cgroups_keeps_sandbox_accepted](../test/known/verdicts/stall_without_cgroups_keeps_sandbox_accepted.py). [One cause](bugs/slow-host-starts-late.md) is **mended**. **No fix** if the worker dies first: only it may run that ID, which then reads `lost`. |
| a2 | A machine that is cloned with its memory runs its IDs in two places. | **No fix:** [nothing of ours runs](bugs/clone-of-a-running-machine.md) between the cloning and the copy's programs. The copy's next publish, or its fence, ends them. |
| a3 | A key expires 15 minutes after its sandbox ends. It can also run twice after three old witness disks, `accept-key-loss` or a lying witness. | **Known issue, no fix:** [three_copied_disks_forget_a_key](../internal/claim/witness/known_three_copied_disks_forget_a_key_test.go), since [nothing then holds the key](bugs/old-witness-disks-forget-unpublished-keys.md); [witness_that_lies_runs_keys_again](../test/known/holes/witness_that_lies_runs_keys_again.py), since [one witness must be enough](bugs/hostile-witnesses.md) while two are down. **No fix** for the rest: finite memory must forget keys (`--retention` says when), and `accept-key-loss` is consent to go on without them. |
| a4 | Capacity counts requests, and not limits or paused CPU. Memory may pass it by 1/32. | **Not settled.** A request defaults to its limit, so only a caller who lowers it, or pauses, overbooks. But the kernel's bound is still 1/32 above the capacity, and no known issue covers that. |
| a5 | A create may queue for 1 s, or for 6 s at a cut-off scheduler or while keys move. An answer in 250 ms is only an aim. | **Known issue:** [deaf_scheduler_holds_creates](../test/known/stalls/deaf_scheduler_holds_creates.py). **Not settled:** the 1 s [was chosen](measured-queues.md) so that a burst is not refused. The wait for moving keys and the missed 250 ms have no failing test. |
| a6 | `lost` can become `exited` after a repair. A retry may say `unknown`. | **Known issue, no fix:** [repair_forgets_what_was_not_yet_noted](../internal/ledger/state/known_repair_forgets_what_was_not_yet_noted_test.go), since `lost` is due in 15 s [even if no other disk can hear of it](bugs/repair-changes-statuses.md). The reverse is a **known issue** too: [restore_of_the_store_turns_exits_into_losses](../internal/ledger/state/known_restore_of_the_store_turns_exits_into_losses_test.go). **Not settled:** `unknown` claims no state, and keeps the ledger off the creation path, but is not among the brief's four. |
| a7 | A read may be over 5 s late if it says `stale`, or get 503. | **No fix** across a cut, which no news passes. **Known issue** on slow links and overloaded ledgers: [exits_in_a_burst_are_late_on_slow_link](../test/known/leases/exits_in_a_burst_are_late_on_slow_link.py). Also [status_is_refused_just_before_a_verdict](../internal/ledger/state/known_status_is_refused_just_before_a_verdict_test.go). |
| a8 | While a ledger's disks are slow or hung, sandboxes live for 65 s with no publish committed, and not 10 s. | **Not settled.** It departs from the brief's words [on purpose](lease-extensions.md): without it, a hang of 14 s lost 127 of 455 sandboxes. None reads `lost` while it runs, and a worker that is not heard still fences within 10 s. |
| a9 | With no quorum and an unreachable worker, `lost` waits for the ledger, and up to 12 s more. After a repair a status can be 503 until it expires. | **Known issue:** [no_quorum_delays_lost](../test/known/ledger/no_quorum_delays_lost.py), [no_quorum_new_scheduler_never_says_lost](../test/known/core/no_quorum_new_scheduler_never_says_lost.py). The first has **no fix**: [dead nodes look like a cut](bugs/no-quorum-delays-lost.md), behind which the sandboxes still run. Nor has the 503 after a repair: [either state would be a guess](bugs/repair-changes-statuses.md). |
| a10 | "Reachable" needs the ledger, a collector and a fast enough store. A result has one copy until it is stored, lasts 24 h, and can stay unreadable. An unpublished ID may reach no feed. | **No fix** for a store that does not take or return bytes, or is finite (`--result-retention` sets the time). **Known issue:** [segment_lost_with_its_mark_is_never_reported](../internal/collector/known_segment_lost_with_its_mark_is_never_reported_test.go), and [three_copied_disks_forget_a_key](../internal/claim/witness/known_three_copied_disks_forget_a_key_test.go) for the ID. **Not settled:** the single copy. A second is possible, and is not built. |
| a11 | Some creates need the store. | **Known issue:** [full_spool_refuses_creates](../test/known/clients/full_spool_refuses_creates.py), [sdk_old_run_waits_for_store](../test/known/clients/sdk_old_run_waits_for_store.py). The first has **no fix**, as [a disk is finite](bugs/creates-that-need-the-store.md). **Not settled:** `build:TAG`, E2B's bare template names, and a young named run's wait of 9 s. |
| a12 | A create needs its home cell's witnesses, and the ledger if one is down. About 7 s with no quorum loses the cell's sandboxes. | **No fix** for needing others: [somebody must decide](key-protocol.md) which of two racing retries wins. Nor for the loss: the brief has a worker that cannot publish kill its sandboxes. **Known issue:** [one_ledger_down_and_one_reboots](../test/known/ledger/one_ledger_down_and_one_reboots.py), [restarted_witnesses_wait_for_other_cell](../test/known/repairs/restarted_witnesses_wait_for_other_cell.py). **Not settled:** the ledger is on the creation path while a witness is down. |
| a13 | The figures for full size are from before 0.4.0, with lean sandboxes. Single creates failed twice, once losing sandboxes for no known cause. | **Not settled.** [A third run](full-size.md#the-full-size), of an unreleased build, lost 572,748 sandboxes, and a fourth never began its load. Likely causes are mended, which no run at that size has confirmed. A related **known issue** on one host: [programs_that_end_together_lose_their_host](../test/starved/exits_together.py). |
| a14 | One failure may stall 5% of creates. The kernel's cgroup lock can delay starts by 18 s, or lose them. | **Known issue:** [removed_cgroups_hold_up_starts](../test/known/stalls/removed_cgroups_hold_up_starts.py). [Its known causes](bugs/idle-cgroups-hold-up-starts.md) are **mended**, but no gain has been shown. **Not settled:** the 5% is our own allowance, and the brief gives none. |
