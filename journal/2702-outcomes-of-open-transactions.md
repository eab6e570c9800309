# Outcomes about records of open transactions

**Problem.** The forwarder read the record of each event that had no details. If that was undecided, it waited, and all later outcomes of the session shard with it, until the queue was full.
If the stream had been deleted, the read found nothing, and the event was sent although the record never committed.

**Rule.** An outcome enters the ordered queue only once its record is known to be committed.

A session shard logs the first undecided record that it sees in each stream shard (`MarkTransactional`). From that offset on, an outcome whose record was neither sent nor cached is held apart, in replicated state.
It joins the queue at the commit, is dropped at the abort, and becomes a gap if the stream is deleted first. Held events may take half of the outcomes' memory, and beyond that only they are counted in gaps.

| Option (reasoned) | Verdict |
|---|---|
| A gap for every unread record of a deleted stream | Streams without transactions would lose their `deleted` outcomes |
| A flag in each inbox entry | Queues, cursors and leases would need it too |
| Rotate undecided events to the end of the queue | Each pass logs all of them again |

A member of a shared subscription learns of a transaction only when it reads the leased record. So an unread lease of a deleted stream is always counted in a gap.

**Tests.** `TransactionalCommandTest`. The simulator's `TransactionChecker` already requires that only committed records have an outcome, and exactly one.
