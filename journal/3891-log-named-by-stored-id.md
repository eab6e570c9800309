# `onelog log` named a shard by its stored id

**Found by** a model, as a known issue. A shard that was added after an accepted loss appeared as `5-481230849`, and `--shard 5-1` selected nothing, or the lost log.

**Fix.** It is `5-1@7343`, and JSON has `log_generation`. `--shard 5-1` selects the shard's only log, and otherwise lists the choices. The stored id still works, because file names contain it.

**Test.** `LogCommandTest`.
