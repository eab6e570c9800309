# 01: MQTT delivery guarantees on an in-sync-replica log

## The problem

MQTT defines its guarantees between a client and one server that never forgets. An in-sync-replica
(ISR) log forgets on purpose: whatever was appended but not committed may be truncated after an
election. Every MQTT acknowledgment is a promise by which the other side deletes something, so each
one has to wait for exactly the state that replaces what is deleted. Waiting for less loses or
duplicates data. Waiting for more costs a commit per reading.

The rules below were checked against sections 3.1, 3.2, 4.3, 4.4 and 4.6 of MQTT 3.1.1 and 5 as
quoted in the design's protocol notes, and against the replication failures catalogued there
(KIP-101, 207, 279, 320, 360, 497, 841, 903 and 966).

## An append has three outcomes

A request ends as *committed*, *refused* or *unknown*. Unknown is the normal result of a failover:
the entry may be on the next leader, or may not.

- **At least once** survives unknown outcomes by resending, and pays with duplicates. If the resend
  were left to the device, every leader change would disconnect and duplicate for the whole fleet.
  So the gateway is an idempotent producer: it numbers its records per shard, keeps them until they
  commit, and resends them to the next leader, which knows from its log which numbers it has.
- **Exactly once** needs the record and the memory of having written it to share one fate. They are
  therefore one log entry: truncation removes both or neither. A session store beside the log would
  need a two-shard transaction per reading.
- A duplicate that matches an uncommitted original is not yet a success. Its acknowledgment waits
  for the original's commit, and all waiters fail when leadership ends.

## What must be committed before each packet

Committed means synced on two members of the ISR, in the leader's epoch.

| Before the broker sends | Committed | What breaks otherwise |
|---|---|---|
| PUBACK, Produce reply | the record, with its producer sequence | loss |
| PUBREC | the record and (session, packet id), in one entry | a duplicate, if the id is stored later |
| PUBCOMP | the release of the packet id | loss: the device reuses the id, and the next leader takes the new reading for a duplicate. The DUP flag is no defence, because the new reading may itself be a resend |
| first QoS 2 append of a session to a shard | that the session uses the shard | PUBREL has no topic, so after a reconnect nobody would know where to release the id |
| CONNACK | the session, its connection epoch and will | two gateways both own the session |
| SUBACK | the filter and its start offsets | a skipped message |
| outbound PUBLISH | the inbox reference, which fixes the packet id | the resend uses another id, so the device sees two messages |
| outbound PUBREL | that PUBREC arrived | PUBLISH is resent after the device released the id |
| reuse of an outbound id | the end of its previous exchange | a duplicate |

QoS 1 thus costs one commit and no session write, and QoS 2 two commits in the message's own shard.

## Departures from the starting design

1. **One main loop per node, not one per group of shards.** Work on the storage side is per batch,
   about 500 commits a second whatever the rate, while socket work is per reading. So gateways scale
   by threads, and everything else shares one thread and calls directly. That removes a cross-thread
   protocol between Fetch, the router and the replicas, on hardware where a wake-up costs more than a
   reading. The limit is the bandwidth of one thread per node.
2. **One entry format in the write-ahead log, the segments and the replication stream.** The design
   kept Kafka batches back to back with state changes beside them, for `sendfile`. Two measurements
   and one requirement spoke against it. `fio` wrote 200 MiB/s through the page cache at 94% of a
   core, against 1,728 MiB/s with O_DIRECT at 22%, so the page cache is the wrong tail cache here.
   And a damaged segment must never be served, which means reading it into the process to verify its
   checksum. With one format, catch-up and repair are copies of byte ranges.
3. **Fences are created and removed by the session's shard.** The design lets the first append
   create a connection-epoch fence and collects it "once no older sender can reach the shard". Knowing
   that needs a barrier over all gateways, including their CONNECTs in flight. Instead a stream shard
   refuses QoS 2 from a session that it does not know, and only the session shard's leader opens and
   closes that state, fenced by its leader epoch. A late packet cannot recreate anything, so
   collection needs no timer. The price is one more commit, once per session and shard.
4. **QoS 1 creates no fence.** A late QoS 1 record from a frozen gateway is a duplicate of one that
   the device has resent, which at-least-once allows. Sessions that end with their connection
   deduplicate QoS 2 in the gateway's memory, so random client ids leave no state in stream shards.
5. **No stored outcome per record (wrong, and withdrawn).** The only per-record refusal is a fence,
   and fences only rise, so it seemed that a resent record that is not fenced now was not fenced then.
   But closing a session removes its fence, and a refused QoS 1 record would then be acknowledged. The
   shard stores its refusals, as the design said; see [05](05-publish-path.md).
6. **Older disks are recognised by a generation, not a boot count.** A copy taken while the node runs
   has the current boot count. So the identity file carries a generation that rises twice a second and
   that the voters remember. No scheme is exact: a node rolled back to before an entry, while the only
   other holder is down and nobody else heard of it, looks like a node that crashed earlier. Elections
   therefore also wait for every live ISR member, not only for the minimum of |ISR| - Q + 1.
7. **An own MQTT codec.** Netty's allocates a message, a topic string and a properties object per
   packet and needs a pipeline per connection, which the simulator does not have. It serves as the
   reference in tests instead.
8. **Two more modules.** `core` holds the injected interfaces and `stream` holds the stream shard's
   state machine, so that the Kafka front end does not depend on MQTT sessions.
9. **Borrowed buffers instead of reference counts.** Every `write`, `send` and `append` copies before
   it returns. A copy of a reading takes tens of nanoseconds beside some 10 microseconds of kernel
   time, and no state machine can leak or double-free. The simulator overwrites each borrowed buffer
   after use.
