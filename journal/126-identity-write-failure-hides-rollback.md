# A node kept acknowledging without writing its identity

**Found by** the tester who followed up earlier finds (a model). A copy of that node passed as current, and 100 acknowledged offsets were reused.

**Cause.** A failed write was only logged. The stored generation stayed at one that a witness knew, so the witness vouched for a copy of any later age.

**Fix.** Five failures in a row, about 0.5 s, stop the node, as a failed log store does. A write that blocks must not stop it, because shared
storage can stall all nodes at once. The node then announces that it is stalled, and a witness does not vouch for that generation.
A witness at first forgot this when it restarted, and now stores it in its identity file
(`DiskIdentityTest.shouldRememberBlockedIdentityWriteAfterWitnessRestart`, which was an expected failure).

**Tests.** `DiskIdentityTest.shouldStopNodeWhoseIdentityWritesKeepFailing` and `shouldNotVouchForNodeThatRanOnWhileItsIdentityWriteBlocked`
fail without the fix.
