# The scrubber rewrites segment files without tags

**Problem.** Files of releases up to 0a980aa kept two weaknesses that [tags](2121-authenticated-entries.md) remove: a misdirected block could be served, and
a zeroed entry could pass as padding. In a stream without a retention limit, such a file lived forever.

| Option | Result |
|---|---|
| Tell a zeroed entry from padding by the bytes | Impossible. If the embedded entry ends where the real one does, the file equals a valid one. |
| Compare the scanned entries with the segment's size in the manifest | That size is only a lower bound after a truncation, and 0 after a repair. |
| Never scan across padding | Index files are not synced, so after a power loss every replica would report intact entries as damaged. |
| **Write the entries back through `repair`** | Chosen. It needs no new format. |

Each repair had its own file. Consecutive repairs of an untagged segment now share one, and `SegmentList.put` already merges their ranges. A restart in between adds one file.
The scrubber reads every entry anyway, so the cost is one write of the old data at its pace, and one segment of free space.

**Remains.** Damage that precedes the first pass is judged by the old rules, once.

**Tests.** `FormatVersionsTest.shouldReplaceUntaggedFileThroughConsecutiveRepairs` and `StoredDataIT.shouldRewriteSegmentFilesWithoutTags`. The simulator has no old files, and so no checker.

**Size.** 103 lines of production code added and 33 deleted.
