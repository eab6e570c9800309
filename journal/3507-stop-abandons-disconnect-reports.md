# A stopping gateway did not await the reports of normal disconnects

**Found by** a model, by reading ([3230](3230-testers.md)). Reproduced in the session module's simulation only.

**Cause.** [Entry 3213](3213-end-reports-trickle.md) made a stop await the queued reports of lost connections. Those of a DISCONNECT and of the release itself bypass that queue, and got only the trailing 100 ms.
If the shard's leader failed then, the report was lost with the process, and the will of a device that had disconnected normally was published.

**Fix.** `flushEndReports` is true only once the channel has no connection whose end is unanswered.

**Cost.** While a session shard is unavailable, a stop takes up to the exchange timeout.

**Test.** `OverloadTest.shouldAwaitReportOfNormalDisconnectThroughFailoverBeforeStop` failed before the fix.
