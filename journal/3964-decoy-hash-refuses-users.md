# Open: a decoy hash hides user names over MQTT, and refuses users

A model built the first option of [3703](3703-largest-holder-of-password-checks.md#what-stays-open) for `wrong-passwords-block-logins`, the only one that hides names completely.

**The leak.** Of 70 wrong passwords that arrive faster than they are hashed, five are refused as an overload if the name is a user's, and none otherwise.
`AuthenticationTest.shouldAnswerFloodAtUsersNameLikeFloodAtUnknownName` is the expected failure.

**Attempt.** A CONNECT whose device password or token had failed took a turn in the queue of hashes under its user name, and got the overload if that queue refused it. The test then passed.

**Why it was dropped.** In a second test, 1,100 devices behind one address sent an outdated password faster than it was hashed. A user's first login from that address, with the right password, was then refused as an overload.
That needs no attacker, only a load balancer without the PROXY protocol and a change of passwords, so it is worse than the leak.

Skipping the decoy for registered client ids would not help: a prober would use one such id with each name. Giving decoys a lower priority is the leak itself.

A flood with its victim's address and name has no fix, as 3703 shows.
