# Liveness is judged by progress

**Problem.** A vanished MQTT 3.1.1 device with keep-alive 0 kept its socket forever: 0 of 20 wills. Reading the timeouts showed three opposite errors.
Keep-alive counted only whole packets, so a slow upload was cut off. A client that is busy with a slow download sends nothing, and was cut off too.
The write timeout watched the gateway's queue, which stands still until a third of the kernel's send buffer is free.

**Rule.** An established connection is closed if, and only if, no byte has moved for its timeout.

| Case | Options (reasoned) | Choice |
|---|---|---|
| Keep-alive 0 | An idle limit closes devices that are alive and silent. TCP keep-alive on all sockets wakes modems for nothing. | TCP keep-alive on those connections only, with the kernel's settings. 20 of 20 wills. |
| Upload | The kernel's time of the last input also counts WebSocket pings, which a hung client's library may send. | Bytes of an incomplete packet or TLS record |
| Download | Any TCP acknowledgment: the host of a hung client sends those for each command and window probe. | Newly acknowledged bytes while there is a backlog. `TCP_INFO` is read only at the keep-alive deadline or in congestion. |
| Before CONNACK | Progress would let an unauthenticated peer hold its slot with a byte every few seconds. | The connect timeout stays fixed. |

The first sample has no predecessor, so a client that hangs with a backlog can get one more timeout.

**Tests.** `SlowLinkTest` and `FieldDevicesIT`. Without `DownloadProgress`, the slow reader of the latter is closed. The simulator's sockets have no kernel buffer or TCP keep-alive, so it has no checker for this.
