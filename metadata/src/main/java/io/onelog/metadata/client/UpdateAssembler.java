package io.onelog.metadata.client;

import io.onelog.metadata.GroupDirectory;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.protocol.GroupDelta;
import io.onelog.metadata.protocol.MetadataDelta;
import io.onelog.metadata.protocol.MetadataUpdate;
import io.onelog.metadata.protocol.UpdatePart;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Collects the {@link UpdatePart}s of one update, so that it takes effect as a whole. */
final class UpdateAssembler {
  private final long term;
  private final long baseVersion;
  private final long version;
  private final List<StreamInfo> streams = new ArrayList<>();
  private GroupDirectory groups;
  private int partCount;

  /** {@code currentGroups} are those of {@code baseVersion}, unless that is 0. */
  UpdateAssembler(long term, long baseVersion, long version, GroupDirectory currentGroups) {
    this.term = term;
    this.baseVersion = baseVersion;
    this.version = version;
    this.groups = baseVersion == 0 ? GroupDirectory.EMPTY : currentGroups;
  }

  /** Returns false unless {@code part} is the next one of this update. */
  boolean addPart(UpdatePart part) {
    if (!isNextMessage(part.term(), part.baseVersion(), part.version(), part.index())) {
      return false;
    }
    partCount++;
    streams.addAll(part.streams());
    groups = part.groups().applyTo(groups);
    return true;
  }

  boolean hasAllPartsOf(MetadataUpdate update) {
    return isNextMessage(update.term(), update.baseVersion(), update.version(), update.partCount());
  }

  GroupDirectory completeGroups(GroupDelta lastDelta) {
    return lastDelta.applyTo(groups);
  }

  MetadataDelta completeDelta(MetadataDelta lastDelta) {
    return lastDelta.withStreams(
        Stream.concat(streams.stream(), lastDelta.streams().stream()).toList());
  }

  private boolean isNextMessage(
      long messageTerm, long messageBaseVersion, long messageVersion, int index) {
    return messageTerm == term
        && messageBaseVersion == baseVersion
        && messageVersion == version
        && index == partCount;
  }
}
