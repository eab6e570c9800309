# A stream could take the internal stream's name

**Found by** the tester of the operator's tools (a model). After `stream create __sessions`, `shards` listed `__sessions/0` twice, and `node move` moved the internal shard.

**Cause.** The check for an existing name ignores the internal stream.

**Fix.** The controller refuses that name from rules version 6 on, so earlier entries replay unchanged. A stream that already has the name keeps it, and the ambiguity.

**Failed attempt.** The first fix used rules version 5, which be27a1b2 already wrote. Its tester (a model) replayed such a log: the creation was refused, later stream ids shifted,
and another topic served the refused stream's records. A log in which that first fix, which was never released, refused the name now replays with shifted ids in the same way.

**Tests.** In `StreamRulesTest`, `shouldValidateWithoutCreating` and `shouldReplayEarlierCreationWithReservedName`.
