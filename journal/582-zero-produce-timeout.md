# A Produce with a timeout of 0 always timed out

**Found by** the author of journal 154 (a model), by reading.

**Cause.** Every response follows the commit, so `timeout_ms` applies with `acks=1` too, where Apache Kafka ignores it.

**Fix.** A `timeout_ms` of 0 or less means 30 s.

**Test.** `ProduceHandlerTest.shouldAcknowledgeAcksOneWithNonPositiveTimeout`.
