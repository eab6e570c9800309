/** The stored formats of earlier releases, which are read and never written. */
@NullMarked
package io.onelog.metadata.migration;

import org.jspecify.annotations.NullMarked;
