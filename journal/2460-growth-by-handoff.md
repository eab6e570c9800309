# A stream grows by a hand-off that only the controller logs

**Problem.** `readings` could not gain shards, nor could a topic from `kafka-topics --create`, because it gets an MQTT template. With `murmur2 % n`,
a new count moves keys, and a key's shard holds its order, QoS 2 packet ids, client fences and retained messages.

**Rule.** A key has one owner at a time, the controller's log says which, and every reader finishes the former owner up to the hand-off offset first.

## Where the seal is

| Option | Outcome |
|---|---|
| The parent logs a seal, and refuses moved keys from then on | Rejected on paper. A seal cannot be undone, so a child that fails afterwards stops the keys until it returns. A restored controller that lacks the growth would meet a parent that refuses keys for ever. |
| The leader pauses in memory, and the controller accepts the hand-off only in that leader epoch | Chosen. A failover or a stalled child abandons the attempt. `KEY_MOVED` is answered only for a move that the metadata has, so the gateway always learns the target. |

The cost is that a parent which has sent `CompleteHandoff` stays paused, for all of its keys, until the controller answers.

## Publishes in flight

| Option | Outcome |
|---|---|
| Refuse them and close the connection, as the catch-all stream does | Rejected: it loses QoS 0 messages and disconnects every device with a publish in flight. |
| Gateways hold moved keys, and the parent waits for a grace period | Rejected: a new time window, and every pause lasts for all of it. |
| The refused operation moves to the child's channel | Chosen. All channels of a writer share one store, so the move relinks a slot. |

A QoS 2 publish can follow only if its session is open in the child. Opening it after the refusal would let one unavailable session shard block a
channel, so a gateway that knows of the split opens both shards first. One that did not know closes the connection with a retriable code.

## Consumer groups

A Fetch names no group, and OffsetFetch cannot wait: with an eager rebalance the Java consumer asks for parent and child in one request, so
`UNSTABLE_OFFSET_COMMIT` for the child would keep it from ever reading the parent. Withholding the child from a classic assignment means editing
the leader's opaque bytes and a second rebalance. Both were rejected on paper. A waiting offset per group works for both protocols and for
consumers that assign themselves. It does not help a group that is created later and replays the history.

Consumers look for new partitions every five minutes. A new leader epoch in each parent makes the Java consumer ask at once. I expected the same of librdkafka,
but a `kcat -G` group still lacked 150 of 600 readings 25 s after a split: it looks up the partition count only when it joins. The coordinator now also rebalances a classic group whose
assignment lacks the children, and kcat had all 600 within a few seconds of their publication.

## Retained messages

Copying them as records would show consumers duplicates. A table may already hold messages whose records retention has deleted, so the child
starts at offset 1,000,000,000 and numbers its inherited messages below that. The parent must keep its copies: a subscription from before
the split may scan it days later. An offset cannot tell such a scan from a later one if the parent is idle, so each scan logs the shard count that it started with.

## Commands

A producer with old metadata may retry a command in the parent after its next one has reached the child. No broker can know that the first exists,
and a batch cannot change its partition. So a stream that producers write and devices read is refused. The decision uses the facts of its moment:
a subscription or a producer that first appears within a metadata refresh after a split can still see that order.

## Evidence

Each rule was disabled in turn, and the focused scenario `growth` run for up to 150 seeds. With all rules, 600 seeds passed.

| Without | Failure |
|---|---|
| The pause of a hand-off | a gap in a key's sequence, in 2 of the first 9 seeds |
| The hold of a first publish | a key in two shards, in 1 of 150 |
| The drain of a channel | a publish overtakes a moved one, in 3 of 6 |
| The probe of the parent | a QoS 2 duplicate, in 2 of 6 |
| The copy of retained messages | a message is missing, in 5 of 8 |
| A scan's shard count | an outdated or repeated retained message, in 6 of 6 |
| `SplitOrder`; the waiting offset | a subscriber or a group reads the child first, each in 4 of 6 |

A later run of `scripts/benchmark dense --devices 3000 --rate 3000 --shards 12 --interference growth --interference-scale 4` split `readings` to 60 shards under its consumer groups, with a clean audit.
Its machine was saturated, so it gives no latency, and it had 38 unplanned elections. At 1,000 readings/s the audit was clean with none.
