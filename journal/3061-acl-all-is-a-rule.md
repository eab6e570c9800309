# Deleting the ACL All left its access in force

**Found by** a model tester: after Read and All were created and then deleted in that order, the user still wrote to the topic and deleted it. Deleting only All removed Read too.

**Cause.** All was [stored as three rules](2760-kafka-admin-apis.md), and inferred from their presence.

**Fix.** All is recorded as a rule with the operation `all`. Refusing overlapping ACLs was rejected, because Kafka's tools create them routinely.
A rule with `{principal}` is listed under its user's name, so that filters match it. One for a role is not listed.

**Cost.** An enum constant in cluster version 4, below which All is refused.

**Test.** `AclTest`. Its count of listed ACLs changed from 7 to 2, because All is now listed as itself, as in Kafka.
