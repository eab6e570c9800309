# `log verify` missed the zeroed end of a write-ahead log

**Found by:** the tester of the operator's tools (a model).

**Symptom:** `verify` printed "no damage" and `export` 1,000 of 2,000 records, both with exit code 0, although the node then found
all its logs damaged.

**Cause:** Only the node compared the end of the log with the durable position in its identity files.

**Fix:** The offline commands make the same comparison.

**Test:** `VerdictsIT.shouldNotVerifyLogThatIsOlderThanIdentity`.
