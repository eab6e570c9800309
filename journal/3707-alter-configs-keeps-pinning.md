# AlterConfigs undid a reassignment

**Found by** [a tester's reading](3230-testers.md) (a model).

**Cause.** The legacy AlterConfigs resets the settings that it omits. That included `replicas.pinned`, which a reassignment sets without the client's knowledge, so balancing then moved the replicas back.

**Fix.** It changes that setting only if it names it. In Kafka, no change of settings moves a replica.

**Test.** `TopicAdministrationTest.shouldResetChangeableSettingsThatAlterConfigsOmitsButKeepPinning` failed before.
