# 662: The decoy SCRAM salt revealed user names

**Found by** the tester of clients (a model). A user without rules computed a name's decoy salt and compared it with the server's.

**Cause.** The decoy's key was the cluster id, which Kafka's Metadata response shows.

**Fix.** The first node that authenticates Kafka clients stores a random key in the controller. No API returns it. Deriving the key from a stored
credential was rejected, because the salts would then allow offline guesses of that password.

**Test.** `UserAuthenticatorTest.shouldDeriveSaltOfUnknownUserFromDecoyKey`.
