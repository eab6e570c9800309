# A full queue of password checks refused the newcomer

**Found by** a review of `wrong-passwords-block-logins` against the rule that the largest holder is refused first (a model).

| Flood | Whom it refused |
|---|---|
| From 1,024 addresses of one IPv6 network, which one machine has | Every first login, from any address |
| 64 checks in all, from anywhere | Any address and name with a check pending, such as after a typo |
| 256 names from one address | Every other name from that address |

**Fix.** `PasswordCheckQueue` charges a check to a network (an IPv4 address or an IPv6 /64), a host and a name. Each level takes turns. At 1,024 waiting checks the largest holder loses its newest one.

A waiting CONNECT also held one of the gateway's 4,096 admission slots, and up to 1,024 can wait for each hash. So a flood at a user's name could keep devices out, and more easily with the longer queue.
Such a CONNECT now returns its slot (`AuthenticationTest.shouldAdmitDeviceWhileUsersPasswordsWaitForTheirHash`, which failed before).

**Cost.** The connects that waited for a right password reach their shards without a slot. A login from the flood's own address can wait for up to 1,024 hashes, where it was refused at once.

**Tests.** `UserAuthenticatorTest.shouldNotRefuseFirstLoginDuringFloodOfOneHostOrNetwork` and `shouldRefuseLargestHoldersInsteadOfHostWithOneCheck` failed before.
`shouldAcceptFirstLoginDuringWrongPasswordsFromOtherHosts` counted 101 hashes in all, since it relied on those refusals. It now demands the login at exactly the 102nd, after one running and one for each host, and 1,001 in all.

## What stays open

**A flood with its victim's address and name.** Until it is hashed, the right password differs from a wrong one in nothing that a node can see. Any order of checks therefore serves it with the probability
of the flood's own requests, and a bounded queue refuses most of those. A cheap filter, such as 16 stored bits of a fast hash, would tell them apart, and would speed up the search of a stolen disk by the same factor.

**User names over MQTT.** Only a user's password is hashed, so only a user's name can overload the queue. These options were worked through, and the first was [built later](3964-decoy-hash-refuses-users.md):

| Option | Why not |
|---|---|
| Hash a decoy for each wrong device password | The only one that hides names completely. But 1,025 devices with an outdated password would then refuse users' first logins from every address, as `shouldBoundHostsWithWaitingHashes` shows, without any attacker. |
| Simulate the queue for other names | A flood of a user's name still delays a known user's answers, and that of another name does not. |
| Limit concurrent failures per address and name alike | Several addresses reveal the same, and fewer guesses block the name's owner. |

A name either takes the hashing thread from other logins or it does not, and a client can observe which. Equal treatment makes devices compete with users, and unequal treatment shows names.
