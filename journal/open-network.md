# A network whose destinations nobody can list

**Problem.** Every task of Terminal-Bench 2.1 installs packages while it is graded. [The first design](sandbox-network.md) had a listener for each of 16 destinations, fixed at the create,
and reserved 259 descriptors, so 36 sandboxes filled a worker of 400 slots.

## Catching any connection

Only the last option was built.

| option | |
|---|---|
| A veth pair, with NAT on the host | The fastest, but it changes the host's firewall, needs root, fails open, and knows no names. |
| A TUN device and a stack in user space | It parses hostile packets in the worker, and copies each byte twice. |
| BPF's `sk_lookup` | Needs root, and the old design worked without. |
| `redirect` in the sandbox's namespace | Needs connection tracking, whose table is the host's and is charged to nobody. |
| **`tproxy` in the sandbox's namespace, with a default route to its loopback** | Chosen. There is still no device, so it fails closed. |

Accepting everything and then resetting would have been simpler, but `connect` would succeed, and probes would call a closed network open. So the policy is in the firewall too,
which also records refusals in a set of 16 at no cost to the worker. The worker checks again, since only it knows names and nodes.

The helpers' seccomp filter refuses a firewall's socket, and loosening it would have shown `nf_tables` to sandboxes. So the worker runs the helper once more to make the sockets. A sandbox with no network does none of this.

## Names

A name that a rule names gets a stand-in address, so the connection shows its name, and the worker resolves and checks it at that moment. Under `public` a name gets its real addresses, since some programs refuse a loopback one.
If the operator permits only `public`, a create that names a host must not reach the private address that its owner gives it. The scheduler adds `@public` to such a rule, which leaves old requests' hashes alone.

## Throughput

100 programs download for 4 s from a server in the next namespace, one of them on 50 connections. Everything is bound by CPU. The host's path has two copies and one trip through TCP.
With `splice` a sandbox's has the same copies and two trips, so its roofline is between a half and all of the host's rate.

| | host, GB/s | sandboxes, GB/s | |
|---|---|---|---|
| 12 cores of a busy machine, first version | 10.5, 10.3, 10.1 | 4.8, 6.5, 4.6 | **46 to 63%** |
| 32 quiet cores, with traffic counted when the worker sizes its threads | 16.0, 17.5, 17.6 | 10.4, 11.1, 11.1 | 63 to 65% |
| the same, with a turn for every CPU, and not for half | 16.8, 18.8, 17.4 | 10.5, 10.9, 11.5 | 58 to 66% |

The last gained nothing, against my guess, and is on `tried/network-turn-for-each-cpu`. The change of threads was not timed alone. The slowest sandbox got at least 0.64 of the median.

On a busy machine, medians: a refusal takes 0.03 ms, a look-up with a small GET 1.9 ms, a first `SetNetwork` 7 ms and a later one 1.6 ms. A create with a network took 31 ms to answer a call, and one without 16.
200 sandboxes with networks ran on one worker of 400 slots. apt, pip, npm, git and curl each fetched from a server in a test namespace, under `public` and under a wildcard.

## Late changes

A call's ID already keeps a client's own calls in order. Plain HTTP has none, and a scheduler that was paused could deliver an old opening after a newer closing. So the scheduler reads the version first, and the worker refuses any other. That costs one round trip.
