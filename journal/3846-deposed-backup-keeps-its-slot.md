# A backup that outlived its leadership kept its task slot for ever

**Found by** a random seed in which [a stream is deleted amid faults](3844-seeds-mix-features.md). One shard loop uploaded and backed up nothing for the last 90 s, and deleted streams stayed on its disks.

**Cause.** A leadership's first backup lists the store, and a cut writes its head, before it confirms the leadership. If that had ended meanwhile, the confirmation waited in a closed `LeaderState`, and was never answered.
The task kept one of its loop's 8 slots, and its reserved bytes. After lasting upload failures a loop runs one task at a time, so one such slot ended all its uploads until the node's restart.

**Fix.** `LeaderUploads.confirmLeadership` answers false once the leadership has ended, as its siblings do.

**Cost.** None.

**Test.** `UploadableLogTest`. It has not been shown on real processes.
