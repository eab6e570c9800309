# The timeline of a failover

A temporary patch logged the time of each step on every node. The load was `dense --rate 200000` with the ahead-of-time cache, on 32 AMD EPYC vCPUs, at commit 9a793122.
Times are milliseconds after the kill command, for the first and the last of 66 shards. The table shows the quietest of three runs; the host withheld up to 21% of the time in others.

| Step | Leader, seven gateways | Also the controller | Leader, devices on storage nodes | Least possible |
|---|---|---|---|---|
| A connection is refused | 48 | 45 | 76 | 25: the kernel frees the process |
| A new controller leads | | 93 | | 5 more |
| The death is committed | 70 | 136 | 96 | 28 |
| Votes have arrived | 79-96 | 144-167 | 132-192 | 30 |
| Winners lead | 108-143 | 187-198 | 204-304 | 33 |
| Their probes are answered | 122-173 | 203-207 | 241-336 | not needed |
| They are ready | 146-199 | 211-231 | 251-475 | 36 |
| The first Produce | 170-200 | 217-233 | 283-494 | 38 |
| The first routed command | 163-235 | 232-256 | 331-714 | 41 |
| **The longest wait of a command** | **253** | **311** | **1,033** | about 50 |
| The same in the other two runs | 689; 1,134 | 613; 708 | 893; 1,934 | |

The last column allows 3 ms for a replicated commit, which is what compiled code takes here.

**No step waits for a timer.** Each takes 10 to 35 ms, five to ten times its steady cost, and the likely reason is that its code runs once per failure and so is interpreted. A Raft commit takes 20 to 35 ms.
With devices on the storage nodes, gateway and shard loops have simultaneous cycles of 50 to 100 ms, which look like collections, and a command crosses a gateway loop four times before its connection is attached.

## Changes

| Finding | Change | Gain |
|---|---|---|
| A new leader's first probe always failed, by design. | It sends its first entry at once to live members. | One round trip: 10 to 30 ms above. Not timed by itself. |
| Ratis compares the leader's silence with its timeout only once per timeout, so a frozen controller was replaced after one to two timeouts. | `CrashElection` checks every 50 ms, and elects as it does after a crash. | Eight freezes of an idle cluster on a saturated host: 700-1,035 ms, against 531-1,171. Nodes are declared dead after 800 to 1,000 ms in any case. |
| Deaths were checked every 100 ms. | A storage node's is proposed at its deadline. | Up to 100 ms, by construction |
| A site's 63 gateways died in a series of entries, each with an image for every node, while the elections waited. | Their deaths wait for the periodic check. | Not timed |

## What stands in the way

- **150 ms after a crash** needs warm code, or fewer steps. Replicas could vote as soon as they see the refusal, which would save the first Raft commit, but a vote would then fence a leader that the controller has not deposed.
  A rehearsal of failovers inside each new process would compile the code, and was not tried.
- **1 s after a freeze** is below the failure timeout of 1 s plus an election. A shorter timeout was rejected: collections and steal time cause pauses of 500 ms, and each needless election rebuilds the deposed leader's sessions.
- **A lost site** costs that timeout, and then about ten steps of one round trip or commit between sites each, so 1.3 s at least. `fleet` on separate machines took 1.54 s, before the changes in this entry.
