# A stream's creation reordered or blocked a session with denied messages

**Found by** the tester of [paused filters](560-withheld-messages-overflow.md) (a model), in a healthy cluster.

| Symptom | Cause |
|---|---|
| Behind 9,000 denied messages, a topic's message in a new stream overtook its older one in `mqtt`. | The filter was paused only in `mqtt`, and a paused cursor holds no newer stream back. |
| So did that of an allowed filter, beside a denied filter's scan of 20,000 retained messages. | It waited behind the scan only in `mqtt`. |
| A new stream without a read rule took over a backlog of 40,000, and the session got no more commands. | The backlog follows the new stream's rules, but the pause followed those of `mqtt`. The inbox filled. |

**Fix.** While a session's backlog in `mqtt` may have topics of a newer stream, `FilterPauser` decides once for `mqtt` and all later streams.

**Cost.** In that state, a partly denied filter also pauses in those of the streams whose rules allow it. Behind a paused scan, every filter pauses in the later streams.

**Test.** `WithheldDeliveryTest`; all three cases failed before the fix.
