package io.onelog.core.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record component that stored data lacks before a format version. Such data decodes it as
 * {@link #defaultValue} if it is an integer, and otherwise as false, null, empty or the first enum
 * constant. A component of a record type must be nullable.
 *
 * <p>It describes the formats that precede cluster version 1. Later changes use {@link Since}.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface AddedIn {
  /** The first {@link WireReader#getFormatVersion} that has the component. */
  int formatVersion();

  long defaultValue() default 0;
}
