# Creates time out in the first seconds after links turn slow

**This is open, and it can fail `make test`.**

**How it showed.** With [the window](bug-window-on-slow-links.md) and [the relay](bug-relay-asked-twice-on-slow-links.md) mended, at `b7dbdf3`, both scenarios were run ten times, five of each side by side.
*workers-late-and-load-rises* passed 10 of 10. *workers-late-creates-go-on* passed 9 of 10, and then 34 of 36 side by side with simulated sandboxes.
Each failure was the limit of 6 s on the p99 of a create: 9.9, 7.1 and 6.7 s. Nothing was refused, lost or run twice.

**Cause.** It is not proven. In the four histories that were read, every create that timed out was sent in the delay's first 6 s. They are mostly of two kinds.

- Those sent 1 to 2 s into the delay are nearly all of one worker, which is no witness. That worker's next creates end together, 8 s into the delay, so something held them and then let go.
  A guess is its one connection to the relay: when the round trip jumps to 1.9 s, TCP times out several times and shrinks its window. No packets were captured.
- Those sent 3 to 4 s into the delay are of several workers, and most of their keys were also being sent by another call. A key that splits the votes needs a sixth hop, which leaves 0.3 s.

**Mend.** None has been tried. First look at that connection's window and retransmissions in a run that fails.

**Test.** The scenario itself, unchanged. Many runs side by side, with `--runtime simulated --keep`, give a failure within a minute.
