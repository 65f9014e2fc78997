# A peer that paused, or whose worker drained, lost a connection's last bytes

**How it showed.** `slow_peer_loses_last_bytes`: a peer paused for 35 s after the program had exited.

**Cause.** [The first mend](last-bytes.md) gave a sandbox's connections 30 s in all, and a drain did not wait for them.

**Mend.** They last for as long as bytes move. One with bytes left is reset after 5 minutes with no progress, which is about when Linux gives up on a closed socket's data. A drain waits until no connection is open. A worker that is killed still resets them, so the peer knows.

The way in had the same bug, found by trying uploads of many sizes. A program that had ended its own data and paused for 40 s lost most of an upload of 300 to 500 KB, since the scheduler hung up after 30 s. It now waits for 5 minutes too, unless it needs the room.

**Test.** `TestACallerWaitsForAProgramThatIsSlowToTakeTheLastBytes`, `TestAnEndedSandboxsConnectionsLastWhileTheirPeersTakeBytes` and `TestADrainWaitsForAPeerToTakeItsLastBytes`.

**Cost.** A stalled peer keeps a network namespace and its descriptors for 5 minutes, which admission counts. A peer that has everything and does not close delays a drain by up to a minute.

**Attacked by a non-author.** Only by reading, which found nothing.
