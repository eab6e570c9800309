# Budgets charged received bytes, not their buffers

**Found by:** a reader of the fix in entry 70 (a model).

**Symptom:** A receive buffer can be three times as large as its contents, so a gateway's 24% share could take 72% of its heap.
This follows from the code; no node was seen to exit.

**Cause:** `MqttConnection` and `KafkaConnection` charged `data.remaining()`, and did not see the buffers of TLS and WebSocket.

**Fix:** Every `ReceiveBuffer` reports changes of its capacity to the handler, through the adapters, and drops its memory at a
close. Above 1 MiB, capacities grow by half and no longer double. `OverflowQueue` fills its chunks, and is charged by capacity
too.

**Cost:** Fewer incomplete packets fit into a budget. A Kafka request needs up to 1.5 times its size of `max_memory_bytes`.

**Test:** `shouldChargeCapacityOfReceiveBuffers` in `BufferBudgetTest` and `ClientConnectionTest`; `OverflowQueueTest`. The budget
of `ClientConnectionTest` rose from 120 to 136 KiB, so that it still holds exactly two of its three frames of 50 KiB.
