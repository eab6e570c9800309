/** The part of a log that an object store holds, as its replicas know it. */
@NullMarked
package io.onelog.replication.remote;

import org.jspecify.annotations.NullMarked;
