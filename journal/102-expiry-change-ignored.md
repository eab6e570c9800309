# A changed message expiry missed cached messages

**Found by** the tester of delivery (a model). Twenty commands waited for a connected device while the stream's expiry changed. After
a raise all were dropped as expired, and after a reduction all were delivered late.

**Cause.** The source copied the stream's default into each message that it scanned, and the session leader cached that copy.

**Fix.** Messages travel and are cached with only their own expiry. `Dispatcher` and `ExpirySweeper` add the current default when they
decide. That also covers a read that is in flight during the change.

**Test.** `BacklogTest.shouldApplyChangedDefaultExpiryToCachedMessages`.
