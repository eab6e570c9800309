# An old retained message followed an inherited reservation

**Found by** a model tester, as a regression of [entry 3424](3424-inherited-reservation-blocks-subscribe.md). A stream had taken a topic over from `mqtt`. After a failover and a repeated SUBSCRIBE, 12 of 12 devices got the new retained message and then the old one.

**Cause.** A scan waited only for a reservation in its own source. This scan was in the catch-all stream, and its check for superseded messages did not see the uncommitted record.

**Rule.** No scan that may have a topic's older message runs while the session has a reservation for that topic's stream.

**Fix.** `BacklogReader` also holds a scan of the catch-all stream while the session has a reservation in a newer stream. The check then sees the record. No format changes.

**Cost.** While that reservation's shard is unavailable, the scan waits, and so do the session's records of newer streams.

**Test.** `EntryReservationTest.shouldNotSendRetainedMessageOfCatchAllStreamAfterReservedOne`.
