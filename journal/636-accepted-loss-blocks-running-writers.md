# After an accepted loss, running nodes could not write to the shard

**Found by** the author of the fix for [the skipped messages](630-restore-skips-new-messages.md) (a model). Three of six disks were erased and their loss was accepted.
Health was `healthy`, but a publish through a surviving node got no PUBACK, and the shard counted `sequence_gap` refusals.

**Cause.** The writer's channel continued after sequences that the shard had lost, and that it could not resend. The documented restart of
the gateways ends that for them, but session shards write wills and QoS 2 state through such channels too.

**Fix.** A shard continues at the sequence below which the writer knows every outcome, if that is beyond its own.

**Test.** `PublishClientTest.shouldContinueChannelWhoseCommittedOperationsAreLost`.
