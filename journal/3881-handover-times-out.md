# A handover of a busy session shard timed out on a slow link

**Found by** a model, as a lead in [2403](2403-open-leads.md). With 10 ms of delay and one entry per millisecond, no handover succeeded.

**Cause.** The leader waited until the successor had the whole log, but a session shard appends while it refuses writes. Only a demoted leader gave up waiting.

**Fix.** Since [2841](2841-handover-without-truncation.md) the successor takes the tail before it votes. So after 0.5 s, any leader resigns if the successor holds a committed entry from after the pause, and thus every accepted write.

**Cost.** None. Such a handover pauses writes for 0.5 s and succeeds, instead of pausing them for 1 s at each attempt.

**Test.** `ElectionTest.shouldHandOverThroughSlowLinkWhileStateMachineKeepsAppending`.
