package io.onelog.metadata.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.metadata.LogEnd;
import io.onelog.transport.Message;
import java.util.List;

/** A node's votes in running elections. It has no answer. */
@TypeId(104)
public record LogEndReport(List<LogEnd> logEnds) implements Message {}
