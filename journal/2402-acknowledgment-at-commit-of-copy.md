# A publish was acknowledged at the commit of a copy

**Problem.** In 8 of 1,900 simulator seeds, an acknowledged message was synced on the leader only. The first 150 seeds, which had checked the change, passed.
No release has the bug.

**Wrong guesses.** A marker that a sector boundary had split, and the new fault that silences a site.

**Cause.** A request in the open entry waited for the index after the log's last one. The copy of a replaced retained message is appended
during the flush, ahead of that entry, and took the index. If the commit stopped between the two, every request of the entry was answered.

**Rule.** A request is answered by the commit of the entry that holds it. `EntryAppender` records each entry that a copy displaces, and both kinds of waiter
go through `findAnswerableIndex`. Appending the copy after the records was rejected: retention could then delete the original while only the replacement is committed.
