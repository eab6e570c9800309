# The tiering checker took an upload backlog for a stall

**Found by** the simulator: seed 46 on e7066f3b reported objects that no log needs.

**Cause.** Since [a restore is one cut](2700-restore-one-cut.md), deletions await the next cut, which awaits every shard's upload backlog. The delivery events had a backlog of 450 KB, and ranges of 2 KiB.
It shrank steadily, to 82 KB at the timeout, but the checker saw progress only in the streams whose clients stop.

**Change.** The timeout also restarts when any shard uploads records that were committed when the wait began. Later records do not count, and the limit on the whole wait is unchanged.
