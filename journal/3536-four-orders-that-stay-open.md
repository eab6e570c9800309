# A second look at four open bugs

Each recorded argument was checked for evidence that it had overlooked. These options were reasoned, and none was built. All four bugs have expected failures.

## `split-reorders-for-replay`

[3371](3371-reset-waits-for-parents.md) says that `earliest` and `latest` send equal requests. They do up to the OffsetFetch answer, and that answer decides:

- If it has no offset, the group's fetch is at an offset from ListOffsets, which names no group. It equals that of a reader outside any group, who may never commit, so holding it can stall that reader for ever.
- If it has an offset, the client applies its setting only after `OFFSET_OUT_OF_RANGE`. Sent late, that makes `latest` skip records. Sent at once, it leads back to the first case,
  except that the next ListOffsets of that connection could be attributed to the group. But that is an inference from a connection, a client with `none` gets an error for an offset that it never committed,
  and an application that asks for its committed offsets gets an invented one.

## `key-order-after-plain-increase`

[3373](3373-stale-producer-after-plain-increase.md) shows that the producer's side cannot decide. Nor can the subscriber's side:
to hold the added shard's records, or the first SUBACK, until no older batch can arrive, a broker needs a bound on that batch's delay. It waits in the client for up to `delivery.timeout.ms`, which no request states, and a refresh of metadata does not move it.
Dropping the older record by its timestamp would skip an acknowledged message.

## `split-empty-child-never-ends`

A consumer's position moves only by a record, an empty batch or a reset, and [3372](3372-old-consumer-below-empty-child.md) excludes each. What remains is to lower the end offset to the earliest one.
That puts the waiting offsets above the end, which Sarama resets too, and makes the latest offset decrease when a reset adds a lower waiting offset.

## `late-close-joins-transaction`

The argument in [3001](3001-late-batch-joins-next-transaction.md) is weaker than its place in the list claimed, so the row has moved to the open bugs, and has a test now.
The late batch equals a live one, but its connection differs: the producer has left that connection, and a transaction that commits has a live batch on a later one.

| Order of arrival | A broker could | Risk |
|---|---|---|
| The late batch follows a live one | Refuse a connection that is older than one which the producer has since used in this shard | A client that alternates between pooled connections is refused for good. |
| It comes first | Make the transaction abort if its first batch came on a connection from before the last abort, and a later one on another | A plain reconnect after an abort fails a correct transaction. |

Both need the order of connections in the shard, also through site ports, and a check with each stock client. That is the fix left to try.
