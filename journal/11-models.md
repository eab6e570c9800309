# Model checking replication and QoS 2

## Problem

The design's replication rules had been checked without unsynced writes or older disks, and its QoS 2
rules not at all. The code also differs from the design: damaged members stay in the ISR, several
proposals can be open, and an election may pick a log that is not the greatest. So the models were
written from the Java code. Bounds and state counts are in [models.md](../docs/internals/models.md).

## What it found

No violation in replication. Two in QoS 2, both a packet id that stays held, so that a **later**
message with that id is acknowledged and dropped. Both were noticed while translating the code into
steps, then confirmed by a counterexample and a failing unit test.

1. **`RESENT_ID_RELEASE`.** A device publishes to `mqtt`, a new stream takes over the topic, and the
   device resends on a new connection. PUBREL released the id only in the new stream's shard. The
   duplicate was a documented limit; the loss was not known. Now the id of a PUBLISH with DUP is released
   in every used shard, which also fences the first attempt there. Doing so for every id of a resumed
   session would not depend on DUP, but would multiply all releases of a concentrator by its shard count.
2. **`STARTED_DISCARD`.** A device gets a PUBLISH and reconnects with a smaller Maximum Packet Size.
   The gateway skipped the resend and sent no PUBREL. Now it continues with PUBREL.

## Removed rules

Each row is the shortest counterexample, as `scripts/check-models RULE` prints it. A leads epoch 1
with ISR {A, B, C} and Q = 2; x is an entry.

| Replication rule | Without it |
|---|---|
| `FOLLOWER_SYNC` | B acknowledges x from memory, and x commits on one disk. |
| `LEADER_SYNC` | A counts its unsynced x, with the same result. |
| `EPOCH_START_COMMIT` | A syncs x; B leads epoch 2 and syncs its own entry; A leads epoch 3, copies x to C and commits it; B wins epoch 4. It needs 4 epochs. |
| `PROPOSED_QUORUM` | {A, C} is recorded before A knows. C is elected, and A commits x with B. |
| `RECORDED_QUORUM` | The ISR is {A, C}. A proposes to add B and commits x with B. C is elected. |
| `PROPOSAL_COMMIT` | x is committed on A and B. The ISR shrinks to {A, C}, and C is elected. |
| `PROPOSAL_EPOCH_START` | B leads epoch 2 with x, does not know whether x is committed, and shrinks to {B, C}. C is elected; A commits x. |
| `PROPOSAL_EPOCH` | A's proposal {A, B} is recorded during the next election, where C's one vote now suffices. |
| `VOTE_COUNT` | C is elected by its own vote, and A commits x with B. |
| `LOG_ORDER` | B and C vote. C wins although only B has x. |
| `VOTE_FENCE` | A votes, goes on leading, and commits x with C. B is elected. |
| `BOOT_EPOCH` | C votes for B, restarts, and acknowledges x to A. |
| `BOOT_ELECTION` | x commits on B and C before A syncs it. A loses power and is still the leader. |
| `DISK_ID` | x is on A and B. A returns empty, and A and C elect A. |
| `DISK_GENERATION` | The same with a copy of A's disk that lacks the last entry. |
| `DAMAGE_VERSION` | B, outside the ISR, acknowledges x and is erased. A adds it, and B is elected. |
| `PROGRESS_RESET` | B acknowledges x and is marked damaged. A declares it repaired on that old progress. |

| Publish rule | Without it |
|---|---|
| `HELD_ID` | The first attempt and the resend are both appended. |
| `PUBREC_COMMIT`, `DUPLICATE_COMMIT` | The device gets PUBREC for a record that a failover can remove. |
| `PUBCOMP_COMMIT` | A failover undoes the release, and the next message is dropped as a duplicate. |
| `PUBLISH_FENCE` | A frozen gateway's PUBLISH arrives after the exchange is finished: a duplicate. |
| `RELEASE_FENCE` | Its PUBREL frees the id of the next message, whose resend is a duplicate. It needs 3 connections. |
| `WRITER_SEQUENCE` | A late copy of the PUBLISH follows its release on the same connection: a duplicate. |
| `OPEN_SHARD_COMMIT`, `UNKNOWN_ID_RELEASE` | A PUBREL on a new connection releases nothing, and the next message is dropped. |
| `RESENT_ID_RELEASE` | Bug 1. |

| Delivery rule | Without it |
|---|---|
| `REFERENCE_COMMIT` | A new leader gives the id that the device holds to another message. |
| `PUBREC_COMMIT` | PUBREL, failover, reconnect, and the PUBLISH again: a duplicate. |
| `INBOX_SPAN` | An id wraps while its previous use is open. |
| `REPLAY_POSITION` | A new leader repeats a PUBLISH on the live connection. |
| `REPLAY_COMPLETE` | A PUBCOMP lost in a failover leaves its entry open while the connection lasts. |
| `REPLAY_PUBREC` | A PUBREC lost in a failover never gets its PUBREL. |
| `ATTACH_OWNER` | A frozen gateway moves the position back, and a PUBLISH is repeated. |
| `STARTED_EXPIRY` | A message expires after the device got it. The id stays held and drops a later message. |
| `STARTED_UNKNOWN` | The same, when the device reconnects before its gateway has attached to the new leader. |
| `STARTED_DISCARD` | Bug 2. |

## Keeping the search small

- A log is one integer, and the network is the log that each epoch's leader has sent. A follower
  may take its next entry from any of them at any time, so no message queue is in the state.
- An older disk is any prefix of those logs. That covers every real copy without storing one.
- The ISR version is one bit in the leader: whether it has changed.
- Committing was first a step of its own, to stand for late acknowledgments. Committing within the
  acknowledgment, as the code does, saved less than expected: 682,375 states became 547,551 (2 epochs,
  2 entries, 1 ISR change, 1 lost disk). The time fell from 5.8 to 2.1 s, together with `-O2` and a
  closed form for the quorum index. The price is that a late acknowledgment is not modelled.
- Spin's breadth-first search refuses hidden variables, so shortest traces use iterative shortening.

## Wrong guesses

- Three removed publish rules gave no counterexample at first. `RELEASE_FENCE` needed a third
  connection. For `OPEN_SHARD_COMMIT` the model was wrong: a PUBREL that released nothing never got its
  PUBCOMP, so the device stopped and every assertion held. `UNKNOWN_ID_RELEASE` still released in one
  shard, which two messages could not expose. Removing rules tests the model as much as the protocol.
- Incarnations in proposals looked necessary, as they are in the design. The code also raises the ISR
  version on every damage and resets the progress, and the model holds with those two alone.
