# One name, one path, one side

A comparison of the code with Kafka, Aeron and etcd found four structural faults. None changed an answer, so neither the
simulator nor the fault tests could have shown them.

## Names

`Operation`, `Request` and `ClientConnection` each named three classes, and `Section` named a part of four different frames.

| Before | After |
|---|---|
| `Section` | `ShardBatch` in streams, `RequestBatch` and `EventBatch` in sessions, an append in replication |
| `Leadership`, `Followership`, `Succession` | `LeaderState`, `FollowerState`, `LeaderTransfer` |
| `Chunk` | `MessagePage` in sessions, `CompactedChunk` in streams |
| `Operation` | `WriteOperation`, `SessionOperation`, `AccessOperation` |
| `Request` | `KafkaRequest`, `SessionRequest`, `ApiRequest` |
| `ClientConnection` | `KafkaConnection`, `MqttConnection`, `SessionConnection` |
| `ShardState` | `StreamShardState`, `SessionShardState` |
| `askNodes`, `Answer` | `queryNodes`, `QueryResult` |

`MessageRange` was tried for `Chunk` and dropped, because a filter queue already has ranges. The codecs use type ids and the
order of components, never a name, so no format changed. Settings do take their names from record components, so
`chunk_bytes` stays, as does the metric `onelog.stream.refused.sections`. `ArchitectureTest` now refuses two top-level
classes of one name in the broker. Earlier entries of this journal use the old names.

## Packages

What only a storage node runs is under `stream.server` and `session.server`. `shouldKeepGatewayOnClientSide` forbids the
rest to use it, replication or storage. On its first run it found `StartTime`, which lay among the gateway's messages and
read a stream shard's `ClockStamp`. Separate Maven modules would let the compiler check the same rule, but every node runs
one distribution, so they would save nothing; they were not built.

The leader of a session shard is split into `connection`, `delivery`, `sharing` and `retention`. These packages still refer
to each other: an `Attachment` is an `InboxOwner`, and the `Dispatcher` sends to attachments. They group by job, and are not layers.

## One path for a stream shard's changes

Each change was written twice: a method that changed the leader's state and logged it, and a case of the decoder. The two
already differed. A release of packet id 0 was logged by the leader and refused by the decoder, and a release of a free id
trimmed a set on the leader only.

| Option | Assessment |
|---|---|
| A record per change, as in sessions | Allocates twice per QoS 2 publish. Not built. |
| Apply the entry when it is flushed | A later operation of the same entry must see the earlier ones. Not built. |
| Decode from the entry's buffer | Entries come from a pool, so each needs a new reader, or an idle shard keeps a large buffer alive. Not built. |
| Encode into 256 bytes per shard, copy to the entry, decode (chosen) | No allocation unless the change is larger |

The log and the snapshots of 5,000 random entries were the same bytes before and after. Holding and releasing one packet id
among 16,384 sessions takes 88, 127 and 132 ns of CPU, against 26, 30 and 38 ns at 678c74c (alternating, on a busy machine).
So a QoS 2 publish costs its leader up to 0.1 µs more. QoS 0 and 1 log one change per shard batch, not per reading.
`shouldNotAllocateForQos2Publish` checks the allocation. An idempotent Kafka batch creates its descriptor twice.

## The HTTP server

The JDK's server has no hook between accepting a connection and its first request, so a relay stood in front of it
([journal 23](23-access-rules.md)). That hid the client's address, opened a second port, and took three descriptors and
two threads per connection. Counting handshakes needed a wrapper of `SSLEngine`.

Netty's codec replaces both, on one thread of its own, so that liveness still does not depend on the main loop. Jetty was not
tried, because Netty is already shipped. `HttpObjectAggregator` was rejected, because it buffers a body before its request is
authenticated. Each connection has a virtual thread that pulls decoded parts, and the socket is read only while it waits.
Throughput was not measured; no reading passes through this port.

Three behaviors of the JDK's server had to be rebuilt:

- It allowed 200 header fields. Netty limits only bytes, and 64 KiB of empty fields would take megabytes of heap (reasoned).
- It read one pipelined request at a time. Netty decodes all that one read holds, so 128 may wait.
- It sent a TLS alert at the request timeout. `TlsIT` failed without it. Closing through the `SslHandler` was the first guess, and
  was not enough: the engine sends no alert unless its handshake has begun, so it now begins when the engine is created.
