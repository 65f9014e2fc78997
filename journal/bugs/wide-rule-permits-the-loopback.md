# A wide rule permitted a worker's loopback

**Who found it.** A model that tested tenants, by reading.

**How it showed.** With `--permit-network 0.0.0.0/0:80`, a create could ask for `127.0.0.1:80`, which reaches its worker's own services. The operator's rule itself reaches no loopback.
It was shown in the policy's test, and not on a cluster.

**Cause.** A rule reaches the loopback only if it names it, but it covered any request for addresses within it.

**Fix.** Only a rule that names the loopback covers a request that does.

**Test.** `TestNetworkPolicy`.

**Cost.** An operator who wants the loopback must name it.
