# The documented backup command hid a second backup inside the first

**Found by** the tester of the operator's tools (a model). After two backups, a restore had only the first one's data: 900 of 1,000 records were missing.

**Cause.** `cp -a SOURCE TARGET` copies into `TARGET` if that exists, and a node ignores the subdirectory.

**Fix.** The documented commands copy to a new directory and rename it. Earlier copies get numbered names.

**Test.** The tester's script, which runs the document's commands, finds no record missing. CI has no test of these commands.
