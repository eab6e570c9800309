# The manual contradicted itself in 26 places

**Found by** a model reviewer, who listed the promises of each page. The manual has been rewritten since, so each was compared with the present pages and the code.

**Cause.** A promise and its exception were on different pages. The rewrite removed some exceptions from the text without removing them from the code, and dropped two promises.

**Rule.** The stronger promise stands unless it is impossible. Where the code does not keep it, the promise stays, and the [known issues](../docs/reference/known-issues.md#other) have a row.

| Result | Subject |
|---|---|
| No longer contradictory | Early session expiry (one case remains, as a [limit of the fault model](1570-isolated-disconnect-publishes-will.md)); listing devices and credentials; `accept-loss` and `start-without`; two targets for a failover |
| The text was imprecise | MQTT 3.1 and the code 0x84; the origin of a publish's expiry, which MQTT prescribes; outcomes in a shared subscription; an expired QoS 2 message; 5 to 15 s for a preferred leader; authentication on loopback and `/health/stop-lease`; a marked copy that starts alone; a refusal without CONNACK; 0x89 after 15 s, which a gateway learns only once it is back in contact |
| The stronger reading is impossible | Offsets without gaps, because Kafka's markers and aborted records take offsets. No wait for another site, because a commit needs two. `/v1/health` on a node without users, because it cannot authenticate the caller. |
| The promise is restored | Each key's order through a split, for subscribers and for groups with an offset in the parent. Later groups remain a known issue. |
| **Open**: the code does not keep it | Seven days for a transactional producer; the original offset of a retry whose record is deleted; no effect of a producer's clock on retention (this promise is restored too); a retained deletion while `mqtt` is unavailable; unaltered properties; an open transaction's delay of other streams' messages; two minutes for a restored stream; a replica in each site after a manual move; `describe` on one stream, group or transactional id over HTTP |

The last two were seen on a cluster of six nodes, `describe` for a stream only. The others were read in the code or the pages. None of these rows has an expected failure yet.
The p99 of 200 ms for an outcome also stands. The page had also given a measurement of 217 ms, which this check did not repeat.

**Test.** `DocumentationTest` checks only the links. **Cost.** None.
