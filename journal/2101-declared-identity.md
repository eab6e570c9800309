# An operator declares a new cluster, a move and a restore

**Problem.** Six known issues had one cause: a node inferred what only an operator knows. Empty nodes [formed a second cluster](1112-restore-forms-second-cluster.md), a test restore
passed as a change of address, a start-up threshold [set the replication factor](1685-initial-nodes-lower-replication.md), and a restored controller
ignored the nodes and [reused the shard ids](686-added-shards-isolate-nodes.md) that it had forgotten.

**Rule.** A new cluster, a change of address and a restore each need a command. What a running node can prove, the controller records before any shard elects.

| Part | Design | Rejected |
|---|---|---|
| `cluster init` | An empty file in one data directory. The lowest voter still forms the cluster, so running it on several nodes is harmless. | A cluster id in the configuration survives an erased volume. An HTTP route has no users to authenticate yet. A Helm hook never runs under `--wait`, so the chart has a Job. |
| `node set-address` | The peers refuse a node with a disk at another address until one of them is told. They need no controller for that. | A mark in the moved directory: a test restore would need it too, and would then displace its original. |
| `node restore` | A file that disables vouching and the saved metadata until every possible holder has answered | |
| `cluster start-without` | A file per absent node, until it returns. It skips no identifiers, and the run counts as unconfirmed, so a false declaration still shows as a divergence. | Starting with any majority loses records after an undeclared restore, so `trusts_data_directories` is off. |
| Replication factor | The controller records a target and a minimum, and the planner adds or drops the third replica. | Refusing to form with two nodes would break such clusters. |
| Forgotten nodes | `SkipIdentifiers` registers them, and so puts them into every ISR. | |
| Added shards | A log generation in the stored id. The lost shard's logs stay for export, and no longer continue. | Waiting for dead holders blocks additions after one fault. |

**Wrong guesses.**

- Taking the inventory at `accept-loss` was too late. Copies from one stop verify each other and need no such command, and the forgotten nodes diverged before any skip. Now such
  a node itself causes the skip, and counts as diverged only once another storage node has registered.
- The old probe of a former address also rescued two nodes that each advertise an alias. A handshake now names the dialed address, which its target advertises back.

**Checker.** `IdentityPhase` starts all voters without their volumes, or a copy beside a paused original, and `IdentityChecker` judges. Seeds 0 to 149 pass, 26 of them with that phase.
With the first two rules disabled, 24 fail: for example 11, 12 and 17 (the copy registers), 92 (two clusters), and 2 and 35 (clients meet the second cluster first).
The other parts have scenario tests only: `DeclarationTest`, `DeclarationIT`, `ReplicationFactorTest` and `LostCommitTest`. `models/disk-verification.pml` still models undeclared restores.

**Remains.** An undeclared copy, a copy that advertises its original's address, a disk that loses a sync, and a forgotten node that starts after the other storage nodes.
`IdentityManager` has grown to the limit of a file's length; boot is not yet one state machine.

**A revert.** A node that refuses connections counts as stopped again, also [after a silence](961-redirect-to-node-stopped-after-silence.md). So no node behind a
[rejecting firewall](866-rejecting-firewall-prevents-redirect.md) redirects Kafka clients.

Main code: 1,396 lines added, 211 deleted.
