/** The keys of objects, and the manifests that list them. */
@NullMarked
package io.onelog.tiering.layout;

import org.jspecify.annotations.NullMarked;
