# A copy of a group waited for its original

**Found by** a model tester. A group that started from a stopped group's offsets got 58 of 80 records, and `kcat -o -1` in an empty child got none.

**Cause.** A waiting offset is a fetch's only identity, and the fetch was held while any group with that offset was behind.

**Fix.** A commit of another group's waiting offset stores a new one, so each group waits for its own progress. Any other reserved offset, such as the earliest one, is stored as the base.
Equal offsets that an earlier release has stored hold a fetch only while all of their groups with members are behind, or all groups if none has members.
From cluster version 4, no group gets one of the 100 offsets below the base, where consumers of the last records fetch.

**Cost.** Tools that subtract offsets show 100 more records in a child while a group waits. A consumer that seeks to exactly a waiting offset is still held with that group: the two fetches are equal.

**Test.** `SplitGroupsTest`.
