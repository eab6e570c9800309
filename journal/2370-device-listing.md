# Listing ten million sessions

**Problem.** Finding the offline devices took one lookup per client id. A shard keeps its sessions in hash tables, whose order differs between replicas and changes
on a resize. At ten million sessions, each of 48 shards has 208,000.

| Option | For | Against |
|---|---|---|
| A cursor into the hash table, or a copy per listing on the leader | No index | A failover loses the position, so rows repeat or go missing. |
| Each page scans the shard for the smallest ids above the cursor | No state | Each of 1,000 pages costs a whole scan, 3.8 s of CPU. |
| Order by session id | Appending keeps the order | A clean start moves a device, which then appears twice. A prefix needs a whole scan. |
| A sorted index on every replica, always | No wait at the first listing | A new session takes 6.5 µs to apply instead of 0.8 µs, on every replica and in every recovery. |
| **A sorted index that a leader builds on demand** | The cursor is a client id. A prefix is a range. Nothing is paid without listings. | The first listing waits for the build. |

Only the last was built; the figures of the others are derived from its measurements. The index is sorted blocks of up to 256 references, because a `TreeSet` node per
session would be memory that the `sessions` share does not count. Removed ids leave the index, and the build skips them, so its steps need no snapshot.

A query stops after 50,000 units of work, also during the build, and then returns an empty page with its own cursor. So no timeout depends on the size of a shard.

**Access.** Filtering rows by the caller's rules would leak other devices' ids through the cursor. The caller instead needs a rule that covers the whole prefix.

**Ten million sessions** in one process, with the production state, scan and merge and no network. One run, thread CPU time, on a busy machine:

| Listing | CPU in all | Task, p99 | Longest task |
|---|---|---|---|
| The first, which builds 48 indexes | 21.7 s | 1.05 ms | 35 ms |
| A prefix with 555 matches | 5 ms | 0.36 ms | 0.36 ms |
| A filter that matches nothing | 3.8 s | 0.97 ms | 2.1 ms |
| Everything: 10,000,000 rows, in order | 18.5 s | 0.35 ms | 1.7 ms |

One step is not bounded: the build starts by copying the shard's references, as a snapshot does. It is the likely cause of the 35 ms, which was not traced.

**Three nodes** that shared two cores with the command, with 620,000 sessions in 3 shards, so with shards of that size. One client sent itself a command every 10 ms. One run:

| During | Takes | Command p99, ms | Maximum, ms |
|---|---|---|---|
| No listing, twice | | 11.6 and 9.3 | 25.5 |
| The first `onelog device list --online` | 2.5 s | 24.5 | 69.1 |
| `onelog device list --json`: 620,000 rows, sorted and distinct | 7.1 s | 16.3 | 48.7 |

A cluster with ten million sessions, or one under the fleet's load, has not been measured.

**Checks.** The simulator's `session-listing` checker fails on seeds 2, 4 and 8 if new sessions do not enter the index. `SessionScanTest` bounds the steps and changes the state between them.
`SessionListingTest` changes every leader between pages, and `DeviceListIT` kills a node.
