# A will was discarded by outdated rules

**Found by** a review of the documented limits (a model). A rule was added while the session's leader was cut off, and the will that it allowed was lost.

**Cause.** `WillPublisher` took every denial for [final](165-final-refusals-by-stale-rules.md).

**Fix.** While the image is not up to date, a denied will stays in its session, so that this leader or the next one decides by current rules.

**Cost.** A connect of that client id, which would replace the will, is refused as busy meanwhile.

**Test.** `AccessTest.shouldPublishWillThatOnlyStaleMetadataDenies` in `session`.
