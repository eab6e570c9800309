# A failing search for record ends blocked those of later splits

**Found by** a model tester, as a lead ([3603](3603-testers.md#leads)), and reproduced in the simulator with unreadable objects.

**Cause.** `RecordEndReporter` always repeated the search of the earliest split that needed one. A later split then had no ends, so a group that stops before a trailing marker waited in its children.

**Fix.** The splits take turns.

**Test.** `SplitAfterLossTest.shouldReportEndsOfLaterSplitWhileRecordsOfEarlierOneAreUnreadable` failed before the fix.
