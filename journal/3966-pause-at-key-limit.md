# Open: pausing TLS output at the JDK's key limit

A model built this for [`key-update-aborts-consumer`](279-key-update-aborts-consumer.md). The JDK repeats its KeyUpdate for each record that it reads under the old key, so few records may be in flight at its limit.

**Attempt.** `TlsConnection` counted its plaintext, and held its output for 300 ms once it was 64 KiB beyond the limit. A JDK client with `jdk.tls.keyLimits` of 7,000,000 bytes read 40 MiB in replies of 4 MiB.

| The node's assumed limit | Result, one run each |
|---|---|
| None | Connection reset |
| The client's | All 40 MiB |

**Why it was not kept.** It works only while the node guesses the client's limit and count, which TLS does not tell it, and only if the client reads within the pause. A consumer that is busy for longer is reset as before,
and waiting for its KeyUpdate instead would stall every other client at 137 GB. It also adds a buffer to each TLS connection's write path, to save one reconnect that loses nothing. The real limit was not tested.
