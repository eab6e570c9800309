/** Reads the session entries and snapshots of releases up to 0.2.0. */
@NullMarked
package io.onelog.session.server.migration;

import org.jspecify.annotations.NullMarked;
