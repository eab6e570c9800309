# 42: A budget for loop tasks, and faults that must stay local

## Problem

A node's heartbeats, replication and timers share one loop with all client work. With 100,000 offline sessions on one
filter, 1,000 small messages kept that loop busy for so long that other devices' commands took 96 s, and the controller
ran over 300 elections. Nothing measured a cycle, and the simulator could not see the problem at all: a task takes no
simulated time, however much it does.

Two more failures had the same shape, in that a local fault disabled something global. One leaderless shard failed the
readiness probe of every gateway. A full disk made `delete-session` fail, although that command is the remedy.

## Counting work

| Option | Verdict |
|---|---|
| Read the clock, and yield after 1 ms | The simulator's clock stands still during a task, so it would never run a yield path, and a replay could not repeat one. |
| Count allocated bytes per task in the simulator | It needs no cooperation, but escape analysis makes the count depend on the compiler, and the simulated disk allocates more than any state machine. Not built. |
| Count backward branches through an agent | Deterministic and complete, but production could not use the count to decide when to yield, so both would be needed. Not built. |
| **Explicit units, charged in the primitives** | One mechanism decides when production yields and when the simulator fails a task. It sees only what is charged. |

A unit is meant to be about 1 µs, and a task gets 1,000. `SimulatedProcess` fails any task above 25,000, in every module's
tests. Seeds draw a limit of 1, 8 or 1,000, because their states are too small to exhaust the real one, and a yield path
that never runs is where a stale iterator hides.

The first sketch gave each continuation its own budget. A node has 48 session shards, so one broadcast would then have
made cycles of 48 ms. All continuations of a cycle now share one budget and take turns. They replace the 1 ns timers that
`SliceScheduler` and `SectionQueue` used. In the simulator a continuation starts as many microseconds later as its
predecessor used units, so messages and timers fall between slices as they do in production.

## Progress and elections

Bounded tasks do not bound a cycle: 1,000 ready sockets at 5 ms each still starve the heartbeat timer for 5 s.

| Option | Verdict |
|---|---|
| A thread that sends heartbeats while a progress counter moves | The node stays alive for the controller, but its followers' acknowledgments and Raft's messages also pass through the loop, so leaders resign and Raft elects anyway. It also needs a second connection per voter. |
| Drop the remaining events of a long cycle, since they are level-triggered | epoll reports them again in the same order, so the same sockets would be dropped each time. |
| **Defer them in a queue** | `ClientSocketScheduler` gives clients' sockets 20 ms per cycle. Cluster sockets are never deferred. Netty's task quantum went from 1 s to 20 ms. |

A loop that is stuck in one task sends no heartbeat, and loses its shards after 1 s as before. The cost is one clock read
per four socket events and one timer sample per cycle. `NettyNetworkTest.shouldRunTimersBetweenSlowClientsAndStarveNone`
checks both the interleaving and the fairness.

## Readiness

`/health/ready` answered two questions: whether a load balancer should use this gateway, and whether the whole cluster
was writable. The second is now `/health/writable`. For the first, a fault that all gateways share must not count. That
includes the loss of the controller, during which nodes serve from their last metadata. A gateway cannot tell that from
being cut off, so it then asks the leaders of the session shards: if one answers, can write, and lacks the controller too,
the gateway stays ready.

Kubernetes has one readiness probe for routing and for pacing an update. The chart used `/health/synced` for both, which
routed to drained nodes, and a StatefulSet with parallel pod management looks only at the pod that it is replacing.

| Option | Verdict |
|---|---|
| `OnDelete`, with a hook job that rolls the pods | It needs a role, a token and an image with `kubectl`. |
| `maxUnavailable` of the StatefulSet | It is behind a feature gate in the versions that the chart supports. |
| **A `preStop` hook that waits for `/health/stoppable`** | It covers evictions too. It is no lock: two pods that terminate in the same second can both pass. |

`ProbesIT` runs the hook's script against real nodes. The chart has still not run in Kubernetes.

## Full disks

One flag refused all writes below `min_free_bytes`, although 512 MiB were free. It also kept the forgotten subscriber from
resuming and draining its backlog. There are now three levels:

1. Records stop at `min_free_bytes`.
2. Session shards stop at a quarter of it. They need a floor, because a fleet whose publishes are refused reconnects
   every 30 s, which writes an estimated 7 MB/s.
3. An operator's removals and log-start entries never stop, since they need only the preallocated write-ahead log.

None of that helps if another program takes the last block, because the controller's log and the snapshot that retention
needs are ordinary files. So each node holds a 64 MiB file that it deletes at that point. The fault tests now fill a disk
twice, before and after that release, so that they still reach `ENOSPC`.

Java reports `errno` only as `strerror`'s text. With `LANGUAGE=de`, `LocalFileSystemTest` saw "Auf dem Gerät ist kein
Speicherplatz mehr verfügbar", which stopped the node; running out of descriptors had the same flaw. Unsetting variables
in the launcher would miss anyone who starts the JVM differently, and comparing with the translated text depends on two
character sets. One `setlocale(LC_MESSAGES, "C")` when the data directory opens removes the translation itself.

## Independent review of readiness and full disks

| Variation, on three real nodes | Result |
|---|---|
| `LANGUAGE=de`, a tmpfs of 1,400 MiB per node, and an offline subscriber to `devices/+/readings` | Publishes stopped at 507 MiB free. No node exited, the probed gateway stayed ready, and health named the client and its 2,430 records. |
| Another program then took the last block of every disk | `delete-session` succeeded, and a publish committed 11 s later. |
| One node frozen, or killed | The others stayed ready, and the `preStop` script waited. It returned once the node was back in sync. |
| Two nodes frozen | The third was not ready, and was ready again after they continued. |

By the script's logic, the last two brokers of a release that is uninstalled or scaled to 0 wait for each other until the grace period ends.
The installation guide now says how to stop them.

## Independent review of the budget

The inputs are in [journal 41](41-client-limits.md#independent-review). One of them got a loop that made progress declared dead:
960 timestamp searches, each a task of about 7 ms. Netty checks its task quantum only after every 64 tasks, which gave a cycle of 675 ms,
and it appends a due timer to the same queue as other tasks, so a heartbeat waits for all of them. `ClientSocketScheduler` does not
see such tasks. Code that starts reads for clients must therefore limit how many are in flight, as `SearchQueue` now does.
The simulator does not check that.

## Dividing the remaining tasks

### A restart with thousands of streams

Three processes with 2 GiB heaps held 8,000 streams with the templates `site/{key}/NAME`, and a follower of the controller was killed and started three times.
The opening of replicas was one suspect, but it took 17 of the main loop's 455 samples. The replay of the controller's log took 259, of which 225 compared templates.
Each entry was a task of its own, but 256 KiB of them stood in Netty's queue ahead of the heartbeat timer. The simulator's consensus log is a model, and applying an entry charged nothing.

| Option | Verdict |
|---|---|
| Block Ratis's thread after each entry | The loop may be waiting for that thread to close, which would cost a timeout per entry. |
| A `BudgetedJob` | Continuations take turns, so an election's entry could wait behind the broadcasts of 48 session shards. |
| **An ordered queue with a budget of its own** | `ListenerExecutor` runs an entry at once if it is idle, and otherwise one budget per cycle. |

`ReplicaOpener` opens 20 replicas per cycle. A leader repeats an ignored first message only after a second, so a message opens its replica out of turn, up to 40 per task.
A damaged store keeps its flag until the last replica is open. Templates are now also indexed by the text after the key.

The versions ran one after the other, at load averages of 32 to 55 from other work. The nodes of the last two rows were never declared dead while running.

| Case | Before | Both budgets | And the template index |
|---|---|---|---|
| Times that the running node was declared dead, in each restart | 2, 2, 3 | 0, 0, 0 | 0, 0, 0 |
| Its longest cycle, in ms | 460, 697, 657 | 291, 240, 213 | 229, 259, 240 |
| Seconds until it was synced | 11.2, 12.8, 12.9 | 11.6, 7.5, 9.0 | 9.4, 9.7, 7.7 |
| Creating the streams, one run | 39 s | 50 s | 32 s |
| Creating one stream of 7,700 shards, one run | 330 ms, and a controller election | 128 ms, and none | Not run |
| Restarts with that stream, longest cycle in ms | 230, 228, 379 | 105, 227, 118 | Not run |

### Retained messages

The first retained publish after an expiry removed all expired messages of its shard, up to about 70,000, and the leader's quota counted them beforehand.
Applying that change in slices would have made every reader of the table wait for it. Instead, a publish now removes expired messages of its own size, and the leader
logs an `Expiry` for 512 messages per commit, starting within a second. That also frees the memory of a shard that gets no further publish.
The quota sees only the earliest 512 expired messages, so a publish that needs the room of later ones is refused until the removal reaches them.
Entries of 0.1.0 keep their verdicts, because a message that does not fit still removes expired ones until it does.

| Test | Before the change |
|---|---|
| `RatisConsensusLogTest.shouldRunTimersBetweenEntriesThatExhaustTheWorkBudget` | All 8 entries ran before a timer. |
| `ManyReplicasTest` | One task opened more than 50 replicas. |
| `RetainedExpiryTest` | One task removed 3,000 messages, and without a publish they stayed. |

### What is still one task

These are single runs of the state machine alone, with cold code and a load average of about 60.

| Task | 10,000 groups with 2 offsets | 722 groups with 360 offsets |
|---|---|---|
| An expiry check that removes no group, and one that removes all | 8 and 20 ms | 0.4 and 0.5 ms |
| Deleting a stream that all of them read | 142 ms | 11 ms |

Creating a stream and rebuilding an image of 7,000 took 0.9 ms. Only the deletion is worth dividing. That needs a new stored command, and readers that tolerate
offsets in a deleted stream, and was not built. Commands of 2 MiB and updates of many users or rules were not measured. Also undivided are the removal of one device's or deleted stream's
retained messages, the retained changes that a replay commits at once, the deletion of a stream's replicas, and the ticks that visit every replica.

## Uninstalling the chart

A terminating broker could not tell an uninstall from an update beside a broker that is down.

| Option | Verdict |
|---|---|
| A shorter wait | An update would then stop a second broker during a long catch-up. |
| Read the StatefulSet from the API server | It would also cover scaling to 0, but gives every broker a token and a role, which the uninstall deletes too. |
| **Resolve the headless Service** | It lists terminating pods, because of `publishNotReadyAddresses`, so it fails to resolve only once it is deleted. |

The hook requires ten such polls in a row, in each of which the API server's name does resolve. `ProbesIT` runs it against real nodes with a mock `getent`;
the old script never returned. It has not run in Kubernetes, and scaling to 0 can still wait.
