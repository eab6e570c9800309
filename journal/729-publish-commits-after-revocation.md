# 729: A publish commits after its device's revocation

**Found by** a tester of the fixes (a model). In a five-node cluster, both followers of a shard were paused, a device published, and its gateway was killed.
`device revoke` succeeded 36 s later, and the record became readable when the followers resumed. With the gateway running, the command was pending.

**Cause.** [An expired lease](660-gateway-lease.md) replaces the gateway's confirmation, but says nothing of publishes that a leader has appended and not committed.

**Open** as `publish-commits-after-revocation`; time ran out before any attempt. Waiting for a commit in every shard would close it, but an unavailable
shard would then keep the revocation of every device pending.

**Test.** `ExpiredGatewayLeaseTest.shouldCommitNoPublishAfterExpiredLeaseHasConfirmedRevocation`.
