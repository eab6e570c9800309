# The order of work in a failover

At 200,000 readings/s, a leader's crash stalled other devices for 630 to 750 ms, against a target of 150. Timestamps on each step, and each loop's busy time
per 50 ms, were taken on an otherwise idle machine with 32 vCPUs (`dense --rate 200000 --fault kill`). **Each figure here is one run.**
Times count from the first closed socket, which is roughly 20 to 50 ms after the kill.

## The floor

Two Raft commits, a vote, a probe, the epoch start and a resend are six exchanges, four with a sync: about 20 ms with compiled code. With the kernel's
closing of the process, and the backlog that builds meanwhile, we estimate 80 ms.

## What was found and changed

| Finding | Change |
|---|---|
| The main loop and four shard loops shared one or two threads. The balancer doubles them once per 100 ms, so leaders took 300 ms to become ready. | A lost connection or a vote spreads the loops at once. |
| Every connection of a moved session shard was attached before any command could pass. | Idle connections are attached on demand, and otherwise between 0.25 and 0.8 s. |
| Up to 128 connects per gateway loop and shard could queue ahead of connected devices. | `ConnectWindow` halves that while connects queue for 20 ms, which is half of what publishes tolerate. |

With the ahead-of-time cache, in ms:

| Layout | Changes | Last election | Last leader ready | Device stall | Producer stall | Longest command |
|---|---|---|---|---|---|---|
| Three combined nodes | none | 130 | 415 | 707 | 580 | 852 |
| | all three | 73 | 142 | 375 | 308 | 720 |
| | also no branch pruning | 84 | 168 | 496 | 267 | 786 |
| Seven separate gateways | none | 107 | 210 | 298 | 273 | 369 |
| | all three | 89 | 136 | 262 | 205 | 261 |
| | also no branch pruning | 84 | 115 | 219 | 166 | 218 |

The three changes were timed only together. "Last leader ready" precedes every attach, so we attribute its gain to the threads.
This load has only 8,000 connections to attach, and `FailoverCostTest` shows one attach before a command instead of 47. A large fleet was not timed.

## What did not help

- Spreading the reconnects over 6 s left the stall at 723 ms. So resumes were not the first cause, as we had guessed.
- Branch pruning stays on for storage nodes. Its gain above is not consistent, and [entry 27](27-peak-rate.md) measured a tenth more user time without it.
- A connect window that starts at 2 per shard made sessions that resume together share fewer backlog scans. It starts at 128 in all.
- Attaching nothing would need the gateway's limits and positions in the log. Attaching on demand needs no logged state, and a missed request only delays a message by 0.8 s.

## What remains

The election takes 60 to 90 ms and readiness another 50, in steps of 10 to 25 ms of code that has never run. A new leader could accept writes before its
epoch start commits. On combined nodes, the gateway loops are saturated from 200 ms on, when the dead node's devices return with their unsent readings, and commands wait behind those.
