# A topic started at offset 0 again after 4,000 later deletions

**Found by** a model that compared the documents (`deleted-topic-forgotten`): P4 promises without a bound that an old position skips no record.

**Cause.** `DeletedTopics` evicts its oldest names, and their end offsets with them.

**Fix.** `ForgottenOffsets`, a count-min sketch of 256 KiB, keeps an upper bound of each evicted name's greatest end. Every partition of a new topic starts at or above its name's bound.

| Rejected | Why |
|---|---|
| One bound for all names | After the first eviction no topic would start at 0. |
| Refusing a deletion at the limit | A name with outcomes is kept for good, so no topic could be deleted again. |

**Cost.** The cells never decrease. By the formula for three hashes in 32,768 cells, an unrelated name starts above 0 in 3% of the cases after 4,000 evictions, and in 59% after 20,000.
A component of the controller's snapshot in cluster version 6. Names that were evicted before it stay forgotten, and so does an end that is still unreported at the eviction.

**Test.** `SealRulesTest.shouldContinueOffsetsOfNameThatLaterDeletionsHaveEvicted` failed before the fix.
