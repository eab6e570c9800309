# An old retained message followed a child's newer one

**Found by** a model tester. A subscriber behind a filter queue ended with the old value of 910 of 1,200 topics.

**Cause.** A cursor that waits for a queued record did not count as older, so that no queue could wait for it. With the scan, the first queued record and the hand-off at one offset, nothing else counted either.

**Fix.** Such a cursor always blocks the child, whose queued records then become a cursor. It is ignored only in the question whether the queue may advance. `TakeoverOrder` had the same condition, and both now share one function.

**Test.** `SplitStateTest`.
