# Devices whose only gateway was cut off lost their sessions

**Found by** the tester (a model) of [an attempt to fix late disconnects](1595-late-disconnect-extends-expiry.md). A gateway was cut off for 12 s, and its devices, with an expiry of 8 s,
retried there throughout. None of 20 kept its session and its acknowledged command, in two runs. Before that attempt, all did.

**Cause.** The attempt assumed that a device can resume at another gateway whenever its shard is available.

**Fix.** The attempt is undone: the whole age of a disconnect's report extends the expiry.

**Cost.** `late-disconnect-extends-expiry` applies to a cut-off gateway too.

**Test.** `OutageExpiryTest.shouldKeepSessionWhileOnlyGatewayIsPartitioned` fails with that attempt.
