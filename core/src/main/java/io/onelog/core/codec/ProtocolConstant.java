package io.onelog.core.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a constant whose value other nodes assume. It is part of the schema of each {@link
 * ClusterVersion}, so a new value needs a second constant with {@link Since}.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.FIELD)
public @interface ProtocolConstant {}
