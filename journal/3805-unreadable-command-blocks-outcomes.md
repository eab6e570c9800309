# One unreadable command stopped, and then lost, all outcomes of its session shard

**Found by** a model tester. While the object store was down, a device with an old command connected with Clean Start. None of 30,000 outcomes of four other devices appeared, and 20,571 ended in a gap.

**Cause.** An outcome repeats its command's correlation data and times. If they were not cached, the forwarder read the record, and the ordered queue waited without a limit.

**Rule.** An outcome waits for a read only if it needs one, or follows such an outcome of its client id.

**Fix.** From cluster version 6, those outcomes enter a second queue, `LOOKUPS`, with its own forwarder, whose sequences the event stream tracks separately. An outcome that needs a read is sent after all earlier ones of the first queue,
which keeps each client's order. The second queue may take two thirds of the outcomes' memory. `HeldEventResolver` gives up a stalled read after 4 s, and repeats it when no other event is due.

| Option (reasoned) | Verdict |
|---|---|
| Send the outcome without details after a timeout | An MQTT dispatcher matches by correlation data, so it would lose that outcome. |
| Set the event aside once its read has stalled | A former leader may have sent it, or may still do so, and a second sequence would store it twice. |
| Store the details in each inbox entry | Queues and cursors have no entry, and every command would pay. |

**Limits.** Outcomes in the second queue wait for each other. A client whose outcomes never pause stays in it, and so does one with correlation data above 256 bytes. The change to `HeldEventResolver` has no test of its own.
`FinalOutcomeTest.shouldForwardOutcomeThatNeedsLookupBehindUnreadableCommand` is the expected failure `unreadable-command-blocks-lookups`.

**Cost.** An outcome that needs a read can take one more round trip to the event stream.

**Tests.** `FinalOutcomeTest.shouldDelayOnlyOutcomesOfClientWhoseCommandIsUnreadable` and `shouldForwardOutcomeThatNeedsLookupAfterEarlierOnesOfItsClient`.
The tester's script then had all 30,000 outcomes during the outage, and no gap.
