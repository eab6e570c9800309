# Tests for the known issues that had none

A developer (a model) went through the six rows. Four bugs now have a test that is expected to fail. None of the six is fixed, and no fix was attempted.

| Name | Test | What it shows |
|---|---|---|
| `kafkajs-dials-killed-node` | `KafkaJsLookupIT` | The client replaces `Math.random`, so every attempt picks the killed node ([journal 185](185-kafkajs-rewind-after-kill.md)), and `describeGroups` fails with `ECONNREFUSED`. In a control run with `listGroups` first, the assertion passed. |
| `other-program-takes-reserve` | `ReserveFileTest.shouldLeaveSpaceForVoterWhileAnotherProgramKeepsWriting` | A disk that is filled again after the release has no free byte. This is only the cause: the voter's stop needs Ratis on a real, full file system. A fix would preallocate the voter's files, and would need a test there. |
| `batch-decompression-undivided` | `RecordReaderMemoryTest.shouldDecompressOnlyPartOfLargeBatchForItsFirstRecord` | Reading the first record decompresses the whole batch, so the scan cannot yield. It was part of the row on heavy producers. |

## Rows that still have no test

**The 60 s stall of librdkafka** depends on timing inside the client. A scripted mock broker gave librdkafka 2.0.2 the history of
[journal 35](35-group-protection-and-rewinds.md#the-60-s-stall): it closed every connection but the coordinator's, and answered the next commit with `NOT_COORDINATOR`.
With `socket.timeout.ms=8000`, 40 of 60 commits took over 7 s. So the stall needs no Onelog node, and a test would pass or fail by chance. Pinned to one CPU, 40 of 40 stalled,
but that still relies on the scheduler.

**The Mosquitto bridge over MQTT 5** is described in [1425](1425-mqtt5-bridge-loses-commands.md).

**Cold scans, large records without `-Xmx`, and floods of retained topics** are latencies from the [benchmarks](2785-measurements-of-disruptive-clients.md), which were not run again.
They show only as elapsed time on real disks, heaps and CPUs, and no count of work is known that stands for them.

**Heavy Kafka producers, large changes of users or rules, and passes over all streams or replicas.** The first is a latency as well. The second was never measured or reproduced
([journal 42](42-loop-budget.md)). The replication tick still visits every replica in one task, but its loop does not charge the work budget, so a test has nothing to count.
A test is possible once the passes count their visits; that was not built.
