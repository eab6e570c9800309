# An HTTP read on a deposed leader reported a false end

**Found by:** the tester of request histories (a model).

**Symptom:** A leader that was cut off returned 10 of 20 acknowledged records with `is_at_end`, on which `tail --exit-at-end`
exits.

**Cause:** The scan trusted any replica that believed that it led.

**Fix:** A scan reports the end, or resolves an offset relative to it, only after a quorum has confirmed the leadership.

**Test:** `VerdictsIT.shouldReadEveryShardButReportNoEndWithoutQuorum`.

**Cost:** A round trip per shard and page.
