/** The replicated log that the controller needs, independent of any consensus library. */
@NullMarked
package io.onelog.metadata.consensus;

import org.jspecify.annotations.NullMarked;
