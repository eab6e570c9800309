# A No Local match left a command without an outcome

**Found by** a model tester. Twenty commands that only their publisher's No Local subscription matched had no event.

**Cause.** `RoutingRecorder` took every match of the index for a subscriber.

**Fix.** It applies No Local first. A topic whose home shard has only such a match is never excluded from polls.

**Cost.** None.

**Test.** `FinalOutcomeTest.shouldReportNoSubscriberIfOnlyNoLocalSubscriptionMatches`.
