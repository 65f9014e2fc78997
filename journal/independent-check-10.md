# The tenth independent check

Someone who wrote none of the system ran the plans of [test/independent](../test/independent/README.md) with seed 5108. The outcomes are still being written up.
