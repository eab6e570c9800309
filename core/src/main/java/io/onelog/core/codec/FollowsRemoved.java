package io.onelog.core.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record component before which older stored data has a component that no longer exists.
 * Decoding skips its value.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface FollowsRemoved {
  /** The scalar type of the removed component. */
  Class<?> type();

  /** The first {@link WireReader#getFormatVersion} that has it. */
  int firstVersion();

  /** The last format version that has it. */
  int lastVersion();
}
