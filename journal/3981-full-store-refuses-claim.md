# A full store could not collect a deleted stream

**Found by** a model, by reading [3730](3730-stream-restore-races-collector.md), before any release had it. Earlier builds write nothing between an expired marker and the deletion.

**Cause.** The collection needed to write its claim, which a full store refuses.

**Rule.** Freeing the store needs no space in it.

**Fix.** After the claim has failed in three collections in a row, the collector lists the marker again, and deletes without a claim.
A claim by deletion was rejected on paper: the only objects to delete are the heads, which a concurrent restore needs.

**Cost.** A full store is freed two collection intervals later than before 3730. Without a claim, the second race of 3730 is possible again:
it needs a restoring node whose time is three collection intervals behind, between the collector's last listing and its deletion of the heads.

**Remains.** As in every build, a stream that is deleted after the store has filled gets no marker until there is space.

**Test.** `StreamRestoreTest.shouldCollectDeletedStreamInFullStore` failed before the fix.
