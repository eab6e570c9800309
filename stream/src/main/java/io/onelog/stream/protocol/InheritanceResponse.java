package io.onelog.stream.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.util.List;

/** The topics of {@code request} on which the catch-all stream has a retained message. */
@TypeId(303)
public record InheritanceResponse(InheritanceRequest request, List<String> inheritedTopics)
    implements Message {}
