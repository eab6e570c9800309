# Focused scenarios

**Problem.** The random scenario's checkers reject every loss, so no seed could accept one. Chunks, unreadable spans, a restored controller and the reports of unread records had no checker.
Neither had the connection states, read intents, the replication factor or unaltered topics, and `AgeChecker` had never been seen to fail.

| Option | Verdict |
|---|---|
| More phases in the random scenario | Every checker would need an exemption for the loss, and every seed's course would change. |
| Module tests | They existed, with one shard loop, and missed [a crash](2222-added-shard-stops-its-nodes.md). |
| **A short seeded scenario per rule, on whole nodes** | Chosen. A seed costs about 1 CPU-second. |

**Each fails without its fix.** The focused counts are of 10 seeds of that scenario, just before commit 99888e6c.

| Disabled | Checker | Failures |
|---|---|---|
| Expiry from the append | `AgeChecker`, random seeds | 0, 1 and 9 of the first 10 |
| Steps are excluded from elapsed time | `AgeChecker`, random seeds; `clock-steps` | 1 of 100 (seed 23); 9 |
| A will waits for its connection's drain | `connection` | 5 |
| A new leader ends the connections of a lost gateway | `connection` | 1 |
| A gateway drains its input at a takeover | `connection` | 5 |
| Spans are reported; every replica is asked first | `unreadable-span` | 10; 6 |
| Chunks are recovered without their pass's result | `last-copy` | 10 |
| Forgotten nodes are registered; log generations | `restored-controller` | 10; 10 |
| The replication factor outlasts the formation | `replication-factor` | 10 |
| Read intents are saved; they release other streams | `read-intents` | 10; 10 |
| Only a ready leader counts a removed group | `unread-reports` | 7 |
| Control characters are refused; a copied `mqtt.topic` is ignored; a resend is unaltered | `unaltered-delivery` | 10; 10; 10 |

**What failed.** `last-copy` first passed without the fix, because it damaged the log-start entry instead of the result. `connection` missed the drain until some connections sent 80 messages.
It still misses a gateway that skips `DRAINING_WRITES`. The token of a tail search has no checker, because the simulator has no HTTP API.

**A limit that it showed.** After an accepted span, only the leader holds the replacement until the followers read that span. If the leader's disk is lost first, a new replica stops at the damage again.
