# Repairs that could not be read back were repeated without end

**Found.** The tester of storage (a model) failed every segment read of a leader. It made about 100 repairs a second, served no cold record,
and was reported as healthy.

**Cause.** Every read error counted as damage to one range, and every reader repeats its read after a repair.

**Fix.** `ReadMonitor` records the first read of each file that a repair wrote. After 16 consecutive failures the disk is out of service and
the node stops, as after a failed write. That covers consumers, replay, catch-up and the scrubber in one place. A resignation would not do,
because the node would stay in sync and get the leadership back. If no replica can read, no repair succeeds and no node stops.

**Test.** `UnreadableFileTest.shouldFailOnlyIfRepairedEntriesStayUnreadable`. The tester's script reads 3,300 of 3,300 records, and health
names the dead node.
