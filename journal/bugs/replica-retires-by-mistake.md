# A replica retired itself, or its successor, by mistake

**Found by** a model that tested cells, and one that tested the operator's tools: `move_to_another_name_of_the_address_stops_both_replicas`, `cell_add_takes_a_wrong_list_of_replicas`, `restored_replica_retires_itself_after_a_second_move`, `restored_replicas_exit_as_moved`.

**How it showed.** Replicas wrote `moved-away` and refused to start, after a move to another spelling of an address, or after a restore. `cell add` took one address of three.

**Cause.** The commands never compared their arguments with the replicas' own flags. A replica believed any map once it had replayed its log, though an old disk and the notes can both have addresses that are out of use.

**Fix.** A replica tells the commands its address and its list, and they refuse a mismatch. It acts on no map that may be old, and a new life puts the addresses at which it began in the map. A replica that is replaced asks the others for the map before it exits, and peers ignore one that calls from an address that it has left.

**Test.** `TestEveryReplicaMovesUnderALiveSandbox`, which again requires every old replica to refuse to start. It had been weakened to skip those that never heard of their move. Also `TestKeysAndCursorsOutlastAnAddedAndADrainedCell` and `TestANewLifeKeepsTheAddressesAtWhichItBegan`.

**Cost.** None.

**What failed.** At first a replica also ignored a moved peer that gave no address, as the last version does, so an upgrade in turn lost the quorum. A model that tested the fix showed that (`upgrade_after_a_move_loses_the_quorum`). Such a peer is now heard: `TestAMovedPeerIsHeardUnlessItGivesItsOldAddress`.
