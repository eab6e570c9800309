# 663: One user blocked every HTTP request with a body

**Found by** the tester of clients (a model). A user without rules announced four bodies of 4 MiB per node, and an administrator's changes got 503.

**Cause.** Announced lengths were reserved from one budget of 16 MiB, whoever the caller was.

**Fix.** A user gets a further body only while as many bytes stay free as it then holds. Bodies up to 16 KiB need no budget, because the
limit on connections bounds them to 4 MiB.

Three users together could still block larger bodies, until [2742](2742-shared-budgets-by-principal.md).

**Cost.** One user, or all clients of a listener without authentication, can have 8 MiB in progress instead of 16.

**Test.** `RequestBodyBudgetTest`.
