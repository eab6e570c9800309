# Concurrent listings stopped the node that served them

**Found by** a model tester: 200 clients that listed 10,000 sessions each ended a node of 512 MiB.

**Cause.** Only request bodies had a budget. Each of 256 connections could run a handler and hold its response.

**Fix.** `ResponseBudget` charges every GET that needs a login, and the read route: 8 MiB before the handler runs, and then the response until it is sent, within 1/16 of the heap.
Requests wait instead of failing, because all callers of an unsecured cluster share one name and `RequestBodyBudget` would refuse their second request.
A route that holds nothing is always admitted, so a flood of reads delays neither health nor metrics.

**Cost.** A node of 512 MiB runs four listings or reads at a time, and one of 4 GiB 32. The 8 MiB are an estimate for a full page from three nodes, and no measured bound.

**Test.** `ResponseBudgetTest`. In the tester's script, 400 of 400 listings now succeed.
