# Resumes after an outage

**Problem.** T22: after 20 s without storage nodes, 90% of `fleet` should be back in 8 s and all in 12 s. The release took 38 and 58 s, with idle brokers.
**The target is missed, and these changes gain nothing at full size**, where the device machines were 90% busy. [A later run](3600-where-the-time-goes.md#faults-one-run-each) with three times as many was no faster. With spare CPU they gain about a second.
**They are not shipped:** devices that were back waited twice as long with them, and a lasting rise of the round trip would have kept the windows at their floor. 9e312bc2 has them, and 18bca613 reverts them.

## Where the time goes

    scripts/scale outage --sites 3 --gateways 189 --simulators 126 --groups 1 --response-timeout 3 --warmup 20 --fault-delay 5

Nine storage and 21 device machines of 8 cores, in sites 10 ms apart. **One run each**, with clean audits. Times count from the thaw, in steps of 1 s.
The storage nodes were frozen, whereas the release's run cut them off, so that figure is no like-for-like baseline.

| Build | Devices | Half, s | 90% | Last | p99 of connected devices over the run: acknowledgment, command, ms |
|---|---|---|---|---|---|
| 6f6be70f | 2,000,000 | 15 | 20 | 29 | 434, 479 |
| b85a8cc1: windows fixed at 12, channels always paced | 2,000,000 | 14 | 20 | 34 | 1,352, 819 |
| All changes below | 2,000,000 | 14 | 20 | 30 | 856, 852 |
| 6f6be70f | 1,000,000 | 8 | 10 | 15 | 457, 350 |
| All changes below | 1,000,000 | 7 | 10 | 17 | 481, 393 |

The runs with 1,000,000 devices had `-Xmx8g` on the storage nodes, whose main loops then never paused for 500 ms. In all five, the device machines were about 90% busy until most devices were back, and the storage machines 65 to 85%. Devices that are back miss their gates, and with the changes by more.

| Seconds on 6f6be70f | Resumes/s | What limits them |
|---|---|---|
| 0 to 1 | 0 | Not isolated. Connections between nodes reopen, and the controller is elected. |
| 1 to 7 | 10,000 to 35,000 | Each lost connection has left a reading in its gateway. New readings queue behind those 2,000,000, so `ResumePacer` holds the connects. |
| 3 to 5 | | Storage nodes pause for 550 to 770 ms, as their resident memory grows by 450 to 750 MB. No heap size was set, and the JVM touches new memory during the pause. The controller lost its leader. |
| 7 to 12 | 35,000 to 130,000 | Pacing decays. The brokers spend 590 core-seconds of the whole run in the JIT compiler. |
| 12 to 19 | 150,000 to 170,000 | The device machines, which also handle 500,000 to 770,000 readings/s |
| 19 to 29 | falling | Devices back off for up to 4 s, and a storage node is demoted. |

**The limit of this layout is about 11 s for all devices**, by an estimate from these runs. During the outage, 385,000 failed connects a second take two thirds of the 168 cores: 290 us each, of which 90 are the gateway's.
A resume costs at least that. Ten million readings are due by second 20, at about 80 us each. With compilation that is 1,800 core-seconds, and the 4,000,000 failed connects after the thaw add 1,200.
The earlier limit of 3 s counted only the resumes on the storage nodes.

A resume with a will takes a round trip to its leader, one to the old gateway unless that has reported the end, and four commits: the `Connect`, the opening of the will's session, the will, and its completion.
In a profile of 54,000 resumes with cold code, the storage loops took 190 us for each, readings included. No Java method had over 4 us of that.

## Changes

| Finding | Change |
|---|---|
| With 189 gateways a window held at most three requests, and a resume with a will keeps its slot for all those steps. | The gateways share 24 full windows, not three. The floors, and the bound on passing blocked connects, are as before. |
| All shards of a gateway shared one window size, which followed the fastest answer. That is harmless at 3, but not at 17. | Each channel has its own, which shrinks again while it is idle. |
| A held connect measured no base round trip, so without other answers its whole round trip counted as a queue. | `BaseRoundTrip`, one for answers that follow a commit and one for takeovers |
| The base rose in every second with a prompt heartbeat, so a larger window could have raised it again and again. | It rises only at the floor. A heartbeat that queues for 100 ms shrinks the window regardless. |
| Wills competed with the backlog of readings, which then drained near the floor of `InFlightLimit`. That cause is calculated, not traced. | While `ResumePacer` sees a backlog, end reports slow to one per shard and second. |
| Pacing took 3 s to decay after the backlog. | It halves per 100 ms once no publish takes over 200 ms. |

**They were not timed separately.** Together they shortened the trough at full size, with 227,000 devices back after 7 s against 139,000, but the later seconds were slower.

With spare CPU, on one machine of 32 vCPUs, alternating:

    scripts/benchmark fleet --devices 106000 --gateways 10 --devices-on-gateways --sites 3 --site-round-trip 20 --groups 1 --command-rate 200 \
        --reconnect-storm --response-timeout 3 --warmup 6 --duration 34 --fault-delay 0 --fault freeze --fault-target all --fault-duration 20 \
        --env ONELOG_TUNING_SESSION_LIMITS_MAX_CONNECTS_IN_FLIGHT=13

The setting gives each gateway about the windows that it has among 189. The host withheld much CPU from the first pair.

| | 90% are back, s | The last, s |
|---|---|---|
| 6f6be70f | 11.8, 7.3, 7.2 | 14, 10, 10 |
| All changes | 7.4, 6.7, 6.3 | 8, 8, 7 |

## Overload ends by itself

50,000 devices of `grid` with wills offered 10,000 readings/s on four vCPUs. For 20 s the three storage nodes were confined to one of them, beside 24 busy loops, and then acknowledged mostly 1,000 to 5,000 a second.
Two alternating runs each, sampled every 2 s, with clean audits:

| | Disconnects | Acknowledgment p99 is at most 122 ms again after |
|---|---|---|
| 6f6be70f | 16,970; 22,493 | over 16 s in both, with the backlog nearly drained |
| All changes | 13,951; 17,475 | 12 s in both |

Neither build stayed collapsed, so the new base round trip of [entry 3213](3213-end-reports-trickle.md) did not bring back [that collapse](2840-congestion-collapse.md) here. A saturated network was not tested.

## Wrong guesses

- **That the windows bound the rate at full size.** Four times larger ones changed nothing but the latency of connected devices, and prolonged the trough.
- **That they bound first connects.** Those run at 95,000/s with every window that was tried. The generator keeps 256 handshakes open per simulator, which may be the bound; that was not tested.
- **That attaching 2,000,000 ended connections causes the pauses.** It does not show in the CPU profile, and the pauses coincide with the heap's growth.

## Not built

- Dropping the unsent reading of a device that has timed out would save a fifth of the readings, and 1,600,000 QoS 1 duplicates. A device that never returns would lose a message that is stored today.
- Sending a will together with the opening of its session saves a commit, but the will could then not be discarded while its shard is unavailable.

**Tests**, in 9e312bc2: `ResumeStormTest`, `ResumePacerTest`, `OverloadTest.shouldSendOnlyNeededAndPeriodicEndReportsWhileThrottled`.
