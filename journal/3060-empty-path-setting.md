# An empty `data_dir` was accepted

**Found by** a model tester: the node wrote beside its configuration file.

**Cause.** An empty path resolves to its base directory.

**Fix.** Path settings refuse a blank value.

**Test.** `NodeConfigReaderTest`.
