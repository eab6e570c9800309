package io.onelog.session.server.state;

import org.jspecify.annotations.Nullable;

/**
 * The subscriptions of one session shard to one filter, if there are several or the filter has a
 * queue. A record matches the set once, whatever its size.
 */
public final class SubscriberSet extends IndexEntry {
  private final String filter;
  private final int shardIndex;
  private final SubscriptionRing connected = new SubscriptionRing();
  private final SubscriptionRing offline = new SubscriptionRing();
  private int readerCount;

  /** Null while every member has taken every record. */
  @Nullable FilterQueue queue;

  SubscriberSet(String filter, int shardIndex) {
    this.filter = filter;
    this.shardIndex = shardIndex;
  }

  @Override
  public String getFilter() {
    return filter;
  }

  @Override
  public int getShardIndex() {
    return shardIndex;
  }

  public SubscriptionRing getConnected() {
    return connected;
  }

  public SubscriptionRing getOffline() {
    return offline;
  }

  public int getSize() {
    return connected.getSize() + offline.getSize();
  }

  /** Returns the number of members that are connected or have a QoS above 0. */
  public int getReaderCount() {
    return readerCount;
  }

  void addMember(ActiveSubscription member) {
    member.set = this;
    member.listedAsConnected = member.getSession().isConnected();
    (member.listedAsConnected ? connected : offline).addLast(member);
    countReader(member.queuePosition, 1);
  }

  void removeMember(ActiveSubscription member) {
    (member.listedAsConnected ? connected : offline).remove(member);
    member.set = null;
    countReader(member.queuePosition, -1);
  }

  /** Adds {@code delta} to the number of members at queue position {@code position}. */
  void countReader(long position, int delta) {
    if (position != ActiveSubscription.NOT_READING) {
      readerCount += delta;
      if (queue != null) {
        queue.countReaders(position, delta);
      }
    }
  }
}
