# Losing a site stopped shards while replicas moved within it

**Found by** a model tester: during a drain, 4 or 5 shards had no leader 50 s after the loss of one site of three.

**Cause.** A replaced leader withholds its handover while its node sends the successor any chunk, so the ISR has four members for hours, not for the second that
[2281](2281-two-site-commits.md) assumed. Commits needed two sites, but elections counted nodes, and required three votes.

**Fix.** The rule: one class, `Quorums`, says whether given nodes, sites and links can elect and commit. Elections, accepted losses, resignations, repairs, stop checks and health use it.
An election is safe if the members without a vote could not have committed alone. The placement cannot prove that, because it may have changed since a commit,
so the leader records the `SiteRule` with the ISR (`ShardInfo.isrSiteIds`). It proposes a rule only when everything committed satisfies it, and obeys the recorded and every proposed rule.
An accepted loss or an identifier skip erases the rule. Five replicas in three sites now also elect without their two-node site.

**Rejected.** Only shortening the four-member state leaves a window, and a move that waits for a dead node keeps two members in one site for as long.
It remains as the fallback below cluster version 4: without a recorded rule, a replaced leader hands over although its successor is busy.

**Cost.** A component in `ShardInfo` and `IsrChange`, in cluster version 4. A shard with two members in one site evaluates each quorum twice.

**Tests.** `SiteTest` loses the site with three and with four members; `SitePlacementTest`. The model has the rules `SITE_QUORUM` and `SITE_VOTES`.
