/** The adapters for S3 and for a shared directory. */
@NullMarked
package io.onelog.tiering.store;

import org.jspecify.annotations.NullMarked;
