# The test suite injected 7 of 25 fault kinds

**Found by** the reviewer of the tests' history (a model), by reading.

**How it showed.** `scripts/test` ran no partition, erased or full disk, or damaged write-ahead log under the history checker.
The checker's Java clients had timeouts of 3 s, so a request that a node holds could not stall them.

**Fix.** `scripts/check-faults` runs all kinds in ten clusters: in plaintext with the short timeouts, and with security and the
clients' default request and connection timeouts. It takes the kinds from `scripts/fault-test --list-kinds`.
The member that keeps restarting still has a poll interval of 12 s, because of `silent-coordinator-holds-request`.

**Result.** The first run passed, beside other work at a load average of up to 70 on 32 cores. Its clusters took up to 222 s each.
