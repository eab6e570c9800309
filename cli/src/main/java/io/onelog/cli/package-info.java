/** The {@code onelog} command and its subcommands. */
@NullMarked
package io.onelog.cli;

import org.jspecify.annotations.NullMarked;
