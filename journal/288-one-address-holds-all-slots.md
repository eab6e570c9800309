# One address could lock out all clients

A documented limit, listed as a bug by a reader of the documents (a model). By default one address could hold all of a listener's slots for unauthenticated connections.

**Cause.** The limit per address is off, because a load balancer's clients share an address.

**Fix.** A full listener evicts the newest connection of the address with the most, for an address that has less than half as many.
One address can still use every slot while no other needs one. Each accepted connection's address is now read.

**Still open.** The limiter sees the socket's address and not that of the PROXY header, so one client behind a load balancer can still lock out the others behind it.

**Tests.** `AcceptLimiterTest.shouldEvictNewestConnectionOfAddressThatHoldsAllSlots`. Expected to fail: `shouldAdmitClientWhileSilentConnectionsOfItsLoadBalancerHoldAllSlots`.
