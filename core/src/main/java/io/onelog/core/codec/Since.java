package io.onelog.core.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks what a cluster version adds to a format. A {@link WireWriter} of an earlier version throws
 * {@link InactiveVersionException} instead of writing it.
 *
 * <ul>
 *   <li>A <em>record</em> or an <em>enum constant</em> does not exist in earlier versions.
 *   <li>A <em>record component</em> is omitted in earlier versions, where its value is 0, false,
 *       null, empty or the first enum constant. A component of a record type must be nullable.
 *   <li>A <em>method</em> or a <em>constant</em> belongs to a hand-written format. The method must
 *       itself compare that version with its writer's or with the {@link VersionGate}.
 * </ul>
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT, ElementType.FIELD, ElementType.METHOD})
public @interface Since {
  ClusterVersion value();
}
