# A consumer held streams that its user could not read

**Found by** the tester of access control (a model). A subscription to `.*` stopped the retention of a forbidden stream.

**Cause.** Every subscribed stream was saved as held, in both protocols.

**Fix.** Only streams that the member's user may read are saved, and the group is saved again when a new rule adds one. Holds from earlier releases
stay until they are released.

**Test.** `GroupAuthorizationTest.shouldHoldStreamOfClassicSubscriptionOnlyOnceItIsReadable`, and the test of journal 193.
