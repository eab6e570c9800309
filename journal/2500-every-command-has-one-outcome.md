# Commands without an outcome, or with two

**Rule.** Whatever ends a command's way to a subscriber logs its outcome, or counts it in a gap, in the same entry. Only the reader that owns a record reports it.

| Case | Cause | Fix |
|---|---|---|
| Deleted unread in a backlog, or before routing | A source passed deleted records silently, so the page looked like one without matches. | The page states the end of the deleted records. Whoever moves a cursor over it logs a range. Gaps count too if the stream is compacted and may delete unread records. |
| A lease that returns to an ended group | The group counted it as finished. | `dropped`, `unsubscribed`, like the rest of its queue |
| No subscriber, and the home shard far behind | A shard merged its oldest ranges of matches beyond 512. With a concentrator's 10,000 commands/s that is a lag of about a second, so the case was not rare. | Matches stay until all home shards have resolved them. If memory ends first, they become unknown, and the home shard counts a gap. |
| A QoS 0 record with two outcomes | A disconnect reported it. Another filter's older queued record then became a range, whose cursor met it again. | The disconnect or unsubscription creates that cursor at once, and leaves the record to it. |
| An expired retained message shown as `queued` | The description read only the record, which retention had deleted. | It also searches for the copy, as a delivery does. |

**Rejected.** Keeping matches up to the memory limit without asking the home shards is 100 lines shorter, but a concentrator's shard would then always carry megabytes in its snapshots.
One event per deleted command is impossible, because its key is deleted with it.

**Limit.** The gap for forgotten matches also counts commands that did match.

**Tests.** `OutcomeEventTest`, `AdministrationTest`, and the simulator's `deleted-commands` scenario, whose first four seeds all fail if pages omit the deleted range.
