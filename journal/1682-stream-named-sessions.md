# A stream could take the internal stream's name

**Found by** the tester of the operator's tools (a model). After `stream create __sessions`, `shards` listed `__sessions/0` twice, and `node move` moved the internal shard.

**Cause.** The check for an existing name ignores the internal stream.

**Fix.** The controller refuses that name from rules version 5 on, so the entries of earlier releases replay unchanged. A stream that already has the name keeps it, and the ambiguity.

**Test.** `StreamRulesTest.shouldValidateWithoutCreating`.
