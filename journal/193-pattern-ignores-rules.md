# A pattern consumer never got a stream whose rule was added later

**Found by** the tester of access control (a model). It read 0 of 100 records in 60 s.

**Cause.** The coordinator assigned every matching stream, and a guard removed the forbidden ones from the response only.

**Fix.** Each member is saved with its user's name, and its subscription is resolved by that user's current rules. The guard no longer edits the
response.

**Test.** `GroupAuthorizationTest.shouldAssignAndHoldStreamsOfPatternOnlyOnceTheyAreAllowed`.
