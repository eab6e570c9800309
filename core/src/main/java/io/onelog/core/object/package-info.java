/** The injected object store. */
@NullMarked
package io.onelog.core.object;

import org.jspecify.annotations.NullMarked;
