# An abandoned DeleteTopics deleted a newer topic

**Found by** the tester of the Kafka front end (a model). The client's kernel retransmitted the request when a link returned, and 100 acknowledged
records were deleted.

**Cause.** The name was resolved on arrival, although the client had closed the connection.

**Fix.** Such a request follows a silence on its connection and precedes the close. After 1 s of silence, a destructive request waits up to 0.5 s, and
is discarded if the close has arrived. This covers DeleteTopics, DeleteRecords, DeleteGroups, OffsetDelete, changes of settings and a static member's
first JoinGroup. If the close is later still, the request equals that of a waiting client and is executed.

**Test.** `AbandonedRequestTest`.

**Cost.** These requests take 0.5 s longer on an idle connection.
