# Shares, caps and reserves with no counter

**The problem.** On a full fleet, room went to whoever asked most often. Beside a client that offered 3,000 creates a second, a quiet one waited 9.4 s at the p99.

## What to be fair in

| | |
|---|---|
| Starts, or freed room | A tenant whose sandboxes last an hour would take half of all that comes free, and never give it back. |
| What each holds | Right in the end. But a flood that holds everything gets no start at all until it is down to its share: 3 s with lives of 4 s, and most of an hour with long ones. |
| **Both** | Chosen. Targets are max-min shares of the room. A tenant above its target may start at the rate that would sustain the target: its own exits, times target over held. Starts are then fair at once, and holdings follow. |

## Where to decide

| | |
|---|---|
| In each worker | Its knowledge is exact, but it has too few slots to divide, it cannot hold a cap, and a refusal costs up to eight offers. |
| By a price that each scheduler reads from the free room | It needs no exchange. But a tenant that uses six schedulers would get three times as much as one that uses two. |
| Grants from a leader | It needs the same sum of demand, and adds state that a new leader lacks. |
| **The same plan in every scheduler** | Chosen. Workers publish what is held and freed, and one ledger replica sums what is asked, in memory. Only this was built. |

## What went wrong

The first four were found in `shares_test.go`, which has real gates and a simulated fleet. The others were found on real processes.

| wrong guess | seen | mend, and its gain alone |
|---|---|---|
| A scheduler's part is its demand over the sum. | Its own figure is fresh and the others' old, so at a flood's start each took itself for the only one. A cap of 1,000 held 1,370 with 6 schedulers, and 2,157 with 300. | Use its own figure from the round before: 1,002 and 1,166. |
| What is not reserved is each tenant's room. | Two floods took 2,170 of the 1,000. | One limit for all: 1,001. |
| Room can be handed out over a second. | With a view 1 s old it was handed out twice: 542 long sandboxes, for a share of 375. | Over 2.5 lags: 429. |
| All demand wants room. | A tenant whose creates all failed cut another from 2,000 starts a second to 811. | Count only twice what a failing tenant starts, and no shape that fits no worker: about 1,980. |
| 5% of the fleet is enough headroom. | On 80 slots, under faults, a tenant far within its share got 59% of its creates. | At least 1.5 times the root of the fleet's size: all of them in the model, with 10% of that fleet idle. |
| A retry should wait longer the less is granted. | That kept grants low. 400 instant jobs under a cap of 8 took 66 s. | Wait by the scheduler's own load: 20 s. |

Those 20 s are the price of having no counter. A start counts against a cap until a digest could have shown it, however soon it ends. Recent exits are credited against that, up to the cap again.
With no bound, instant jobs could earn a tenant the credit for any number of long ones. With it, a cap of 8 held at most 13.

A fleet can also refuse while it has room, when its hosts can start no more. No digest says what it could take, so the gates let through 8% more than it is starting, and divide that.
With 15%, a tenant that always came second to the same hosts got 40% and not 50%. With 8%, and a smaller floor, it gets 45%.

That is less good on real hosts. In one run on 4 busy cores, offered 8,000 starts a second, two light tenants had every create accepted, but the second heavy one got only 82% of its due in its worst 5 s.
Starts also swung between 210 and 1,490 a second: the gates open slowly after a dip, then open altogether, and the flood's rush causes the next dip.
The branch `tried/tenants-probe` keeps them engaged and probes instead. It was not measured on real hosts, and in the model it left a light tenant 96.8% of its creates, under the test's 97%.

## Small results

A spool ships in order, so small results waited behind another tenant's large ones. A log for each tenant would touch everything that keeps a result durable.
Instead a copy of each small result that is a second late is sent ahead, on its own connection, into its own queue at the collector. The ledger already counts only the first.
Simulated sandboxes, one run each on a busy machine, with the small results at 100 a second:

| 1 MB results fill | latest small result, before | after |
|---|---|---|
| a machine's uplink of 100 Mbit/s | 22.7 s, and growing | 2.0 s |
| the collectors' links of 50 Mbit/s | 31.8 s, and growing | 2.5 s |

## The workload

`tenants.json`, simulated, on 12 cores of a busy machine: every tenant was fair from its first window, and the worst window of any was 95% of its due. The small tenant had 617 of 617 creates accepted, with a p99 of 69 ms.
At most 2,921 of the 3,000 slots were in use.

## The cost

The gate takes 0.33 µs a create (`BenchmarkGate`). A whole cluster's CPU for each simulated create, at 8,000 a second with TLS, timed in turn on a busy machine, was 337, 403 and 316 µs before tenants,
and 351, 338 and 313 µs with one. That is 0.6% more at the median, which is far inside the noise.
