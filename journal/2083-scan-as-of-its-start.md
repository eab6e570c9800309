# A retained scan reads the table as of its subscription's start

**Problem.** A new subscription must get each topic's retained message as of its start, and then the later ones. A slow scan found only the replacement.
The earlier message came from a 2 MiB cache of the leader, or from a capped list of references to records that retention could delete.

**Rule.** The table and the log together give the retained messages as of any offset that a session has yet to pass.

| Option | Result |
|---|---|
| Only references in the table, and a copy of each record before retention deletes it | Not built. Every retention check would copy the idle topics, and every scan would read the disk. |
| A copy of the earlier message with every replacement | Not built. It doubles the writes of a topic that changes often. |
| **A reference within the current segment, and otherwise a copy** | Chosen. A topic costs at most one copy per segment. `ReplacementSpans` keeps a referenced record while a session needs it. |
| Moving inherited messages when a stream is created | Not built, because the creation would wait for every shard of `mqtt`. The new stream keeps the offset of each topic's first change instead. |

An inbox entry from a scan records how far the log had been searched, so its payload is found again after a failover.

**A deletion during SUBSCRIBE** ([entry 1450](1450-unsettled-leads-of-0.2.0.md)). The barrier took its offset before its confirmation, and asked whether the table was empty after it.
A deletion of the last message in between left no scan, but was still routed. A shard whose log has a replacement now always gets a scan.

**Wrong guess.** After the inbox entry had gained its field, 54 of 65 tests failed with an unknown operation. Session entries had format version 3 and snapshots 7,
so a follower skipped a field that the leader had written. Setting the reader's version by hand was tried first. Both formats now have one number.

**Bugs of this design**, all found by the simulator after its module tests had passed:

| Bug | Cause |
|---|---|
| A publish was acknowledged while one disk had it. | Its reply waited for the index that the copy then took. |
| An offline session lost replaced messages. | The expiry sweep dropped an entry without a record, and did not look for its copy. |
| Other sessions got no messages. | A search for copies was merged with reads of payloads, and requeued forever. |
| A copy was deleted, or not uploaded. | It has no offset, so before the record at the log start it counted as expired. |

**Checker.** The focused scenario `retained-scan`. Of its first six seeds, 33 failed without copies, and 33 and 45 failed for a deletion
when only the table decided on a scan. Later commits change the course of seeds.

**Cost.** Not measured. Production code: 1081 lines added, 713 deleted.
