# A group waits for a parent's records, not for its offsets

**Problem.** A group got a child's records once it had committed the [hand-off offset](2460-growth-by-handoff.md). Many applications commit the last record's offset plus one,
which stays below a trailing transaction marker, and below aborted records too. Such a group waited for the parent's next record, possibly for ever.

**Rule.** A group waits exactly while it has not committed a record from before the hand-off that its isolation level shows.

| Option | Outcome |
|---|---|
| Hand off at the last batch that is no marker | Wrong for `read_committed` behind an abort, and the outcome of an open transaction is unknown at that time. |
| Let the hand-off wait for open transactions | The pause could last for a transaction timeout. |
| The child asks the parent about each waiting group | A read of the parent per group and commit, on the path of a Fetch. |
| The parent reports both ends once its earlier transactions have ended | Chosen. It is one backward search and one command per parent. Until then the hand-off offset applies. |

The heads of shard backups keep the layout of cluster version 3, and so omit the ends.

**Evidence.** The focused scenario `split-after-transaction` checks both directions, and failed in 18 of 24 seeds without the reported ends.
