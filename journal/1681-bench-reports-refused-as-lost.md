# The audit reported refused commands as lost

**Found by** a tester (a model). Produce requests were refused during a clock step. All 15,991 acknowledged commands were read, but the audit reported 3,985 as `LOST`.

**Cause.** The auditor took a device's N acknowledgments for its first N sequences, also after a refusal.

**Fix.** A Kafka producer's ledger lists its refused sequences, and N acknowledgments promise the first N others. A refusal still fails the audit.

**Tests.** `AuditorTest.shouldNotReportRefusedReadingsAsLost` and `shouldFailOnLostReadingBesideRefusedOnes`.

**Cost.** The ledger that a worker sends has one more field.
