# 164: A revocation succeeded although a running gateway had not applied it

**Found by** the tester of access control (a model). Behind a firewall that rejects packets, a gateway kept a revoked device and a deleted
user after both commands had exited with 0.

**Cause.** `AccessEnforcer` took a refused connection to a dead node as proof that its process had ended. The same firewall causes both.

**Fix.** Only a node's own answer confirms a withdrawal.

**Cost.** While a gateway is stopped, a withdrawal is stored and applied, but reported as pending until that node returns or is removed.
For devices, [a lease](660-gateway-lease.md) bounds that.

**Test.** `AccessEnforcementTest.shouldReportGatewayPendingWhetherItRefusesConnectionsOrIsSilent`, which replaces a case that demanded the inference.
