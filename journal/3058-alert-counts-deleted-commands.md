# No alert fired when commands were deleted unread

**Found by** a model tester: health named the device, and no alert was pending.

**Cause.** The alert's counter took only groups' positions, and health also those of sessions.

**Fix.** It takes both.

**Test.** `RetentionTest`.
