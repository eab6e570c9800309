package io.onelog.server.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A deleted stream that has been brought back.
 *
 * @param id its new id
 * @param restoredTimeMs it has every record that was committed at this time, except in {@code
 *     emptyShards}, which had no backup
 */
public record RestoredStream(String name, long id, long restoredTimeMs, List<Integer> emptyShards) {
  /** {@code id} is the former id, which is needed only if several deleted streams had the name. */
  public record Selection(@Nullable Integer id) {}
}
