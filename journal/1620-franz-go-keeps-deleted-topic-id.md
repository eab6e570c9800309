# Open: franz-go stops at a topic that is created again

**Found** as a lead of a tester (a model), in [1321](1321-results-of-leads.md). It has not been reproduced with the client, whose Go module could not be downloaded.

**Cause.** By [its pull request 1426](https://github.com/twmb/franz-go/pull/1426), franz-go deliberately never adopts a new id for a topic name. Its requests carry the deleted topic's id,
and get `UNKNOWN_TOPIC_ID` until the application purges the topic.

**Why it is open.** A node could serve the new topic under the old id. That would defeat the check that the client relies on, and a position without a leader epoch would skip records silently.
It was not attempted.

**Test.** `franz-go-keeps-deleted-topic-id` in `RecreatedTopicMembersTest` sends such a Fetch.
