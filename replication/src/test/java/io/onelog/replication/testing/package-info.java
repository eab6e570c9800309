/** Fixtures for the tests of other modules and for the simulator. All are single-threaded. */
@NullMarked
package io.onelog.replication.testing;

import org.jspecify.annotations.NullMarked;
