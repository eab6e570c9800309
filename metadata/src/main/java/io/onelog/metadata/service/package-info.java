/** Assembles the metadata components of one node, on its main loop. */
@NullMarked
package io.onelog.metadata.service;

import org.jspecify.annotations.NullMarked;
