# A build got what another build's secret gave

**Who found it.** A model that attacked builds. The documents then listed it as a limit.

**How it showed.** On a real cluster, a step copied its secret into a file. A second build with another secret got the first one's file.

**Cause.** A step's key had the paths of its secrets, and nothing of their contents.

**Fix.** The key has an HMAC of each secret that the step mounts. Builds that share a step's sandbox therefore have equal secrets, so the code that read those back to compare them is gone.

**Test.** `TestBuildsShareAStepOnlyIfItsSecretsAreEqual`, which is also what showed it.

**Cost.** A new token runs its step again, and the steps after it. So does a change of the cluster's secret for tags, from which the HMAC's key is made.
