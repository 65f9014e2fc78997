# A WebSocket whose sandbox was lost ended cleanly

**How it showed.** In an attack on [the mend of broken connections](broken-connections.md), over TLS. When its sandbox was fenced, a raw connection was reset, but a WebSocket's data ended in order. Only its missing close frame showed the loss.

**Cause.** After an upgrade, Go's proxy closes the client's side in order whatever became of the other.

**Mend.** The gateway resets the client's socket if a read from the sandbox breaks.

**Test.** `TestAWebSocketThatBreaksIsReset`.

**Cost.** None.
