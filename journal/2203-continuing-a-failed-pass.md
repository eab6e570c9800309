# A failed compaction pass is continued

**Problem.** A pass that ran out of space or lost its leader left its chunks in the log until a later pass completed. That pass needed space for all
records again, so each failure made the next one likelier.

**Rule.** Every chunk becomes part of a result, unless the stream's settings change or a loss is accepted. A shard thus holds at most one unfinished result.

| Option | Result |
|---|---|
| Reserve the space before the pass | Not built. It covers neither another program's writes nor a change of the leader, and holds the same space. |
| Remove the chunks from the segments | Not built. Replicas would hold different bytes for one entry, and the rewrite needs space. |
| End the pass early with a shorter result | Not built. It frees nothing until the copy has passed the previous result. |
| **Log the pass's inputs, and continue behind its last chunk** | Chosen. The next attempt reads all keys again, and writes only the rest. |

The copies are not freed: they stay until the pass completes, as those of a running pass do.

**Tests.** `CompactionRemovalTest.shouldCompleteFailedPassInTheSpaceOfItsRemainder` fails without the change, with and without restarts. It replaces an expected failure which
required that the copies be freed. `shouldNotContinuePassThatHasRemovedRecordsOfLongerRetention` fails if the inputs omit the ages.

**Size.** 235 lines of production code added and 23 deleted.
