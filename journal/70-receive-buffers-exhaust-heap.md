# Stalled clients kept the buffers of earlier packets

**Found by:** the tester of the code review (a model).

**Symptom:** A gateway with 384 MiB of heap exited after 178 devices had each sent 1 MiB and 100 bytes of the next packet. 40
Kafka clients did the same to 1 GiB.

**Cause:** `ReceiveBuffer` released its buffer only when no byte remained, while the budgets counted the remaining bytes.

**Fix:** It moves the remainder to a smaller buffer once the capacity exceeds three times that. TLS and WebSocket use the same
class.

**Test:** `ReceiveBufferPoolTest.shouldNotKeepBufferOfLargeFrameForStartOfNextFrame`.
