# 162: Subscribers skipped messages that followed the deletion of `commands`

**Found by** the tester of delivery (a model). After `stream delete commands`, 7 to 78 acknowledged commands in `mqtt` were never delivered.

**Cause.** A session shard began to read `mqtt` at the commit offsets of a later barrier. A shard that read `mqtt` already skipped them too
while its metadata lagged, because its polls lacked their keys.

**Fix.** Each shard of `mqtt` logs its offset when it learns of the deletion (a new state change, type 46), and takes no batch from a gateway
that knows of more deletions. Session shards start there, and keep the deleted stream's cursors until they have. A poll's reply says how many
built-in streams its source knows to be deleted, and a receiver that knows fewer discards it. A SUBSCRIBE repeats its barrier after such a
deletion, and the voters no longer rule out a retention hold on `mqtt` for a session shard that read the deleted stream.

**Rejected.** Starting at offset 0 is exact, but scans all of `mqtt` before any delivery.

**Tests.** `TopicTransferTest`, and `StaleGatewayTest` for the logged offset.
