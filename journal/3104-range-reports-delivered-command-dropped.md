# A range said `dropped` before a command was delivered

**Found by** a model tester. A device with a backlog removed one of two overlapping filters. examples/dispatch.py printed `dropped`, and the device got the command.

**Cause.** A range covers the commands that have no other outcome, but was written before those outcomes.

**Fix.** If the session may still get records of the range, `DeferredRanges` holds it until none is unfinished. That includes the `offline` range of a QoS 0 filter.
If another filter includes the removed one, there is no range. Reading the backlog once more for single outcomes would have needed the removed filters in each cursor.

**Cost.** Such a range appears only when its device has caught up or its session ends. It needs cluster version 4.

**Test.** `FinalOutcomeTest.shouldReportRangeAfterDeliveriesThatItSpans`. `shouldReportNoRangeForFilterThatAnotherIncludes`.
