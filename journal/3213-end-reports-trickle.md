# After commits slowed down, wills waited for tens of seconds, and a planned stop lost them

**Found by** a model tester. With syncs of 50 ms, 1,161 of 3,000 wills were unpublished after 30 s, and a SIGTERM lost 2,279. The release takes 0.9 s.

**Causes.** The least round trip never rose under one leader, so slower commits counted as a queue, and the window stayed at one report. A stopping gateway did not send its queued reports.

**Fix.** A heartbeat waits for the leader's loop but for no commit. While it is prompt, the least round trip of the last second replaces the old one. The wait for a commit in progress is no queue either.
A stopping gateway sends all reports, and awaits their commit within its exchange timeout.

**Not measured.** The effect on the [congestion collapse](2840-congestion-collapse.md), where commits may be slow while heartbeats are prompt.

**Tests.** `OverloadTest.shouldWidenWindowAgainOnceCommitsStaySlow` and `shouldSendAllQueuedEndReportsBeforeStop`.
