# A replica that nobody heard said that it was ready

**How it showed.** `mute_replica_says_ready`: a follower's packets were dropped, all three said that they were ready, and a restart of the other follower lost the cell's sandboxes.

**Cause.** Readiness asked only what the replica heard.

**Mend.** A replica is ready only if the leader does not find it silent, and every peer that the leader hears has echoed it in the last 3 s.

**Test.** `TestAReplicaThatIsNotHeardIsNotReady`.

**Cost.** None. A cut can go unnoticed for 0.4 s, or for 3 s if it is between two followers.
