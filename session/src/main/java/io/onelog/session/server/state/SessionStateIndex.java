package io.onelog.session.server.state;

import io.onelog.session.protocol.ConnectionDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The clients' sessions of one shard, by what a leader waits for. Every replica keeps it, so that a
 * new leader scans no sessions. Each session is in one bucket, whose order is not replicated.
 *
 * <pre>
 * session                              bucket
 * Connected                            its gateway
 * Offline without a will               the interval of the session clock in which it expires
 * Released, Lost, Offline with a will  unsettled
 * </pre>
 */
public final class SessionStateIndex {
  public static final long EXPIRY_BUCKET_MS = 16_000;

  private final Long2ObjectHashMap<Bucket> bucketsByGatewayId = new Long2ObjectHashMap<>();
  private final NavigableMap<Long, Bucket> bucketsByStartMs = new TreeMap<>();
  private final SessionTable sessions;
  private final Bucket unsettled = new Bucket(null, 0);

  static final class Bucket {
    private final IntArrayList slots = new IntArrayList();

    /** The map that lists this bucket under {@link #key} while it is not empty. */
    private final @Nullable Map<Long, Bucket> owner;

    private final long key;
    private long digest;

    private Bucket(@Nullable Map<Long, Bucket> owner, long key) {
      this.owner = owner;
      this.key = key;
    }
  }

  SessionStateIndex(SessionTable sessions) {
    this.sessions = sessions;
  }

  /** Returns the gateways that have a connected session. */
  public List<Long> listGatewayIds() {
    return new ArrayList<>(bucketsByGatewayId.keySet());
  }

  public boolean hasConnectedSessions(long gatewayId) {
    return bucketsByGatewayId.containsKey(gatewayId);
  }

  public List<Session> listConnectedSessions(long gatewayId) {
    Bucket bucket = bucketsByGatewayId.get(gatewayId);
    return bucket == null ? List.of() : addSessions(bucket, new ArrayList<>());
  }

  /** Returns the {@link ConnectionDigest} of {@link #listConnectedSessions}. */
  public long getConnectionDigest(long gatewayId) {
    Bucket bucket = bucketsByGatewayId.get(gatewayId);
    return bucket == null ? 0 : bucket.digest;
  }

  /** Returns the disconnected sessions that wait for more than their expiry. */
  public List<Session> listUnsettledSessions() {
    return addSessions(unsettled, new ArrayList<>());
  }

  /**
   * Returns the offline sessions without a will that expire from {@code startMs} until before
   * {@code endMs}. Each bound is a multiple of {@link #EXPIRY_BUCKET_MS}, or {@link
   * Long#MIN_VALUE}.
   */
  public List<Session> listExpiringSessions(long startMs, long endMs) {
    List<Session> expiring = new ArrayList<>();
    bucketsByStartMs.subMap(startMs, endMs).values().forEach(each -> addSessions(each, expiring));
    return expiring;
  }

  private List<Session> addSessions(Bucket bucket, List<Session> target) {
    bucket.slots.forEachInt(slot -> target.add(sessions.getSession(slot)));
    return target;
  }

  /** Must follow every change of the connection state, will or expiry of {@code session}. */
  void updateSession(Session session) {
    removeSession(session);
    if (!session.isShareGroup()) {
      Bucket bucket = selectBucket(session);
      session.bucket = bucket;
      session.bucketIndex = bucket.slots.size();
      bucket.slots.addInt(session.slot);
      bucket.digest += ConnectionDigest.hashConnectionId(session.getConnectionId());
    }
  }

  /** Must precede a change of the connection id of {@code session}. */
  void removeSession(Session session) {
    Bucket bucket = session.bucket;
    if (bucket == null) {
      return;
    }
    session.bucket = null;
    bucket.digest -= ConnectionDigest.hashConnectionId(session.getConnectionId());
    int lastSlot = bucket.slots.removeAt(bucket.slots.size() - 1);
    if (lastSlot != session.slot) {
      sessions.getSession(lastSlot).bucketIndex = session.bucketIndex;
      bucket.slots.setInt(session.bucketIndex, lastSlot);
    } else if (bucket.slots.isEmpty() && bucket.owner != null) {
      bucket.owner.remove(bucket.key);
    }
  }

  private Bucket selectBucket(Session session) {
    return switch (session.getConnectionState()) {
      case ConnectionState.Connected _ ->
          getOrCreateBucket(bucketsByGatewayId, session.getGatewayId());
      case ConnectionState.Offline offline when session.getWill() == null ->
          getOrCreateBucket(
              bucketsByStartMs,
              getBucketStartMs(offline.sessionClockMs() + session.getExpirySeconds() * 1000));
      case ConnectionState.Ended _ -> unsettled;
    };
  }

  public static long getBucketStartMs(long clockMs) {
    return clockMs - Math.floorMod(clockMs, EXPIRY_BUCKET_MS);
  }

  private static Bucket getOrCreateBucket(Map<Long, Bucket> buckets, long key) {
    Bucket bucket = buckets.get(key);
    if (bucket == null) {
      bucket = new Bucket(buckets, key);
      buckets.put(key, bucket);
    }
    return bucket;
  }
}
