# Cheaper TLS handshakes

**Problem.** A lost site of the largest fleet means 3,300,000 full handshakes. BoringSSL took the client's first group, which for several libraries is P-384 or P-521.

**Method.** Small C clients with P-256 certificates connected to one gateway, on four virtual CPUs of a busy machine. The figures are us of its handshake threads, in two runs
of 150 to 2,000 handshakes. The last three clients connected one at a time, with cold caches, so compare only within a row.

| Client | Authority | Release | Now |
|---|---|---|---|
| OpenSSL 3.0, X25519 | RSA | 556, 589 | 564, 595 |
| The same with a ticket | RSA | 345, 331 | 369, 332 |
| The same, full | P-256 | 987, 1,077 | 692, 736 |
| OpenSSL 3.0 as the machine configures it, P-384 first | RSA | 1,832, 1,801 | 1,079 at 250/s, 661 at 500/s |
| Mbed TLS 2.28, TLS 1.2 | RSA | 3,339, 3,660 | 991, 1,118 |
| wolfSSL 5.5, which got P-521 | RSA | 3,272, 3,499 | 854, 908 |
| GnuTLS 3.7, P-256 before and after (one run) | RSA | 847 | 1,038 |

## Groups

| Option | Result |
|---|---|
| Remove P-384 and P-521 (reasoned) | It refuses clients that offer only those. |
| The server's order (reasoned) | A client with a key share for P-256 that also lists X25519 gets a needless HelloRetryRequest. |
| **Choose per connection from the ClientHello** | A retry only if every key share is slow. It costs such a client a round trip, and saves both sides over a millisecond. |

A client that prefers X25519MLKEM768 keeps it, even at the price of a retry.

## Chains under an EC authority

A P-256 verification took 507 us in JDK 25 and 91 in Bouncy Castle, and P-384 1,950 and 454, in a loop with one key. In the gateway it takes 290, with a new key object each time.
Fixed-point tables for the authority's key were slower in that loop (187). The JDK still validates the chain; `EcdsaProvider` supplies only the arithmetic. Tokens signed with ES256 still use the JDK.

## Tickets

They were thought to save nothing. With a client certificate they save 35 to 45%, as they did on the release. BoringSSL resumes TLS 1.3 only with a new key exchange, so without a certificate they can save just one signature.
Nothing was changed.

## What is left

Of 566 profiled us, about 350 are BoringSSL and its allocations, 100 the RSA verification, 40 parsing and 75 the rest of the validation. The gateway's loop adds about 300 per connect at 1,000 a second, half of it in the kernel.
So 3,300,000 connects in a minute take about 50 cores in gateways, against 125 for clients that got P-384.
