# The end of a session with a full inbox turned outcomes into a gap

**Found by** a model tester. Of 4,000 commands with 256 bytes of correlation data, 458 were only counted after a Clean Start.

**Cause.** All events of one operation share an entry, which takes 1 MiB of them.

**Fix.** Once half of that is used, an outcome omits its command's details, and the forwarder [looks them up](3805-unreadable-command-blocks-outcomes.md). No format changes.

**Limit.** With a client id of over about 100 bytes, a full inbox can still exceed the entry.

**Cost.** Those outcomes need the cache or a read.

**Test.** `FinalOutcomeTest.shouldReportWholeInboxOfEndedSessionDespiteCorrelationData`.
