# A connection publishes only to streams that its session shard knows

**Problem.** A device published to a new stream, and reconnected to a gateway that lacked that stream. If the catch-all leader lacked it too, the next message went below
the [hand-off](2461-takeover-without-timers.md), and subscribers got it first.

**Rule.** The session shard is the only party that both connections meet. Its leader knows every stream that a connection has published to, and tells the next connection's gateway.

| Option | Outcome |
|---|---|
| A new stream waits for the hand-off of every catch-all shard | Tried earlier and dropped: a catch-all shard without a quorum stopped all publishes to new streams. |
| The old gateway reports its metadata version when the connection ends | Incomplete: a gateway that dies reports nothing, and its version can rise at any time. |
| Each CONNECT reads the controller | Complete, but no device could connect without the controller. |
| The leader announces `nextStreamId` on each channel. A gateway uses a stream only below that, and a new connection uses the catch-all stream only once its gateway has reached it. | Chosen. It needs no log entry and no quorum: a leader announces only from an image that names it, so every later election follows that image. |

**Cost.** One event per channel and creation, and two comparisons per publish. A publish that beats the announcement waits 250 ms. While a session shard has no leader, its connected devices
cannot publish to streams that were created meanwhile. A new connection on a gateway with older metadata than the leader waits with its catch-all publishes.

**Evidence.** The focused scenario `stale-gateway` passed 60 seeds. Of 40, 2 failed without the first wait and 8 without the second.
Its first version had one session shard, whose leader also led the catch-all stream, so no seed needed the second wait.
