# The store as a witness after a power loss

## Problem

After all three nodes stop, two wait for the third. They cannot tell a common power loss from this: one of them stopped earlier, the other went on with the third, and was then restored to a copy from that moment.
The store could testify in place of the third node.

## Model

In `models/store-witness.pml`, nodes write their generations to the store. Two nodes start if each has heard the other's last generation, and the store knows no later one.

| Variant | Result with 5 generations |
|---|---|
| The writes are asynchronous | A commit is lost in 7 steps |
| A commit without a node waits until the store knows a generation that this node has not heard | Verified, 6,172,044 states |
| The same, without the check of the store, or without mutual vouching | A commit is lost in 10 steps |

The 7 steps: node 2 stops, node 0 is copied, nodes 0 and 1 commit, both stop, node 0 is restored, and nodes 0 and 2 start. No write to the store lies between, so the store and both disks are
exactly as after a common power loss. No rule at the start can separate the two. Shorter write intervals do not help, because the store may be unreachable for any time.

## Decision

Not built. The safe variant makes the first commit after each node's failure wait for the store, and stops all writes if a node fails while the store is down, or with the site that hosts it.
That breaks the rule that acknowledgments never wait for the store. The asynchronous variant only narrows the risk of `trusts_data_directories`, which an operator can already choose.
