# Scans missed or revived inherited retained messages

**Found by** a tester of retained messages and a reviewer of the journal (models). Both cases concern a message that a new stream took over from `mqtt`.

| Symptom | Cause | Fix |
|---|---|---|
| Replaced just after a SUBACK, it never reached that subscription. | The scan asked whether the new stream had ever changed the topic. | It asks about changes below the subscription's start. `ReplacedMessages` keeps each first change, and the superseded message. |
| Deleted long before, it reached a delayed scan. | Between the scan's read and its probe, the message was removed and its tombstone collected. | After the probe, the scan asks the confirmed leader of the `mqtt` shard whether it still has the message. |

A tombstone is collected only if the `mqtt` leader has neither the message nor its superseded copy. A new leader discards such copies, so no later answer differs.

**Cost.** A page with inherited messages takes one more read, and each probe a confirmation of leadership. Inherited messages now share the limit of
all others, [a slow scan](566-open-session-bugs.md).

**Tests.** `TopicTransferTest` and `RetainedTest`; both cases were expected failures.
