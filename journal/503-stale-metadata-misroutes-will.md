# A will missed a stream that had just been created

**Found by** a review of the documented limits (a model). A session's leader that was cut off from the controller stored the will in `mqtt`.

**Cause.** `WillPublisher` resolved the topic by its node's last image.

**Fix.** A will that resolves to the catch-all stream, or to none, waits until the image is [up to date](165-final-refusals-by-stale-rules.md).

**Failed.** Having the catch-all stream's leader refuse the will, as for [gateways](160-misrouted-publishes.md), did not pass the test.

**Cost.** Such wills wait through an outage of the controller.

**Test.** `StaleWillRoutingTest.shouldStoreWillInStreamThatSessionLeaderHasNotSeen`.
