# One address could fill the queue of tokens

**Found by** a review against [the rule for password checks](3703-largest-holder-of-password-checks.md) (a model). Tokens were verified in arrival order, and the 4,097th was refused.

**Fix.** The workers get 256 tokens at a time. The others wait in a `PasswordCheckQueue`, where networks, hosts and client ids take turns and the largest holder loses its newest token.

**Remains.** A CONNECT keeps its admission slot while its token waits, and slots are granted in arrival order. Returning it, as for a user's password, would let a whole fleet with tokens reach
the session shards unpaced. So a flood can delay a token like any other CONNECT.

**Test.** `JwtTest.shouldVerifyTokenOfAnotherHostAheadOfFlood`. It fails if all tokens are charged to one holder. The throughput of a reconnecting fleet was not measured.
