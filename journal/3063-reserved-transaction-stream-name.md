# A stream could be named `__transactions`

**Found by** a model tester: `stream describe` then mixed the user's shards with the internal ones.

**Cause.** Only `__sessions` was reserved.

**Fix.** From cluster version 4 on, the controller refuses both names. An existing stream keeps its name.

**Test.** `StreamRulesTest`.
