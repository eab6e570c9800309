# Commands of a producer with a slow clock were acknowledged and dropped

**Found by** a reviewer of cluster time (a model): a producer 6 hours behind, with an expiry of 15 minutes, saw no error and reached no device.

**Cause.** Expiry counts from the producer's timestamp, and only the delivery checked it.

**Fix.** The shard's leader refuses a new batch with an expired record, if that is retained or the stream has subscribers. `UnreadRecordGuard`
knows those streams from the session shards' answers and read intents, which now go to every storage node. While a session shard has not
answered for the stream, the error is retriable. A retry of a stored batch still succeeds.

**Failed and rejected.** [Counting from the append](45-regression-evidence.md) ran retried commands after their deadline. Refusing every
expired record would stop backfills and mirrors that no device reads.

**Cost.** A backfill of expired commands into a subscribed stream needs the header `onelog.backfill`.

**Limits.** A clock that is behind by less than the expiry shortens it, since that equals a delayed request. A node that has missed the
intent of a stream's first subscription learns of it at its next query, within a minute.

**Tests.** `AppendTimeTest.shouldNotAcknowledgeCommandThatHasExpiredOnArrival` and `StreamSettingsIT.shouldExpireCommandByProducerTimestamp`.
