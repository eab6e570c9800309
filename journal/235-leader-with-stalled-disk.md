# A shard leader with a stalled disk kept leading

**Found.** The tester of storage (a model) blocked all I/O of a leader. After 90 s it still led, and a consumer had read none of 1,100 cold
records.

**Cause.** A disk counted as stalled only while nothing committed, but two followers commit without the leader. Reads had no timeout.

**Fix.** A leader also resigns when its disk lags 3 s behind the commit index, or when one read has run for 10 s. The first rule compares
the disk with its peers', so a cluster whose disks are all slow keeps its leaders. We did not use the 1 s of a blocked commit, because
writes continue meanwhile and a busy disk would often exceed it.

**Test.** `LeaderProgressTest`, also for a disk that is only slow.
The tester's script now reads every record 18 s into the stall; it writes only every 15 s.
