# The erased founder of a cluster that began with one voter formed a second cluster

**Found by** the second tester of the operator's tools (a model).

**Cause.** With no other configured voter, the node had nobody to ask, and formed a cluster before the running controller's announcement arrived.

**Fix.** A sole voter waits 3 s for that announcement. If the other voters are down or cut off then, only listing them in `cluster.controllers` prevents it.

**Test.** `DiskIdentityTest.shouldNotFormSecondClusterFromErasedSoleFounder` fails without the fix.

**Cost.** A cluster with one voter forms 3 s later.
