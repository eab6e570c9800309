# Group protection, rewinds and topics that are created again

## What was wrong

Each case was run against 678c74c on real processes with stock clients. That commit lacks some of the commands and probes that the
tests use, so two of them ran as reduced copies.

| Test | On 678c74c |
|---|---|
| `GroupProtectionIT` (reduced): kcat reads one record and stops; group expiry 10 s, retention 1 s | 0 of 3 unread records remained, and health said "healthy" |
| Outside the suite: one record in a partition that kcat's group had never read | Lag 0. After an upgrade of the same directory it is 1, and the group is protected. |
| `OffsetRewindIT` | KafkaJS reported success, and 0 of 6 partitions had moved back |
| Outside the suite: librdkafka 2.14's admin client rewinds after a consumer's commit | "Broker transport failure". It succeeds now. |
| `TopicRecreationIT` (reduced) | The Java consumer still lacked records of the new topic after 25 s |

The tests were written after the fixes and then run against the old build. The module tests were not run against it.

## Why 100,000 seeds and the fault tests missed them

- The simulated members committed every assigned partition in one request, read or not, and the fault test began by committing offset 0
  everywhere. No stock client does either.
- Group expiry stayed at 7 days while retention was scaled to milliseconds. The coverage showed zero expired groups, and that was accepted.
- No client ever moved an offset back, and the checker would have called it a violation. No topic was ever deleted.

`GroupLifecycleClient` now repeats a topic's whole life under the simulator's faults. In 200 seeds it checked 1,062 holds of a stopped group
and 1,020 rewinds, while 243 groups expired. Further seeds found that CreateTopics gave a final error while the cluster was forming or every storage node was marked dead.
Another failed because a 2 s expiry restarts a group's epochs, which the ownership checker compares; that group now commits an offset first, and so stays.
`StoppedGroupProbe` adds the stopped group and the rewinds to the fault tests, which still delete no topic. The simulator runs with a
protection age of 0, so only module tests and `GroupProtectionIT` cover the age itself.

## Which groups stay

| Option | Verdict |
|---|---|
| A longer expiry | It moves the loss to a later day. |
| No group expires | Each console consumer would fill the disks. |
| Leaders tell the controller whether a group has unread records, and it expires without any | It needs a new message, and a group on a quiet stream still loses what is written a day after its expiry. |
| An established group never expires while it holds a stream | Chosen. The controller decides from its own state. |

The price is that a service with a random group id per start, which runs for over an hour, leaves a holder behind each time. `group_idle` names it
a minute later. Members that never commit now hold their streams too, which also blocks retention in the seeds that have such members.

A group's streams include its subscriptions. They accumulate, because members leave one at a time, and the last subscription of a group that
is shutting down may name only some of its topics. A release is a mark beside the offsets. Deleting the offsets would have been less code, but the
consumer would then restart at the end of the log, and the deletions could not be counted. A commit does not end a release, since a slow group
commits all the time. A restart of the group does, so that billing is not left unprotected a year after an incident.

Stored records could not change, and a copy of every enclosing record for one new field was too much. `@AddedIn` gives a component a default in older
format versions. The defaults are chosen so that old groups decode as established, from a snapshot and from log entries alike.

## When health degrades

| Rule | Verdict |
|---|---|
| Any hold | One offline charger degrades the cluster for weeks. |
| A hold while a disk is nearly full, or fills within a day | The charger's 800 bytes get the blame for a small disk. |
| Held bytes exceed a quarter of a node's writable space | Chosen. It has no unit, and at a constant rate it leaves four times as long as the hold has lasted. |

Everything below that is a warning with names. The forecast uses the gross write rate, because free space is flat until a hold begins.

## Late commits

The coordinator had three heuristics: a newer connection of the same client, any change of the live nodes, and a commit that differs from the
connection's previous one. The last took KafkaJS's second partition for another client's commit.

| Option | Verdict |
|---|---|
| Order a member's connections in the coordinator | After a takeover or a pause it must distrust every older connection, so a seek-back fails a day later. |
| Refuse every commit of a superseded connection, lower or not | KafkaJS keeps its connections across a coordinator change, so ordinary commits would fail. |
| Record one writer per member | A late commit of another partition makes the old connection the writer again. |
| Record the writer of each offset in the controller | Chosen. Journal 29 rejected it because an administrator's old connection could never rewind; an open connection from outside the group is now exempt. |

The rule is that a connection may not lower an offset that another has written, in the same member epoch, since it was accepted. The late-commit
tests of `CoordinatorFailoverTest` pass unchanged. A member that returns to an older connection and seeks back with its first commit there has that
connection closed, and must retry. A consumer outside any group sends the same bytes as an administrator, often under the same default client id, so
its late commit is recognized only when the close of its connection has arrived too. The old heuristics caught more of those, at the price of rewinds.

## A topic that is created again

A new stream starts above the leader epochs of all deleted streams. A consumer then validates its position, learns that its epoch ends at offset 0,
and reads the new log from its start. Answering "undefined epoch" would have reset it to the end.

For the producer, `UNKNOWN_PRODUCER_ID` was the first guess, but librdkafka treats it as fatal for a batch that has been retried
(`rd_kafka_handle_idempotent_Produce_error`). Accepting any first sequence lets a batch overtake a refused one. So the shard refuses once, retriably, and accepts
the lowest sequence that arrives twice. Expired producers take the same path, where they used to be accepted at any sequence. Reading that code showed
another fault: the expiry of one producer switched off the detection of old duplicates for all with a lower id. It is now recorded per producer.

A retry that arrives after its producer has been forgotten is still appended twice, and no error prevents that: Java's client would start a new epoch and
write it again. It takes a day, or five minutes without memory, which no default delivery timeout of the Java client or librdkafka exceeds.

## Failed commits under overload

Two overloaded secured benchmarks had counted failed commits. Three secured nodes of 678c74c on one core, offered 40,000 readings/s, repeat that: 43 and 48 failures
in two runs, with clean audits and no rebalance. The first guess was the fence after a node's death, but no node was declared dead. In the second run the controller's
leader stepped down, and all 48 failures came within 6 s: 18 `COORDINATOR_NOT_AVAILABLE`, 4 `COORDINATOR_LOAD_IN_PROGRESS`, 1 `NOT_COORDINATOR`
and 25 disconnects, presumably the client's own after those errors. All are retriable, and the benchmark counts them because `commitAsync` does not retry.
No offset is wrong, so the coordinator was left as it is.

## Cost

These are reasoned, not measured. Readings take no new path. A member's offset grows by about 15 bytes in the controller, and a commit from outside a group
costs one system call. Each node scans its groups' shards every 5 s, as before, now including those without a commit. A producer pays one
retry per partition after a re-creation or an expiry. In availability, a stopped established group now ends in refused writes instead of lost records,
unless an operator releases it or the stream has a limit.

## Independent review

### A leader deleted with a stale image

Seed 6001507 lost three unread records. Their leader was cut off from the controller at 70.17 s but kept a follower, so it went on
accepting writes. Another node acknowledged a new group's first commit. At 71.03 s, still within the failure timeout, the leader advanced
the log start; a log line added for the replay showed that its image lacked the group. "The controller is reachable" only means that it
answered recently. A rewind or a longer retention could be missed in the same way.

| Option | Verdict |
|---|---|
| A shorter failure timeout for retention | It only narrows the window. |
| One barrier before each round of checks | If its answer is delayed, the check deletes records that were written after it. |
| A barrier between the choice of an offset and its deletion | Chosen. The groups and the settings are read again after it. |

The shards of a node share one barrier at a time, and only a check that would delete asks for one. Retention now needs a controller that can commit.
Three cases of `RetentionTest` deleted 1,000 of 1,000 records before the fix. A rewind that is acknowledged after the barrier is concurrent with the deletion, and may still lose to it.

Seed 6002577 was an error of the checker. It counted the group's deliberate stop of up to 8 s as a request slower than 1 s, so the cluster never looked healthy for long enough.
The same build passes the seed once the stop is exempt. Every request keeps its limit.

### A commit was acknowledged but not stored

Seed 6406837, one of 12,000 on ac4a76c, also lost three unread records, but the barrier was not at fault. The topic had been deleted (stream 5) and created again (stream 6)
while the new group's coordinator received nothing from the controller. Log lines added for the replay show that it resolved the name to shard 5-0 at 7.97 s.
The controller skipped the unknown shard and answered OK, so at 8.54 s the client got an acknowledgement for a group with no offset, which holds nothing.

| Option | Verdict |
|---|---|
| The controller refuses unknown shards | Stored entries would replay differently, so it needs a new command type. |
| A barrier before names are resolved | It doubles the controller round trips of every commit. |
| The coordinator submits the offsets again for the new stream | It would do so even for a client that has gone. |
| The coordinator checks the shards again when the result arrives | Chosen. Its image then includes the command, and so every earlier deletion. The client gets a retriable error. |

OffsetDelete had the same fault, and has the same check. All four cases of `RecreatedTopicOffsetsTest` got `NONE` before the fix; they are the first to combine a stale coordinator with a re-creation.
On ac4a76c with the fix, the seed refuses that commit at 8.54 s, the retry holds both shards, and the unchanged checker passes. The cost, reasoned, is one lookup per committed partition,
and one retry for a commit that is concurrent with the deletion of one of its topics. OffsetCommit up to version 9 identifies a topic only by its name. So a position in the old topic that a client commits
or retries after the re-creation was stored for the new topic, and retention treated the records below it as read. The next section fixes that for commits with a leader epoch.

### A position in the deleted topic was stored for the new one

Both cases of `RecreatedTopicOffsetsTest.shouldNotStorePositionInDeletedTopicForNewTopic` fetched offset 42 from an empty new topic, where -1 is expected.
The simulator missed it because its clients commit no leader epoch, and it still does not cover it. A stream now records `inheritedLeaderEpoch`, above which its shards start.
The coordinator does not store an offset above 0 whose epoch is between 1 and that value. The verdicts are reasoned.

| Option | Verdict |
|---|---|
| Compare with the controller's `retiredLeaderEpoch`, without a new field | It rises when any other stream is deleted, so valid commits of older streams would be discarded. |
| Compare with the shard's current epoch | A lagging consumer validly commits an earlier epoch. |
| Compare with the first epoch of the log | The coordinator need not have a replica, so commits would depend on the shard's leader. |
| A field in `StreamInfo` | Chosen. Format version 4 is unreleased, and streams of 0.1.0 decode it as 0, which discards nothing. |
| Answer with an error | A retry repeats the same epoch until the client's timeout, and a final error can terminate the consumer. |
| Store offset 0 instead | A late commit would overwrite a valid offset in the new topic. |
| Answer `NONE` and store nothing | Chosen. The result equals that of a commit just before the deletion, and the request's other partitions are stored. |

Offset 0 is stored with any epoch, because OffsetForLeaderEpoch gives a validating consumer that offset together with its old epoch. The reasoned cost is one integer per stream and one lookup per committed partition.

These cases remained until [the last revision](#stale-positions-and-rewinds-during-a-deletion):

- A commit without an epoch (-1, or 0, which no shard has) is stored as before, so retention can still delete the unread records below it. That includes OffsetCommit before version 6 and
  programs that commit a bare offset, such as Java's `new OffsetAndMetadata(offset)`. Such consumers must stop before the re-creation. The request has nothing else that identifies the stream.
- A discarded commit holds no records. A member's subscription does, but a consumer outside a group is protected only from its first stored commit.
- A tool that copies offsets from another cluster must omit their epochs. If a stream was deleted here before the topic's creation, a low foreign epoch is discarded without an error.

### The 60 s stall

Fifteen clients rewound after each of four kills, and librdkafka 2.0.2 took 60.1 to 60.2 s in 3 of 20 calls. Its debug log shows why. The group had moved back to a restarted node,
and the kill had taken the client's only other connection. On `NOT_COORDINATOR` it queues FindCoordinator on the coordinator connection, whose address it has just cleared,
and waits for `socket.timeout.ms`. No server receives that request. With `enable.sparse.connections=false`, 0 of 25 calls took over 2 s. The test's client now has that setting, and
the test has its original timeout again.

### Late commits from outside a group

TCP can retransmit a FIN a round trip after the data, so a single check for the close comes too early. A commit from outside that `CommitOrder` refuses now waits 0.5 s for the close.
If none comes, it is a rewind, and the connection counts as new, so a rewind of 12 partitions waits once (0.8 s in all). A close that is later still goes unnoticed, where 0.1.0 closed the connection.
Comparing client ids or leader epochs was rejected by reasoning: librdkafka's administrator can send the same ones as its consumer, and it does not retry after a close.

### Forgotten producers

A producer that was idle and one that retries send the same request, and the sequence that tells them apart is what was forgotten. These verdicts are reasoned.

| Option | Verdict |
|---|---|
| `UNKNOWN_PRODUCER_ID` | The Java client starts a new epoch and writes the duplicate anyway. |
| A final error | It fails the first new batch of every producer that was idle, which loses data in programs that ignore the result. |
| A final error if the batch's timestamp is old | It refuses producers that write event times. |
| Forget only when the memory is needed | Chosen. A shard keeps up to 1,024 producers at any age, and under pressure expires only as many as it must, where it expired 64. |

### The ownership checker

With the first commit removed and the members silenced for 11 to 16 s, one of 60 seeds gave the report of two owners. The group had expired at 19.8 s, and at 20.3 s a member in
epoch 1 got the partition of an expelled one that remembered epoch 5. The checker took the new member for the stale one. With a temporary checker that instead required the silent member to be fenced,
200 seeds passed, of which one had that overlap. `ConsumerProtocolTest` now shows that such a member can neither commit nor stay, even when its epoch recurs.

### Tests on the old behaviour

On 678c74c, 8 of the 11 cases of `OffsetRewindTest` fail. Without the protection, 3 cases of `GroupProtectionRulesTest` fail. The group, retention, topic and produce tests noticed neither the removal of the hold on shards without a commit
nor that of the inherited epochs and producers, so each now has a module test that does. `GroupProtectionIT` failed once because the controller's time advances in steps, and kcat's only run fell within one. It now runs kcat until the group is established.
That time also stands still while the clocks do not agree, so activity in such a period does not count toward the protection age.

### Variations on real processes

Group expiry was 10 s, the protection age 6 s and retention 2 s. The clients were librdkafka, kafka-python and mosquitto.

| Variation | Result |
|---|---|
| A group reads one of four partitions, and stops for 30 s | It then reads 100 of 100. |
| Partitions are added after the group has stopped | They are held. |
| A pattern subscription includes a topic that was never read; that topic is then released | Held; then deleted and reported, while the other topic stays held |
| A consumer outside a group repeats offset 0 for 9 s | Established and held |
| One commit, with and without `group protect` | Held; expired and reported with 20 records |
| An offline MQTT session | It is named, and the cluster is healthy. |
| Three rewinds, one partition per request, on a connection older than the consumer's | 12 of 12 each time |
| An idempotent producer while its topic is created with 3, 1 and 5 partitions; again with one record per batch | 200 of 200 in order each time |
| A librdkafka group at offset 50 while its topic is created again with 20 records | It reads 20. |

The seeds also showed `group_removed` counting the unread records of a stream that had been deleted. It no longer does.

## Expired producers and activity time

### The retry of an expired producer

A retry was still appended twice once its producer had expired: `IdempotentProduceTest` even expected the second offset, 1,101. With `POLICY_VIOLATION` expected, it and a new
case of `StreamMemoryTest` failed on the old code. The simulator missed it because its runs are shorter than the five minutes before any expiry, and it still does not cover it.

| Option (reasoned) | Verdict |
|---|---|
| One greatest timestamp of all expired producers | One timestamp an hour ahead refuses every idle producer for up to an hour, and without a limit under `LogAppendTime`. |
| The same, limited to the broker's time | The retry of a producer whose clock is ahead is appended again. |
| Accept any batch of a newer epoch | After the first error, clients renumber their other open batches in a new epoch, so those would be duplicated. |
| A greatest timestamp for each of 64 ranges of ids, merging the oldest neighbours | Chosen. It never underestimates, and a future timestamp stays with its id until about 32 producers have one. |

Nodes assign ids from blocks, so a new producer could get an id inside a merged range, and a backfill of old timestamps would fail even after a restart. `ProduceHandlerTest` showed id 1 assigned after
an id of a later block. A node now replaces a block that is a minute old, and uses the old one only if the controller does not answer.

On real processes, with an expiry of 1 s, the Java client and librdkafka 2.0.2 each wrote a record, were expired, and sent the same timestamp again. Both reported the error for that record alone,
and wrote the next two once each. By its source, librdkafka with `enable.gapless.guarantee` stops instead.

The price is the one for which timestamps were first rejected: an older producer that is unknown to the shard is refused while its event times are not above its range's. That is an error, where the duplicate was silent.
Batches of 0.1.0 carry no timestamp in the state, so their retries after an expiry are not recognized. The reasoned cost is 8 bytes and one map lookup per idempotent batch, a few scans of 64 ranges per expiry,
and at most one more controller command per node and minute. A new producer may wait up to 5 s for its id just after the controller is lost.

### Activity while the clocks disagree

The protection age used the controller's running time, which stops without agreement so that nothing expires. In `CommandSubmissionTest`, a group that committed for 24 s with a protection age of 20 s stayed provisional.
Establishing every group that is active during a disagreement would keep each console consumer forever. Entries now carry a second time, which advances by the greater of the running time and the leader's monotonic clock.
A fast clock can only protect a group early. It costs a few bytes per controller entry.

### Left as it was

A rewind that is concurrent with a deletion can still lose to it. Ordering the two needs the controller to record each shard's intended log start. The late commit of a consumer outside any group is still
recognized only by the close of its connection, since `shouldRewindRepeatedlyOnConnectionThatIsOlderThanTheConsumers` sends the same requests and must succeed.

## Stale positions, and rewinds during a deletion

### Positions without a leader epoch

On three processes, a KafkaJS and a kafka-python member each read 20 records and were suspended with SIGSTOP. Their topics were created again with 50 records.
On 678c74c each then read 30 of the 50. With the rules below each read all 50, and 30 of them twice. This was one run of each build.

| Option (reasoned) | Verdict |
|---|---|
| Start the new topic's offsets above the old ends | Programs expect a new topic to start at 0, and the controller knows no ends. |
| Compare every commit with the log end | All commits would depend on leaders, and Kafka lets a tool import offsets before records. |
| Compare with the log end only where the name was used before | Chosen, but not enough: the run above has a position within the new log. |
| Compare a member's commit with the streams that existed when its generation began | Chosen too. The generation saves the next stream id, so a new coordinator knows it. |
| Only refuse, and rebalance | The member would restart by `auto.offset.reset`, by default at the end. So the group gets offset 0 if it has none. |
| A retriable error outside a group | The retry would succeed once the log had grown. The error is final. |
| A list of the last deleted names | It forgets a name silently. A Bloom filter errs toward checking: after 1,000 deleted names, in 0.4% of new topics. |

No commit is acknowledged without being stored any more. An imported offset with any epoch is stored in a topic with a new name, and refused with an error if a reused name makes its epoch ambiguous.

Eight cases of `RecreatedTopicOffsetsTest` failed first. In `shouldNotReleaseRecordsThatAreWrittenAfterCommit`, retention deleted 6 of 6 unread records, and
`shouldStoreImportedOffsetInTopicWithoutPredecessor` fetched -1 after committing 42. The other six got `NONE`. The case in `ConsumerProtocolTest` was written after the fix.
Two older tests committed 42 in an empty new topic, and now use offsets within the log. The simulator missed this because each round of `GroupLifecycleClient` used a new group and
valid offsets. It now also commits a position beyond the end of each re-created topic. It still has no member that outlives its topic.

The reasoned cost falls on topics with a reused name, for commits without an epoch. They need one round trip per partition unless the coordinator's own replica has the offset,
and get a retriable error for that partition after at most 0.5 s if its leader does not answer.

### A rewind during a deletion

Three cases of `RewindDuringDeletionTest` failed first. After the acknowledgment of a rewind, Fetch and ListOffsets returned offset 0, although its deletion was already in the leader's log.
The simulator's rewinding client never reads afterwards, so it could not see this, and still cannot.

| Option (reasoned) | Verdict |
|---|---|
| The controller records each intended log start, as proposed above | It adds stored state per shard, and must still accept a rewind to deleted records, as Kafka does. |
| The coordinator waits for the leader before it acknowledges a rewind | The retry of a stored rewind no longer looks like one, so every commit would have to wait. A join would still race. |
| The leader hides the records before it submits its barrier | Chosen. A commit before the barrier cancels the deletion, and one after it cannot see the records. It needs no message and no stored state. |

`retention.pml` verifies the rule. It also needs the limit that the leader deletes no more than it has hidden; the old code could raise the offset after the barrier.
Reads of expired records, and offset queries other than for the latest, wait for one barrier and one commit per deletion. A leader without a responsive follower stops hiding,
or a survivor would refuse the earliest offset for the whole outage. Such a node, like a deposed leader, can serve records that are then deleted.

### What no server can decide

`commit-ambiguity.pml` searches pairs of histories for equal observations that require opposite decisions. It finds the late commit whose close is delayed, and the position
without an epoch from outside a group. With a timely close and an epoch it finds none.
