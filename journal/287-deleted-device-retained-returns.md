# A deleted device got a retained message afterward

Found by the tester of access control (a model). Twelve devices published while their gateway could not reach one storage node, and were deleted.
When the link returned, 4 had a retained message.

**Cause.** The gateway confirmed once it had closed the socket, but kept resending the connection's writes. They were committed after the clean-up.

**Fix.** `ClosedPublishers` tracks the writes of closed connections, whatever closed them. A gateway confirms a revocation or deletion only when
the client id has none in flight, and the clean-up follows the confirmations.

**Cost.** `device revoke` and `device delete` report *pending* while a write of that device waits for an unavailable shard.

**Test.** `AccessEnforcementTest.shouldReportGatewayPendingWhileClosedConnectionHasUnfinishedWrite`.
