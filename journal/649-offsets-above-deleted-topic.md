# Failed attempt: start a re-created topic above the old offsets

**Bug:** `recreated-topic-position-outside-group`; see [586](586-undecidable-kafka-requests.md). A model built and ran this attempt.

**Attempt:** The first leader of a topic with a reused name appended an empty batch from offset 0 to `inheritedLeaderEpoch << 32`.
A higher log start instead would give `OFFSET_OUT_OF_RANGE`, after which the default reset skips to the end.

**Result:** It removed the skip. In the simulated runtime, the stale position 42 read all 50 new records. On three processes with librdkafka,
a topic that was created again with 50 records then gave wrong answers without any stale consumer:

| Query | Expected | Got |
|---|---|---|
| Offset of the first record | 0 | 4,294,967,296 |
| Latest minus earliest offset | 50 | 4,294,967,346 |
| Record after a deliberate seek to 42 | the 43rd | the first |
| Lag after a commit of 42 | 8 | 4,294,967,304 |

**Verdict:** Discarded. A gap only as large as the old log would shrink these errors but keep each of them. The released docs describe importing
offsets into such a topic, and that commit equals the stale one, so no numbering serves both. The bug stays open.
