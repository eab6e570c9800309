# A retained message replaced during a slow scan: a failed attempt

`retained-replaced-during-slow-scan` stays open; see entry 566.

**Attempt.** `ReplacedMessages` recorded the offset of its last eviction, and a scan that had started before it got the topic's current message in place of the evicted one.
The bug's test passed, because it only counts deliveries with the retain flag. But with a topic replaced by `second` and then `third`, the subscriber got
`third`, `second`, `third`: a duplicate and a reordering, which is worse than the bug. A topic that was deleted meanwhile still had no retained delivery.

A fix needs the old content on every replica. Logging it with its replacement was not built, for lack of time.
