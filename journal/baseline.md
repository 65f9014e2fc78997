# The baseline

`1fef8d8c515d`, tagged `baseline`, is the commit at which the whole job first stood complete: every role as
its own process, keys, real sandboxes, results read exactly once, the end-to-end tests, the demo and the
README. No speed work had been done on the control plane. Later versions are measured against it, in
[docs/benchmarks.md](../docs/benchmarks.md).

It has the bugs that [bugs-found.md](bugs-found.md) lists from number 4 on.
