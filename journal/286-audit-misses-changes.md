# CreatePartitions left no audit event

Found by the tester of access control (a model).

**Cause.** `AdminAudit` did not list that API.

**Fix.** It does now.

**Test.** `AdminAuditTest`.
