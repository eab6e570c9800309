# One start without the volumes refuted two intact disks

**Found by** the second tester of the operator's tools (a model). Two nodes ran for 5 s on empty directories, and no controller was elected after their volumes were mounted.

**Cause.** An empty directory announced a new voter id and a greater generation as soon as a majority answered. The real disks then counted as older copies.

**Fix.** An empty directory [waits as an older copy does](123-restore-of-rolling-backup.md), until the controller has a leader without it.
The first attempt did not let it join the cluster meanwhile, and so it could not help to isolate a diverged node.

The same tester unpacked a backup over the directories, and all voters discarded their votes. They now [keep them and name the fault](121-wrong-owner-discards-voters.md).

**Test.** `LostMajorityTest.shouldKeepVotesAfterStartWithoutVolumes` fails without the fix.
