# Review of the last changes, and seed 1114

The reviewer is a model that wrote none of this code. The verdicts come from reading the code at 0ff8fcc8 or shortly before; only the seed was run. No open bug was found, and no code was changed.

## Two checkers

| Change | Fault that the checker must catch | Verdict |
|---|---|---|
| [2791](2791-deletions-await-upload-backlog.md) | An object that no log needs stays in the store | As strict. The set of objects must still become empty. Only uploads below fixed offsets restart the 29 s timeout, so a leak fails 29 s after the backlog has drained, or at the limit of 10 minutes. |
| [2794](2794-event-reader-chased-its-target.md) | An outcome or a presence event is missing | As strict. The obligations come from the clients' history, not from the reader's target, and an unread event counts as missing. Both timeouts are unchanged. |

Each gives up a little. With 2791, a late deletion passes while any shard drains its backlog. With 2794, events that commit after the reader's last target may stay unread, so a duplicate among those is not seen.

## The write relay

The [two rules](2820-write-relay.md#what-two-paths-break) hold. No history was found that reorders or loses a reading, or stores one twice at QoS 2.

| History | Why it is safe |
|---|---|
| An old attempt arrives first or last | The leader executes a sequence once and in order. It skips lower ones, and refuses a gap. |
| It arrives after a rejection that ends a connection | While the shard lists the rejection, it refuses new operations of a batch that does not know it. The entry that forgets the rejection also logs the confirmed sequence, which is in snapshots too. |
| Results arrive out of order | The channel ignores a result that does not advance. A result omits only rejections below a sequence that the writer has completed. |
| The device resends through another gateway | The session's fence and the held packet id decide, whatever the path. |
| The gateway restarts | Its start barrier needs a report from every stream shard's leader, which must know the new incarnation. From then on that leader refuses the earlier process's relayed batches. A later leader is named in a later image. |

Three remarks:

- The wait for the incarnation still has no test.
- The second rule does not cover a gateway that is declared dead and then alive in the same incarnation. The clock check (`mayHaveSlowClock`) refuses a batch that a relay has held for as long as a lease, except for operations that this check has refused before.
  Such a publish could follow a revocation if the relay delivers it after the gateway is alive again, and before the gateway's cancellation of it arrives. It would be stored once and in order. This was not reproduced.
- A gateway's writer keeps its first incarnation. After `renewIncarnation`, leaders would refuse all its relayed batches. No product code calls that method.

## The reproduction `followup-revoke-keeps-due-will`

The [new set-up](2880-independent-check-of-the-remaining-designs.md#the-reproductions) is as strict. The devices, the fault, the waits and the assertion are unchanged.
It adds two preconditions: the surviving replica leads, and the shard is still unrepaired after the revocations. A violated one fails the set-up, and cannot pass.
The new set-up was not run against a build that has the bug.

## A disk read that continues into the tail cache

The joined entries of [2863](2863-readers-stuck-behind-the-cache.md) cannot be wrong.

| Event | Why |
|---|---|
| Truncation, reset, compaction, retention or repair during the read | Each raises the log's revision, which discards both parts and plans the read again. |
| An earlier truncation or repair | The copy ends at the segment's last index, and the replacing entries are in another file. |
| Damage, or `maxBytes`, ends the disk part early | The indexes are then not consecutive, and the cached part is omitted. |
| The cache is overwritten during the read | The cached part was copied to its own buffer before the read began. |
| A search by timestamp, which must return one entry | Its `maxBytes` is 0, so nothing is joined. |

## Skipped offsets

**The counts of [2890](2890-skipped-offsets-count-as-records.md) change without a gate, which is safe.** `RetentionEnforcer` takes the log start from the unshifted position, and `RaiseLogStart` keeps its offset, so the same records are held and deleted.
The shifted fields feed only counts, by a subtraction that old and new builds share, so controllers cannot diverge. An old leader still reports the inflated count. Only a restore creates a gap, and without one nothing changes.

**`SkippedOffsetsFetchTest` is as strict** now that it erases the leader's disk, wherever that is placed. Its assertions are unchanged. A surviving leader holds every commit, so no offset is reused, and it rightly skips none.

## Seed 1114 on 6e3ec92f: slow progress, not a hang

**The first guess, a restored cluster that loads a long backup, was wrong.** The seed fails in the recovery after `IdentityPhase`, which crashes all three storage nodes at once, so no replica has a current state.

The seed draws `chunk_bytes` = 256 and `snapshot_interval_bytes` = 1 MiB. Most shards therefore have no snapshot, and replay their whole log with about one entry per disk read.
A node replayed about 240 entries/s, shared by 12 shards with 8,500 entries. Shard 3-0 has the most, 2,679. A replay with added logging and a longer deadline, neither of them committed, showed:

| Seconds after the restart | 2 | 10 | 20 | 28 | 30 | 34 |
|---|---|---|---|---|---|---|
| Applied index of 3-0 on its leader | 42 | 232 | 644 | 1,176 | 1,581 | 2,437 |

The replay never restarted or paused. The shard was writable after 35 s, and the seed then passed every checker. With the default chunk of 2 MiB, that log of about 570 KB needs about one read per segment.

The convergence checker extends its 29 s while a lagging log grows, but not while a replay advances. It should count both; until then, another seed with these two settings can fail in the same way.
