# Resumes share commit rounds

**Problem.** A resume and its disconnect each started a commit round, with a sync on three nodes. The target was half the release's CPU.

A small C client resumed 30,000 sessions in turn, and sent DISCONNECT after each CONNACK. It and three nodes shared four virtual CPUs of a busy machine.
The figures are us of all nodes per resume without the JIT compiler, over 5 s after 15 s of warm-up.

| | 3,000/s | 10,000/s | p99 at 10,000/s, ms |
|---|---|---|---|
| Before, with presence events (one run) | 747 | 249 | 70 |
| A deferred flush for CONNACK and disconnects | 643, 699 | 238, 230 | |
| A periodic flush for both | 723 | 241 | |
| **And for the first dispatch** (one run) | 425 | 204 | 25 |
| The release, alternating with the next row | 727, 660, 662 | 227, 226, 259 | 114, 82, 174 |
| The final code | 509, 488, 464 | 228, 227, 227 | 34, 31, 36 |

The first two attempts gained little, because the dispatch to a new connection requested a prompt flush of the same entry. Tracing the callers of `requestRound` showed it.
Only a resume whose client waits for CONNACK is deferred, by up to 10 ms, so overlapping connects and new sessions keep their latency.

**The target is missed:** 0.7 times the release at 3,000/s, and about the same at 10,000/s, now with two presence events per resume.
At that rate the device's socket takes 65 us in the kernel, waits and wake-ups 25, the leader's handlers 24, followers 13, the disk 15 and idle ticks 7. The rest is spread over codecs and messengers, with no method above 5.
Half would leave 50 us for everything but the socket.

Longer rounds, 5 ms between a gateway's frames and 2 ms polls together gave 503 us at 3,000/s before the last change, and nothing at 10,000/s.
Closing without `shutdown`, or without `epoll_ctl`, would save a few us by the profile, and was not built.
