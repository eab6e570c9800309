/**
 * The real file system. This is the only package of the module that starts threads: one for each
 * executor.
 */
@NullMarked
package io.onelog.storage.disk;

import org.jspecify.annotations.NullMarked;
