# Security rows that needed no change

A model compared each with the code and its tests.

| Row | State | Evidence |
|---|---|---|
| `node-key-grants-full-control` | Fixed, but for [3700](3700-gateway-key-writes-as-another-node.md) | `NetworkMessenger.routeFrame` authorizes every frame, and a type is refused unless it implements `GatewayMessage`. A forwarded frame enters it on its source's connection, and a gateway cannot relay (`FrameForwardingTest`). `NodeKeyIT` shows refusals on real processes. |
| `helm-pods-share-node-keys` | Fixed | Only a sidecar mounts the Secret, and gateways have their own (`HelmSecretsTest`). It has not run on Kubernetes here. |
| `users-fill-body-budget` | Fixed by [2742](2742-shared-budgets-by-principal.md) | `RequestBodyBudgetTest.shouldAdmitLargeBodyWhileThreeUsersHoldBudget` |
| `upgraded-non-voter-loads-deleted-user` | Fixed by [1439](1439-upgraded-non-voter-loads-deleted-user.md) | `SavedImageTest.shouldLoadFileOfOldestReleaseOnlyOnVoter` |
| MATCH misses `{principal}` | Fixed | `AclTest.shouldMatchRuleWithPlaceholderByItsUsersName`. A role's rule with a placeholder has no name that an ACL could state, and is documented as unlisted. |
| `viewer` cannot list transactions | Fixed for clusters that form at version 4 or later | `KafkaSecurityIT.shouldListTransactionsForInitialViewerRole`. An upgrade grants no rule, since the role is the operator's. |
| `stream alter` stores settings without an audit line | Fixed | Both steps are validated first, the growth goes first, and a refusal after it is logged as "partly applied" (`ChangeLogTest`). |
| `restore-revives-credentials` | A stated limit | A backup is the same whether or not a revocation followed it, so no restore can tell. The procedure says to repeat them. |
| `revocation-is-partial` | A missing feature, and a stated limit | Revocation is by client id, and `device restore` is documented to end it. The promise starts when the command succeeds, and a pending one exits with 3. |
| `weak-defaults` | Stated choices | [Fast hashes](24-device-credentials.md) come with a minimum of 16 characters. A lockout would let anyone lock a user out. A WebSocket's `Origin` and the Response Topic are documented as unchecked. |
| `refusal-reads-as-grant` | Prescribed | MQTT 3.1, in its section on SUBSCRIBE, requires a positive SUBACK for a request that is not authorized. 0x80 only adds a signal for the clients that know it. |
| `isolated-node-keeps-access` | No fix exists | [660](660-gateway-lease.md) has the two equal histories. An optional lease would be a feature that gives up reads without a quorum. |
| `key-update-aborts-consumer` | Open | The JDK tracks its repeated KeyUpdate as JDK-8329548, and its pull request 30288 prevents the repetition. The node still [cannot update its key first](279-key-update-aborts-consumer.md). |
