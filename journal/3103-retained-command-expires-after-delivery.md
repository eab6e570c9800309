# A delivered retained command expired at each reconnect

**Found by** a model tester. After the stream's default expiry, each SUBSCRIBE gave an `expired` for a command that the device had acknowledged.

**Cause.** A retained scan adds an inbox entry, and every end of an entry logged an outcome.

**Fix.** The entry of a scan has an outcome only if it reached a gateway's socket or may have. That also covers its session's end and its stream's deletion.

**Cost.** None.

**Test.** `FinalOutcomeTest.shouldReportRetainedCommandOnlyWhenItIsSent`.
