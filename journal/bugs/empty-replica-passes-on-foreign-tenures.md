# A replica on an empty disk passed on another founding's tenures

**How it showed.** `empty_replica_passes_on_foreign_tenures`: a process from before a rebuild, whose clock had been ahead, dialled a replica that was starting on an empty disk. Both healthy replicas exited.

**Cause.** No founding binds an empty replica, so no process was a stranger to it. It believed every tenure that it heard, and passed them on.

**Mend.** A process that is bound to a founding is a stranger unless that binds this replica too, or it shows that it hears this one. Even then it speaks for a third replica only to one of its own founding (`raftlog/core/tenure.go`).

**Test.** `TestAnEmptyReplicaPassesOnNoForeignTenure`.

**Cost.** One more round trip when a replica starts on an empty disk.

**Attacked by a non-author.** Only by reading, which found nothing.
