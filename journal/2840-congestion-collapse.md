# Congestion collapse after an outage

**Problem.** Devices that give up after 3 s turned a short outage into a lasting one. It was seen three times, with three different bottlenecks.

| Run | Symptom | Bottleneck |
|---|---|---|
| 120,000 devices with wills on six cores; storage nodes frozen for 8 s | Under 100 commands/s of 1,500 for 20 s after the thaw | The storage loops, on 76,000 lost connections and their wills |
| A fifth of `grid` on separate machines loses a site | 1,530,000 accepted CONNECTs for 873,000 disconnects, and 80 s to recover | Two starved nodes with commits of 500 ms, made worse by [handovers](2841-handover-without-truncation.md) |
| All of `grid` loses a site, with the first three changes below | 230,000 resumes/s, 350,000 disconnects/s and 1,000 acknowledgments/s, without end | Packets. Readings waited 13 s in the gateways, so each resumed device timed out again. |

**Rule.** Work that a client can multiply by retrying waits in its gateway, and is admitted only if it can finish.

## Causes and changes

| Cause | Change |
|---|---|
| Connects had a window, but the ends of connections had none. With its will, an end is eight replicated operations. | End reports have their own window. One is sent at once when the leader needs that connection, so a returning device's will overtakes the others. To the leader this is a gateway that notices the close later, so it adds no state or format. |
| In a FIFO queue longer than the timeout, each connect is served just as its device leaves. The accepted CONNECT then causes another will. | `AdaptiveLifoQueue`: newest first, once a waiting client has timed out. |
| A slice of 256 requests could be 256 connects, in front of every reading. | A connect or an end counts as eight requests. |
| A connect's wait for a will counted as queueing, and closed the window. | The leader reports `ConnectHeld`, which ends the measurement. |
| After 15 s, a leader started up to 1,024 wills of a lost gateway per shard and tick. | At most 128 are in progress. |
| Connects were admitted by their own round trip, which does not show a queue of readings in the gateway. | `ResumePacer` |
| With 864 gateways, every request had its own packet. | At their floor, the windows admit every 50 ms. |

## Results

    scripts/benchmark grid --scale 0.012 --rate 20000 --gateways 7 --devices-on-gateways --groups 1 --reconnect-storm \
        --ramp 5 --warmup 8 --duration 35 --fault-delay 0 --fault freeze --fault-target all --fault-duration 8

Everything shares six vCPUs of a busy host, which are saturated even before the fault. **Each row is one run**, and every audit was clean. Times count from the thaw.

| Changes, cumulative | Last disconnect | All resumed | Disconnects | Failed connects | Expired commands |
|---|---|---|---|---|---|
| None | 21 s | After the load had ended, over 36 s | 76,214 | 214,221 | 43,661 |
| The first four, with one more request per channel after every 100 ms | 17 s | 31 s, and a few devices later | not kept | not kept | not kept |
| That escape only behind a held connect | 17 s | 27 s | 59,473 | 122,390 | 25,109 |
| All, and cheap handovers | 10 s | 26 s | 55,575 | 99,568 | 26,519 |

The first four changes were not timed separately. This set-up cannot show the gain of the last two, which are for a saturated network.

**The least possible time.** After the thaw, 55,000 wills and resumes and 400,000 delayed readings are due. These cores acknowledge at most about 80,000 readings/s, publish about 7,000 wills/s
and resume about 6,000 devices/s, so that work alone takes about 20 s. Admission cannot do better; only cheaper wills and resumes can.

## Wrong guesses

- The escape after 100 ms looked harmless. With 336 channels it admitted 3,400 ends a second whatever the window said, and readings still waited 3 to 8 s.
- A floor of one connect per channel starved resumes on three combined nodes: behind a backlog of readings, 12,000 devices took 17 s to resume, and their commands waited as long. The floor is now 1/32 of the largest window.
- Pacing resumes whenever publishes are slow would do the same to devices that never time out. `ResumePacer` therefore needs a timeout as evidence.
- A queue of wills in the leader was designed and not built. With a window on the reports, the wills in progress are bounded too.
- Refusing old connects was rejected: a device that waits costs nothing, and a refused one dials again sooner.

## What remains

- A will takes three operations in its stream shard, to open a session, publish and close it. One would do if the shard deduplicated wills by connection epoch.
- A resume still costs what [entry 2523](2523-resumes-share-rounds.md) measured.
- Leaders answer each gateway once per commit and loop. Only the requests share packets.
- A gateway that thaws after its lease has expired still closes all remaining sockets at once. Only its reports are paced.
- A TLS handshake is spent before the CONNECT enters the queue.

**Tests.** `OverloadTest`, `AdaptiveLifoQueueTest`, `ResumePacerTest`. Seeds with `max_connects_in_flight` of 1 queue end reports under the existing checkers of wills, order and presence.
The simulator has no model of CPU time, so it cannot collapse.
