# A rolling restart revived expired sessions

**Found by** the tester (a model) of the deferral: [24 and 76 of 400 expired sessions resumed](1441-leader-changes-defer-expiry.md).

**Cause.** Each new leader deferred every expiry by up to 15 s, however short the outage was.

**Fix.** A session's deferral is no longer than the [measured outages](1600-shard-outage-counts-toward-expiry.md) that began before its expiry. A handover of under 1 s is no outage.

**Tests.** In `OutageExpiryTest`, `shouldExpireSessionDespiteChangesOfLeader` and `shouldNotExcludeOutageThatFollowsUnloggedExpiry` fail without the fix.
The tester's script then resumed 0 of 400 sessions.

**Limit.** The whole deferral still applies before the clocks agree, and to a disconnect that precedes the shard's first heartbeat, as after an upgrade.
