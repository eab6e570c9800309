# Floods, reconnect loops and stalled handshakes are charged to their clients

**Problem.** Each limit was per connection, and far above a device's share. Sixteen of 16,000 devices could take all spare capacity.

**Rule.** While other publishes are slow, only the clients that exceed their share wait, and they share one rate.

| Question | Options (reasoned) | Choice |
|---|---|---|
| Who floods | A fixed rate would also catch a few hundred busy devices. | A leaky bucket per connection, at 64 times the mean connection's rate |
| How they wait | An interval per connection grows with their number. | Turns from one schedule, with a floor of half the others' rate |
| Who reconnects in a loop | A rate per client id: behind a load balancer, each of 550 gateways sees a device once in 10 s. State in the session shard: a new format, and CONNECTs held beside takeovers. | The gateway remembers the hashes of ids whose connection lasted under 1 s. |
| Which unauthenticated connection goes | The oldest: in a storm, that is the handshake being served. | The one that has waited longest for its peer, after 1 s |

```sh
scripts/benchmark fleet --devices 16000 --gateways 1 --devices-on-gateways --command-rate 100 --groups 1 \
  --warmup 15 --duration 15 --interference NAME --interference-scale 16
```

One run each, with the nodes and the generator on four virtual CPUs of a busy machine:

| | Acknowledgment / command p99, ms | The disruptive clients got |
|---|---|---|
| `reconnect-loop`, before | 59 / 60 | 15,700 connects |
| after | 40 / 42 | 6,700 |
| `packet-flood`, before | 237 / 204 | 12.4 million publishes |
| paced by the mean latency | 93 / 102 | 5.9 million |
| **also by the slowest publish, with slow recovery** (25 s after 25 s) | 50.7 / 51 | 2.9 million |

Pacing by the mean settles where a third of the windows are congested, which no p99 survives. With the slow recovery it is one in twenty.
The last run missed the gate of 50 ms by 0.7: 21 of its 25 seconds met it, most with 21 to 27 ms.

A first version never sampled a connection above its share. A gateway whose few publishers were all above it then had no signal. Now such samples are skipped only while floods wait.

**Tests.** `FloodPacingTest` runs on the simulated runtime; its tests of floods and loops failed while the pacing was inactive. `AcceptLimiterTest` covers the slots.
The cluster simulator has too few connections per gateway for a flood.

**Left.** A loop still gets five connects a second, and a flood sixteen publishes. Large publishes are still paced per connection. Session memory, password hashes and HTTP bodies are not charged to principals.
