/** Fixtures for the tests of other modules and for the simulator. All are single-threaded. */
@NullMarked
package io.onelog.metadata.testing;

import org.jspecify.annotations.NullMarked;
