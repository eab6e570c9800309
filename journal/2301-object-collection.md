# Deleting objects safely

## Problem

A wrong deletion in the store loses the only copy. Failed uploads and deposed leaders leave objects that nothing lists, a write may take effect minutes after its timeout,
and two clusters may be given one prefix.

## Orphans

| Option | Verdict |
|---|---|
| Log an intent before each upload, as Kafka does | A second commit per range, and a write that lands after its deletion still leaks. |
| Delete unlisted objects after a waiting time | Safety would depend on a time window. |
| Put the writer's epoch in the key, and compare listings with the index | Chosen. A leader lists only objects that it wrote itself, so "unlisted, and not of a later epoch" never becomes false. A deposed leader needs no fence to delete. |

Keys begin with the end offset, so expired objects are the first page of a listing, and need no manifest. A full comparison of 150,000 keys is spread over collections, one page each.

An object whose last entry the log never had comes from another history: commits that an accepted loss gave up, or a copy of the cluster. It stays until it expires. That rule also hid the
rule on epochs from the first scenario, in which a successor's objects always ended beyond the deposed leader's log. Only a backlog from an outage separates the two.

`models/tiering.pml` verifies the rules with 3 records and 2 epochs (226,843 states), and with 2 and 3 (604,853). Each of its six rules gives a counterexample when it is removed.

| Removed from the code | Focused seeds that failed, while this was the last of ten scenarios |
|---|---|
| The read-back | 9, 19, 29, 39 |
| The test of the writer's epoch | 459 |
| The deletion of orphans | 19, 29 |
| The delay for deleted streams | 9, 19, 29, 39 |

Fifty random seeds did not notice the missing read-back, because few of them drew both a store and that fault. That is why there is a focused scenario.

## Ownership

Putting the cluster id in every key would let two clusters share a prefix, but a restored cluster has to read its predecessor's objects and fence it. So keys have no cluster id,
and `owners/N` is written only if absent. The last one owns the prefix. It is read again after each upload, which also catches a directory that has been unmounted.

A cluster that starts from copied disks has the same id, and nothing in its state tells it from a real recovery. A rotating token in the controller would make the real recovery need
an operator's command, and a fresh copy could still win the race. Instead each process writes a token to its node's marker, and two processes of one node notice each other. That is a detection
and not a proof, since it needs both to run. `object_store.read_only` is the exact remedy. The same markers, which hold the incarnation, prove that the nodes share a directory.

## Left open

An accepted loss can roll back a log start whose objects are already deleted. The survivor's index then lists missing objects, readers of them wait, and health names them.
Raising the log start by itself was rejected: a wrongly configured store looks the same, and would cost the whole index.
