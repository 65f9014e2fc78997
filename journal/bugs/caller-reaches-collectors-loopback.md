# A caller reached a collector's loopback

**How it showed.** In a cluster with credentials, the image `127.0.0.1:9999/admin/reset` made a collector call a private service (`caller_reaches_collectors_loopback`).

**Cause.** Any registry on loopback was allowed, for the sake of `swarmbox up`. And over HTTPS, any name that stood for a loopback address was.

**Mend.** A collector refuses to connect to a loopback or link-local address, whatever name led to it, unless the host is listed in `--insecure-registry`. Without credentials, a registry on loopback still needs no flag.

**Test.** `TestWithCredentialsACallerCannotReachACollectorsLoopback`, in test/images.

**Cost.** With credentials, a registry on a collector's own machine needs the flag. Requests that go through `HTTPS_PROXY` are for the proxy to judge.

**A non-author** tried nine spellings of a local address, and `[::%lo]` was dialled, because of its zone. The zone is now ignored (`TestNoSpellingOfALocalAddressIsDialled`).
