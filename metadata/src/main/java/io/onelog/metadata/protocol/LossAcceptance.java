package io.onelog.metadata.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.util.List;

/** Tells a voter that an operator has given up the commits that only {@code nodeIds} hold. */
@TypeId(144)
public record LossAcceptance(List<Integer> nodeIds) implements Message {}
