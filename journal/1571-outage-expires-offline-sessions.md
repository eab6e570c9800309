# A storage outage expired the sessions of devices that had just disconnected

**Found by** a developer (a model), with a variant of [the tester's script](1524-storage-outage-expires-sessions.md). Twenty devices with a session expiry of 10 s closed their sockets
1 s before two of three storage nodes were killed for 25 s. They retried throughout, and all lost their sessions. Release dc5d4cc kept all 20.

**Cause.** A resume [applies an overdue expiry](217-failover-cancels-due-will.md), and credits only the wait of the latest CONNECT. The shard never sees the earlier attempts.

**Fix.** No session expires after its shard's outage or change of leader until its own interval or the grace period has passed, whichever is shorter (`ExpiryDeferral`). Wills do not wait.

**Tests.** `OutageExpiryTest.shouldDeferExpiryOfDisconnectBeforeOutage` fails without the fix. `shouldExpireSessionDespiteRepeatedOutages` checks the bound on the deferral.
The variant of the script now keeps all 20 sessions, in one run.

**Cost.** A device that stayed away can resume an overdue session in those seconds too, even after a planned change of leader.

**Limit.** A device that returned later than that still had the outage counted, until [shards measured their outages](1600-shard-outage-counts-toward-expiry.md).
