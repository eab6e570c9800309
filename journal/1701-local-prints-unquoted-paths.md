# `onelog local` printed commands with unquoted paths

**Found by** a fixer (a model), who checked a reported suspicion against the code. With a space, a quote or `$` in `--data-dir`, the printed `export` command failed or set wrong paths.

**Cause.** The paths were inserted without quoting, also in the command that restarts an exited node.

**Fix.** Both commands put a path in single quotes unless it has only ASCII letters, digits and `_./-`.

**Test.** `LocalCommandTest` runs the `export` command in `sh`. Three of its four paths fail without the quoting.

**Cost.** None.
