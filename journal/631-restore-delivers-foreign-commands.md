# After a restore, a device got another device's command

**Found by** the tester of the operator's tools (a model). Without authentication, 3 of 40 devices with an unacknowledged command got a command that was published
for another device after the restore.

**Cause.** The session shard's copy was newer than the stream shard's. An inbox referred to an offset that a new record had taken.

**Fix.** [The skipped offsets](630-restore-skips-new-messages.md) cover every inbox entry, queued record and lease, also of a stream that the session shard
no longer reads. The entry then finds no record, and is dropped as `deleted`.

**Tests.** Those of that fix. In the tester's script, no device then got a foreign command.
