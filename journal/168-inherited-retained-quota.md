# 168: Superseded retained messages kept the quota of `mqtt`

**Found by** the tester of ingest (a model). After a new stream had deleted all 139 inherited messages, 60 of 60 attempts to retain another in `mqtt` were refused.

**Cause.** A deletion or replacement reached only the new stream.

**Fix.** A leader of `mqtt` with transferred topics asks their shards about 1,024 of its topics a second, and logs the removal of the superseded ones.
Asking from this side also covers the messages that were superseded before the upgrade.

**Test.** `RetainedTransferTest.shouldRemoveInheritedMessagesThatTheNewStreamHasSuperseded`.
