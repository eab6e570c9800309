# Commands exited with 0 after their output had failed

**Found by:** the tester of the operator's tools (a model).

**Symptom:** On a full file system, `log export` wrote about 7,900 of 20,000 records and `log export-controller` nothing. Both
exited with 0.

**Cause:** `System.out` swallows write errors, and the commands that checked for one took it for a reader that had gone.

**Fix:** The entry point checks standard output after every command. A failed write gives exit code 1 unless the output is a pipe,
so `| head` still succeeds.

**Test:** `LogExportIT.shouldFailIfOutputCannotBeWritten`.
