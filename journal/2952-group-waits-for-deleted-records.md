# A group waited for records that its parent had deleted

**Found by** a model tester. A running librdkafka group never read a child, whose records were then deleted unread.

**Cause.** The wait compared the committed offset with the parent's last record, and ignored its log start. A client that resets its position commits nothing until it gets a record.

**Fix.** While a fetch waits, the child's loop asks the parent's leader for its log start once a second, with the query that followers already use. It needs no new format.

If only some of the records are deleted, `auto.offset.reset` decides whether the group reads the rest, and the broker sees neither that setting nor whose fetch it is.
Releasing at once would lose the order for `earliest`, and waiting would stall `latest`. So that fetch waits 20 s, in which an `earliest` client commits a valid offset and then waits as usual.
A client that commits less often loses the order across the split, but no record.

**Test.** `SplitGroupsTest`.
