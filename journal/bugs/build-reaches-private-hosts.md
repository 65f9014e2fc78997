# A build reached private hosts by default

**Who found it.** A model that reviewed the documents' defaults.

**How it showed.** With a private host in `--permit-network`, such as a model's server for rollouts, any Dockerfile's `RUN` reached it unasked.

**Cause.** A build that named no destination got all that the operator permits.

**Fix.** It gets only the public part of that: each rule is narrowed, so that a name reaches nothing if it resolves to a private address.
E2B's and Harbor's builds cannot name destinations, so an operator with a private mirror sets the default with `--build-network`.

**Tests.** `TestABuildReachesAPrivateHostOnlyIfItAsks`, `TestThePublicPartOfAPolicy`.

**Cost.** A build that used a private host needs `--allow-network`, or that flag.
