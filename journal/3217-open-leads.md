# Open leads after the fixes of restores, splits, transactions, sites, outcomes and memory

Models found these, and none is fixed. Unless stated, they were not reproduced.

| Area | Lead |
|---|---|
| Wills | Each new session leader starts its inherited timers after 15 s, so three handovers delayed a will of 3 s to 36 s (reproduced; `leader-change-postpones-wills`). That wait also protects the CONNECTs of a gateway that is late. With [their reports](3210-deadlines-overtake-waiting-connects.md) it could end once every live gateway has a channel. |
| Simulator | A seed with the smallest `chunk_bytes` and no snapshot replayed one entry per read of 7 ms, and had reached 1,520 of 2,633 entries at the deadline of 29 s. It made steady progress, so the deadline is too short for that tuning. An earlier seed's [timeout during a replay](2403-open-leads.md) may be the same. |
| Operator's tools | Placement ignores stop leases. A local proxy can take a stop lease. `cluster init` on a gateway prints success. An abort whose retry gets 409 is not logged. One partition accepted no write with three links cut (seen once). |
| Outcomes | No gap marks presence that was switched off and on. A stalled lookup delays later outcomes. Keys of 18 KB become gaps. Commands sent while events were off can get true outcomes later. |
| Kafka clients | librdkafka's aborts ended in a fatal `INVALID_TXN_STATE` 7 times, probably after a lost AddPartitionsToTxn. Three of nine exactly-once pipelines stalled while a node was dead. librdkafka 2.0's batch `consume()` lost records in rebalances, on the release too; it was not compared with Kafka. |
| Memory | A Fetch that a site port forwards has no reservation. A marker search holds a permit for cold reads. |
| Before `finalize` | Fixes that need cluster version 4 are absent, so a tester still saw early wills, and sent shared commands that were reported as unsent. |
