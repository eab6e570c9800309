# A short backlog search waited for other sessions' passes

**Found by** the simulator: seed 112 on ae19c9ed, with replies of 512 bytes, inboxes of 2 and one read in flight. A viewer 85 offsets behind got one message every 2 to 9 s.

**Cause.** [Searches of under 4,096 offsets share a scan](100-backlog-scans-starve-commands.md), on the assumption that one read covers them. When messages fill the replies, a pass takes hundreds of reads.
The viewer got one inbox per pass, and each pass began at three sessions that were up to 400 offsets behind. The suspected relays had no part in it.

**Rule.** A session waits for another's pass only where sharing saves many reads. Up to four short searches of a source get a scan each, and the scans alternate read by read.
Once the first scan holds four searches, it takes all further ones, so a mass resume still shares one scan.

| Rejected (reasoned) | Why |
|---|---|
| Measure the length classes in reads | The lengths 85 and 400 would still share a class. |
| End a pass after one second | The viewer would get one inbox a second. |

**Result.** With the change enabled from the last repair on, that seed passes, and the viewer gets about 5 messages a second. The cost, up to four passes over 4,096 offsets instead of one, was not measured on real processes.

**Test.** `BacklogScanFairnessTest`.
