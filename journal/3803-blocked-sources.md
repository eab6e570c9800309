# One stream shard delayed a device's messages from all others

**Found by** model reviewers, as `open-transaction-blocks-device` and as a limit of [entry 3424](3424-inherited-reservation-blocks-subscribe.md).

**Cause.** An inbox is sent in order. Its first entry can wait for an open transaction, for an unavailable shard, or for an inherited reservation.

**Rule.** A message waits only for those that may have its topic: the earlier ones of its shard, of its stream if that has grown, and of the catch-all stream if its own is newer.

**Fix.** `SourceBlocker` reuses the withholding of entries that a rule denies, which the gateway already replays after a failover. It blocks a source only if the wait has lasted 0.5 s, or as long for a reservation's next check,
and the session has a message of an independent source. So a device that reads one shard is served as before.

- A read that is merely slow blocks nothing. Its result would be discarded, and the next read would be as slow.
- A canceled reservation is dropped if it was withheld, although the gateway's position has passed it. An older leader would send it, so the fix needs cluster version 6.
- The gateway forgets a dropped entry only after that drop's commit. Otherwise the next leader would report it as delivered.
- A QoS 2 exchange that may have started is never overtaken. The first version withheld it, and in simulator seed 348 a device with a Receive Maximum of 1 held two packet ids.
- A lease is never withheld. A disconnect takes a passed QoS 2 lease for started, and would not return it.

**Cost.** An entry that was passed counts as possibly sent once its connection ends. It then has DUP, and `unconfirmed` in place of `expired` or `dropped`.

**Limits.** Withheld entries take room in the inbox, so other messages wait again once it is full. A lease, a started QoS 2 exchange, and a read from an object store that is down, still delay the later entries.

It caused two regressions: [3990](3990-overtaking-exceeds-qos2-window.md) and [3991](3991-withheld-qos0-reported-as-sent.md).

**Tests.** `TransactionalCommandTest.shouldDeliverFromOtherStreamsWhileTransactionIsOpen`, `UnavailableSourceTest.shouldDeliverOtherStreamsWhileWaitingMessageIsUnreadable`, and in `BlockedSourceTest`
`shouldDeliverFromOtherShardsBehindInheritedReservation` and the random `shouldKeepOrderOfEachShardWhileOthersOvertakeIt`, which passed 600 seeds.
`shouldNotOvertakeQos2ExchangeThatMayHaveStarted` has the case of seed 348. `shouldDeliverFromOtherShardsBehindUnreadableQos0Message` is the expected failure of the limits.
