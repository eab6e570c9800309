# A reserved QoS 2 command arrived twice after a failover

**Found by** a tester, as a regression of [entry 3420](3420-overlapping-commits.md). A hub with a No Local subscription got one command under two packet ids after one kill of its session's leader.

**Cause.** The hub's own record logged nothing, so the cursor stayed below it. The new leader routed it again, and it canceled the inherited reservation, which had been sent.

**Rule.** Every leader decides a sent reservation from the same records and subscriptions.

**Fix.** The log entry of `ReserveEntry` also moves the cursor to the position, through a `Route` without recipients. No format changes.
Reading showed a second way: a leader inherits a reservation, applies an UNSUBSCRIBE, sends the entry, and loses the UNSUBSCRIBE. So an inherited entry is now sent only after its routing is committed.

**Cost.** One small operation per reservation whose source has advanced since its cursor, which was not measured, and one commit for an inherited entry.

**Tests.** In `EntryReservationTest`: `shouldNotRepeatCommandAfterEarlierRecordThatLoggedNothing`, `shouldKeepInheritedReservationWhileItsRecordMayCommit`, and the random failover test, which now has the device's own records.

**Also checked:** a cancellation cannot break the rule of [entry 3505](3505-resend-with-held-packet-id.md). The record gets a new sequence, which passes `PacketIdConfirmer` like any other, and the canceled one is never published.
If a failover revives the entry, it also loses each later `ConfirmPacketIds`, and the gateway forgets its pending PUBRELs at the replay. `shouldFreePacketIdOfEntryThatReplacesCanceledOneAfterLoss` passes before and after these fixes.
