# Withdrawing access

## The problem

Access was granted carefully in 0.1.0, but its withdrawal could fail silently.

- Each reloaded file was accepted or rejected whole, and a rejection kept the old contents. A JWKS that dropped a key and
  held an Ed25519 key left the dropped key valid. The TLS files were one unit, so a malformed certificate in the CA bundle,
  or a wrong private key, left a dropped CA trusted. A PEM block with `#` before each line was still read.
- `revoke` answered when the session shard had committed, while a gateway that was cut off kept the connection. Changes of
  users and rules had the same gap.
- Connections outlived their certificate, their CA and their JWT key.
- Data files were created under the caller's umask.

The tests checked that a bad file does no harm and that a good one takes effect, but never one that is both. The simulator
required a revoked device to be disconnected only after the faults were repaired.

## Files

Each key, authority and ticket secret is now taken from the current file or not at all. Only the node's own certificate is
carried over, with the CA that issued it on the cluster port, since neither grants a client anything.

For a JWKS that is no valid JSON, keeping the keys whose material still appears in its text would have survived a trailing
comma. It would also have kept a key that was commented out. So after three failed reads no new token is accepted, with a retriable
code. Open connections stay, as they do when a CA file holds no usable certificate: closing two million connections for a
typing error costs more than it protects. A node's connection outlives the expiry of its certificate for the same
reason, because all node certificates usually expire on one day.

## Revocation

| Option | Assessment (reasoned) |
|---|---|
| A gateway publishes only under a lease from the session leader | Every device of the shard would wait during an election |
| Stream leaders check revocations | Per-reading work, and they can be cut off too |
| The session leader waits for the owning gateway | After a takeover or a grace period it no longer knows that gateway. It would need durable state for every connection that ended unconfirmed. |
| **After the commit, every gateway closes the client id and confirms** | Chosen. It has no state and costs nothing between revocations. It also reaches a gateway that is cut off only from the session leader. |

The price is that one silent gateway makes every revocation report `pending`, although it is stored. A node whose port
refuses connections, and which the controller has declared dead, counts as confirmed. The status is 504 and not 202,
because scripts treat any 2xx as success, and already repeat a 504. Users and rules use the same exchange with the version of the
access data. A device's new password needs none: only its session leader checks it.

## Smaller changes

- The node sets its umask to 077, which reaches Ratis's files too, and restricts existing files at each start. Generated keys and
  secrets were already owner-only.
- Above the limit of console logins, the user with the most loses one.
- A wrong MQTT password is refused at a multiple of 250 ms after its CONNECT. Hashing a decoy for each wrong device password
  would have let a misconfigured fleet fill the users' hashing queue.
- Kafka's admin APIs write to the audit log. Offset commits do not, because a rewind looks like a standalone consumer's commit.
- 106 re-saved forms of a configuration, a password file, a device CSV and a JWKS gave no unintended misreading. Trailing spaces
  belong to a password, as documented. A JWKS with an unknown `kty` was rejected without naming the cause, and now names it. Reading the
  code showed that the CLI replaced the bytes of a password file that was not UTF-8; it now refuses the file.

## Tests

| Test | On 678c74c |
|---|---|
| `JwtTest.shouldRemoveKeyWhileFileHoldsUnusableKey` | `mosquitto_pub` still logged in with the dropped key |
| `TlsListenerTest.shouldRemoveAuthorityAndItsConnectionsDespiteOtherErrors` | `mosquitto_pub` still logged in under a CA that a truncated bundle had dropped |
| `DeviceSecurityIT.shouldReportPendingUntilEveryNodeEnforcesChange`, `AccessEnforcementTest` | With a node frozen, `device revoke` and `user delete` exited with 0 |
| `DeviceSecurityIT.shouldKeepNewAndInheritedDataFilesOwnerOnly` | 17 paths of a new data directory were open to others |
| `KafkaSecurityIT.shouldLogAuthorOfAdministrativeChange` | Creating and deleting a topic left no audit event |
| `LoginsTest.shouldKeepLoginOfOtherUserAboveLimit`; the refusal delay in MQTT's `AuthenticationTest` | Not run |

The second column comes from a script with stock clients, run against both builds.

## Cost (reasoned)

Nothing is added per reading. Each loop checks its connections that have a certificate every 2 s, within its work
budget. A revocation compares the client id with each connection of each gateway once. An HTTPS request with a client
certificate verifies its chain again.

## Independent review

| Variation, on a secured cluster with stock clients | Result |
|---|---|
| The JWKS keeps only an Ed25519 key, reuses the `kid` for another secret, or marks the key `use: enc` | Refused within 2.5 s |
| The JWKS is truncated to 0 bytes | Refused retriably |
| The key gets `key_ops: ["encrypt"]` | **Still accepted.** It is now skipped. |
| `device revoke` with a frozen gateway | Exit code 3, and the node is named |
| The same with a killed gateway or storage node | Succeeds |
| `user delete` with a killed storage node, which then restarts alone | **Succeeded, and kcat read a record as that user.** It now reports `pending`. |
| `user delete` succeeds, all nodes are killed, and one restarts | Refused |
| A generated certificate with a Base64 line that starts with `//` | **The node did not start**, because the line was removed as a comment. Fixed; see `PemTest`. |

A node that restarts alone cannot tell a common power loss from a deletion that it missed. So either it authenticates nobody, which ends reads after a
restart for every secured cluster, or the deletion stays pending while it is down. The second costs only an exit code: the running nodes enforce the
change at once. A storage node also confirms only after it has saved the image; it used to confirm up to 200 ms earlier, or with a failing disk.
Both have a case in `AccessEnforcementTest` that failed first. A change of quotas alone withdraws nothing, and no longer waits.

The changed tests are as strict as before. An empty key set is the only way to remove the last key, and is tested to accept nothing. The tests of
the delayed password refusal assert the same codes, and also that none arrives early.
