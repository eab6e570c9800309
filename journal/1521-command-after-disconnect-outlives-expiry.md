# A QoS 2 command that followed its device's DISCONNECT never expired

**Found by** the tester of the promises (a model). A gateway's links dropped packets for a second, in which 20 devices disconnected and a command was published for each. All got it 10 s after its expiry.
The tester of the session fixes (a model) saw the same for the queued commands of devices whose CONNECT was refused.

**Cause.** The leader sent the command before it learned of the disconnect, and logged its own position as the end of the started exchanges. The gateway had discarded the delivery.

**Fix.** `Disconnect` carries the gateway's position, [as `Release` does](1520-planned-stop-drops-shared-qos2.md). A report that follows the grace period lowers the logged position,
though not below that of earlier connections, and returns the shared subscriptions' messages beyond it.

**Tests.** `DelayedDeliveryExpiryTest.shouldDropQos2MessageThatFollowsUnreportedDisconnect` and `SharedSubscriptionTest.shouldReturnQos2MessagesThatFollowUnreportedDisconnect`
fail without the fix. On real processes, none of the 20 devices then got the command, in one run.

**Cost.** A new operation, and a field in version 6 of the session snapshot.

**Limit.** The leader's position still applies if the device reconnects or its session ends before the report arrives, or if a `Release` follows the grace period.

**Open** as `unsent-qos2-counts-as-started`. No fix was attempted: time ran out. `DelayedDeliveryExpiryTest.shouldDropQos2MessageIfReconnectPrecedesReportOfDisconnect` is expected to fail.
