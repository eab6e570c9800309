# A gateway's well-formed messages could stop storage nodes

**Found by** `GatewayMessageRangeTest`, which a model wrote for the gap that [3700](3700-gateway-key-writes-as-another-node.md) names. In a simulated cluster under load, it replaces single fields of a gateway's
real messages, and generates messages of every type that a storage node accepts from a gateway. It finds the types from the registered handlers, so a new one is included.

| Value | Effect on a storage node |
|---|---|
| `UseShard` with a negative or huge index | An exception, or `OutOfMemoryError`, after the request had been committed |
| A publish with a packet id above 65,535, or with a connection epoch below 1 | The leader's own state change was refused by its decoder |
| A will with a QoS above 2 | An exception in the record's encoder, after the commit |
| Strings above MQTT's 65,535 bytes in a CONNECT | An entry above half of the simulator's small write-ahead log |
| `OPEN_SESSION`, `CLOSE_SESSION`, `RESERVE_WILL` and `RELEASE_WILL` (by reading) | No stop, but a gateway could change the fences that only session shards may |

**Rule.** A value that a gateway's own decoder cannot produce is dropped before a handler sees it.

**Fix.** `GatewayBatchCheck` checks each operation, and `RequestRanges` each session request. No format changes.

**Result.** Before, about 3 of 100 seeds failed, and a longer run ended with the `OutOfMemoryError`. Afterwards none of 650 did. The test runs 8, so `GatewayBatchCheckTest` and `NodePrivilegeTest` have the values themselves.

**Not covered.** A search is no proof, so the manual still says that a stolen key may stop nodes. These were seen by reading:

- A will whose many user properties exceed half of a write-ahead log that is configured below 64 MiB.
- A connection epoch far above its session shard's raises that shard's floor in a stream shard, which then refuses its devices.
- `UseShard` may name any number of streams that do not exist.
