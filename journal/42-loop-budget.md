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
