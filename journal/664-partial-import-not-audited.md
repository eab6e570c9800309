# 664: A partly stored import left no audit event

**Found by** a review of the code (a model). An import that ends in 409 for lack of memory has stored its other credentials.

**Cause.** `ChangeLog` took every refusal for a request without effect. The same held for a `device delete` whose removal of retained messages is refused.

**Fix.** `CredentialRoutes` marks the request once a change is stored, and a later refusal is logged as `partly applied`.

**Test.** `ChangeLogTest`. No import was run against full nodes.
