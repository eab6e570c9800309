/** Value types and checks that every module shares. */
@NullMarked
package io.onelog.core;

import org.jspecify.annotations.NullMarked;
