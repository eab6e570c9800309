package io.onelog.metadata.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.util.List;

/**
 * An operator has stated that the running nodes' directories are current, so that they need not
 * wait for {@code nodeIds}.
 *
 * @param isRelayed whether the sender passes it on, so that the receiver need not
 */
@TypeId(1251)
public record AbsenceDeclaration(List<Integer> nodeIds, boolean isRelayed) implements Message {}
