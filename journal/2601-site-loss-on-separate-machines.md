# The loss of a site, with 2,000,000 devices on separate machines

**Question.** On one machine, with 100,000 readings/s and no distance, a silent site delays commands in the other sites by 1.4 s. Does that hold for 2,000,000 devices in three sites 10 ms apart, when 670,000 of them
reconnect at once, and does the return stay within the gates? And which limit does a fifth of `grid` meet first? One machine cannot answer: it holds 900,000 devices at saturation, and the spare gateways double the processes.

**Smallest layout.** Six storage machines of 8 cores, two per site. 21 device machines of 8 cores, each with nine gateways, three per site, so that the six survivors hold its 95,000 devices. Five consumer machines
and one coordinator of 4 cores, in the first site.

**Method.** `scripts/scale site --kafka-defaults --ramp 15 --warmup 45 --outage 45 --duration 130` on b928ab35, once per row. The site's storage nodes and gateways get SIGSTOP. Devices give up after 3 s.
Every audit was clean, and all of about 666,000 displaced devices resumed their sessions. The hypervisor took 10 to 17% of the time, and up to 2.4 cores of a storage machine, which is more than its node used.

| Workload | Storage nodes | Longest command wait: other sites, lost site | Consumers | Cores, resident |
|---|---|---|---|---|
| `fleet` | 6 | 1.4 s, 14.1 s | Behind from the warm-up on, by up to 181 s | 24.0, 55 GiB |
| `grid --scale 0.2` | 6 | 1.7 s, 6.3 s | Likewise, 112 s | 27.3, 56 GiB |
| `fleet`, with the pacing below | 6 | Stopped: one machine lost 44% of its time | Behind | |
| The same | 9 | 1.7 s, 14.1 s | Within the gate 16 s after the fault, when the last displaced device had resent | 27.2, 69 GiB |
| `grid --scale 0.2`, with that pacing; the lost site led the controller | 9 | 2.6 s, 5.7 s | Behind before the fault, by up to 27 s | 31.0, 69 GiB |

**Findings.**

- A `fleet` device notices silence only at its next reading, so its 14 s are 10 s of period, 3 s of timeout and the reconnect. No broker can shorten that. Devices that publish every second are back within 8 s.
- Two nodes of a site cannot serve five groups through these tunnels: each sends 220 MB/s, and plain TCP from the slower idle machine reached 400. When one is demoted, the other serves everything and forwards half of it.
  In the stopped run, that saturated it until other sites' devices timed out. A site needs the capacity to serve its consumers without one node.
- **Lagging groups got half of the possible rate.** In an idle cluster the last group read 26 to 30 MB/s. The read limit stayed within twice the use, and a consumer with one Fetch in flight alternates between
  the paced read and the transfer, so its pauses settled at half of its time. A model in `ReadPacerTest` reproduces that: 53 of 100 MB/s. The limit may now reach eight times the use, and falls to twice the use at the first slow window.
  Windows without a commit no longer lower the usual latency. The runs do not isolate the gain, because the layout changed too. My first guess, the consumers' receive buffer, was wrong: the generator lets the kernel size it.
- Gateways are 18 of 24 cores: 90 µs per reading at 1,060 readings/s each.
- A replicated commit took 25 to 29 ms with a round trip of 10 ms, against 13 ms with the same delay on one machine. The tunnels are suspected, and that was not isolated.
- The return is not within the gates. A thawed gateway closes all its remaining devices at once, 140,000 in `grid`. In one run, a demotion during the outage coincided with a stall of 1.4 s.
