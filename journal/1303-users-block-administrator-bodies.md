# 1303: Three users blocked an administrator's large requests

**Found by** the model that wrote the fix of [journal 663](663-request-body-budget-per-user.md). Three users without rules could hold all memory for
request bodies, so a device import got 503.

**Cause.** All callers shared one budget.

**Fix.** Users who manage access or all clients fall back on a second budget of `max_body_bytes`, which no other user can take.

**Cost.** Up to 4 MiB more heap.

Three users could still block other users' bodies above 16 KiB, until [2742](2742-shared-budgets-by-principal.md).

**Test.** `HttpApiTest.shouldAdmitOnlyAdministratorsBodyWhileBudgetIsFull`.
