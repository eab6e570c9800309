# 726: A gateway without a lease accepted connections only to close them

**Found by** a tester of the fixes (a model). Two of three voters of a five-node cluster had been down for 34 s, and all shards could still commit.
Each of 10 CONNECTs was accepted and closed within 0.5 s, and each will was published.

**Cause.** The expiry of [the lease](660-gateway-lease.md) closed established connections at every check, but did not stop new ones.

**Fix.** `ConnectAdmission` admits no CONNECT while the lease is expired. They wait up to the hold timeout, because an immediate refusal would
have all devices reconnect continuously during the outage.

**Test.** `ExpiredGatewayLeaseTest`, which failed first.
