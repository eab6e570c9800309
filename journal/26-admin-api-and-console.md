# The HTTP API, the admin commands and the console

## Problem

A node had four read-only HTTP paths and answered only from its own metadata. Offsets, lag and sessions live on shard
leaders, and a gateway-only node has none of them. Operators need one address that answers for the cluster, and
nothing may be added per reading.

## The server

| Option | For | Against |
|---|---|---|
| The JDK's server (chosen) | Already in use; no dependency; liveness does not depend on the main loop; handlers can block on virtual threads | Limits are process-wide system properties. It has no hook for refused connections, so those are not counted, and no limit per address. |
| HTTP/1.1 on `core.net.Network` | The listeners' limits and counters for free | A parser of our own facing browsers, and handshakes and JSON on the main loop |
| Netty's HTTP codec | A well-kept parser | Our sockets bypass Netty's pipelines, so it would need a loop of its own on every gateway |

Only the first was built then. The third later replaced it ([journal 48](48-code-structure.md)).

A failure: a request that announced a 5 MB body and sent none got no 413, only a closed connection after the request
timeout. The server buffers the response and, on close, first drains the request's body. The response is now flushed.

## Answering for the cluster

HTTP requests from node to node would need each node to hold credentials for the others, and their HTTP ports to be
reachable. Queries over the cluster port are authenticated already, and a dead process fails them at once. So there
is one pair of messages with five queries. Production starts it and the simulator does not: it adds no replicated
state. Disconnecting and deleting a session log the operations that a takeover and a clean start log.

Publishing could have used a gateway's publish client, which retries without limit and gives no offset. It sends a
one-record batch down the Kafka produce path instead, which validates it as it does any producer's. It repeats the
query only after a refusal that proves that nothing was appended.

A report is a moment's view, and a planned handover makes a shard refuse writes for a moment. A health check that
flapped on that would break scripts, so a snapshot that shows a refusing shard whose whole ISR has answered is taken
again after 300 ms. This came from reading the handover's code; no flap was observed.

Rereading the read path found that clients choose the size of answers: a compressed record may expand to 16 MiB, with
millions of headers, and a message above 32 MiB stops its sender. Records are now truncated, and any answer above
16 MiB is replaced by an error.

Catch-up progress needs a rate. A timer on each leader would cost CPU while nobody looks. The node that is asked keeps
the lags of the last 20 s of requests, and measures twice, a second apart, if it has none. In one refill of
1.5 GB the estimates, a second apart, were 25, 11, 6 and 4 s, while the copy was speeding up. So early estimates are
pessimistic.

## Latency histograms

| Option | Why not |
|---|---|
| Time every publish | A clock read and a contended histogram update per reading |
| One sample in flight per gateway | During a stall it takes one sample where it should take hundreds, which hides the tail |
| A start time per connection | 12 bytes for each of 2,000,000 connections |
| A fixed 1 in 256 | A quiet cluster would show no latency for minutes |

Chosen: every n-th event, with n following the last second's rate towards 200 samples a second. A sampled publish gets
a wrapper listener, so nothing is stored per connection; any other costs a decrement. That cost was not measured
separately. Threads weigh equally whatever their traffic.

Command latency is taken when a record is routed to a connected device. Taking it at delivery would have mixed in the
hours that commands wait for offline devices.

## Browsers

A cookie would be sent to every port of the host and by other sites' requests. The console keeps a bearer token in its
tab's session storage and sends no cookie. Anonymous loopback listeners are the harder case, as any page can reach
them: the `Origin` and `Sec-Fetch-Site` checks stop cross-site requests, and the `Host` check stops DNS rebinding.
Trusted Types make every assignment of markup throw, so a client id cannot become markup even after a careless edit.

The first screenshots showed "Dead nodes: 2" when node 2 was the only dead one, a connections axis in quarters, and
amber cells too close to red. All three were changed.

## Offline log tools

Opening the store recovers it, which syncs, deletes files and may write a damage flag. The tools run the same replay
code on a file system that refuses every write. A test compares the result with real recovery after random workloads
and a power loss, and checks that the disk is unchanged. `log verify` read 1.4 GiB in 3.3 s, and counted exactly the
900,010 records that the load generator's audit had seen.

## Start-up of a command

`onelog nodes`, three runs each, on a 32-core machine at a load average of 30 to 40:

| Variant | Wall, s | User CPU, s |
|---|---|---|
| Default JVM options, all commands registered | 1.54-2.30 | 2.8-3.0 |
| First-tier compiler only, serial collector | 1.08-1.30 | 1.6-1.8 |
| The same with a class-data archive | 0.90-1.00 | 1.3 |

The archive gains little for a cache file that concurrent commands would have to create safely, so it is not used. The
serial collector is not either: it conflicts with a collector in an exported `JAVA_OPTS`. A class-load trace showed
picocli reflecting on all commands for about 0.5 s, so only the named command is registered. With that and the
first-tier compiler, three later runs took 0.97-1.11 s and 0.9-1.0 s of user CPU, at a load average of about 60.
