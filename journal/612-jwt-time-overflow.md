# Extreme times in a JWT overflowed

**Found by** the testers of access control and of the clients (models). A signed token with `exp` = -9223372036854776 was accepted, and one with 2^63 - 1 was refused.

**Cause.** The library multiplies the seconds by 1,000 without a check.

**Fix.** `JwtVerifier` clamps `exp` and `nbf` before the library converts them.

**Test.** `JwtTest.shouldNotOverflowTimeClaims`, which failed without the fix.
