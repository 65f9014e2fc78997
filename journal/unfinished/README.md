# Fixes that were built and are not in yet

Each applies with `git am -3`. None has been through `make test`. Remove it from here when it goes in.

| | mends | still needs |
|---|---|---|
| [store.patch](store.patch) | A sweep deletes a tag that is built again. A rebuilt cell believes an old copy of its store. | Lint and the fault scenarios |
| [admission.patch](admission.patch) | The largest sandbox is booked below its request. | The race detector, lint and the fault scenarios |
| [simulation.patch](simulation.patch) | One of P9's excuses has no bound (W25). | 300 seeds. It has passed 10. |
| [make-test.patch](make-test.patch) | `make test` leaves out the frameworks and the judge's self-test, and does not end with why it failed. | Lint and a whole run. `make known` then fails, since `stall_without_cgroups_keeps_sandbox_accepted` cannot start its cluster. |
