# A restored stream refused a gateway's writes without end

**Found** by a model tester. After `onelog stream restore`, 16 devices got no acknowledgment, and health was healthy.

**Cause.** A gateway numbers its operations on the stream's new id from 0. The restore reset its end sequence, but not the sequence with which it had confirmed a rejection, so every batch passed for an overtaken one.

**Fix.** `RestoredStateCleaner` resets both.

**Test.** `StreamRestoreTest.shouldAcceptPublishesOfGatewayThatHadConfirmedRejection`.
