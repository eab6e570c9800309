# A starting node accepted an expired node certificate

**Found by** a review of the documented limits (a model). A certificate that had expired in 1970 could send any message.

**Cause.** TLS needs the time and the time needs TLS, so a node ignored dates until it had read another clock.

**Fix.** While a certificate has expired by the host's own clock, its connection delivers only clock messages, until a majority agrees on
a time at which it is valid. The connection is then opened again, so that the dropped messages are repeated.

**Cost.** A node whose clock is past its peers' expiry cannot join while another source is down, until that clock is corrected.

**Test.** `NodeAuthenticationTest.shouldRefuseLongExpiredNodeBeforeClusterTimeIsKnown`. `WrongClockIT` starts a node 800 days wrong.
