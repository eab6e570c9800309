# 163: Queued and retained messages were denied after a stream took their topics

**Found by** the tester of access control (a model). With a rule for the new stream only, 0 of 10 queued commands and 0 of 10 retained
messages arrived.

**Cause.** A delivery was authorized by the stream that stores the record, and a SUBSCRIBE by the stream that has the topic.

**Fix.** `SessionAccess` authorizes a record of `mqtt` by the stream that has its topic now.

**Test.** `WithheldDeliveryTest.shouldAuthorizeInheritedMessagesByTheStreamThatOwnsTheirTopic`.
