# 170: Creating a stream silently stopped a shared subscription

**Found by** the tester of access control (a model). A member of `$share/dashboard/site/#` got 0 of 20 messages, and no error, once a stream
that it may not read had taken `site/{key}/door`.

**Cause.** A member takes leases only while its whole filter is allowed, and nothing told it when that ended.

**Fix.** Such a member is disconnected with 0x87, and its next SUBSCRIBE is refused. The group keeps the messages.

**Rejected.** Letting it take leases: the group's shard knows no topics, so the member would take messages that only other members may read.

**Test.** `AccessTest.shouldDisconnectMemberWhoseFilterReachesNewStreamWithoutRule`.
