package io.onelog.session.server.state;

import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireWriter;
import io.onelog.replication.SlicedTask;
import io.onelog.security.Principal;
import io.onelog.session.Subscription;
import io.onelog.session.server.migration.SessionMigration;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionShardSnapshotTest {
  private static final int CLIENT_COUNT = 100;
  private static final int SLICE_BYTES = 100;
  private static final ShardId SOURCE = new ShardId(1, 0);

  private final SessionShardState state = new SessionShardState(0, new SubscriptionIndex());

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void shouldEncodeStateAsOfItsBeginningWhileSessionsChange(int seed) {
    Random random = new Random(seed);
    for (int snapshot = 0; snapshot < 5; snapshot++) {
      changeSessions(random, 5 * CLIENT_COUNT);
      if (snapshot % 2 == 1) {
        // An abandoned snapshot must not affect the next one.
        SessionShardSnapshot.beginEncoding(state, new WireWriter()).runSlice(SLICE_BYTES);
        changeSessions(random, 10);
      }
      Map<Long, String> expected = describeSessions(state);

      WireWriter output = new WireWriter();
      SlicedTask encoding = SessionShardSnapshot.beginEncoding(state, output);
      while (!encoding.runSlice(SLICE_BYTES)) {
        changeSessions(random, 10);
      }

      SessionShardState restored = new SessionShardState(0, new SubscriptionIndex());
      SlicedTask restore =
          SessionShardSnapshot.beginRestore(output.getView(), restored, new VersionGate());
      int sliceCount = 1;
      while (!restore.runSlice(SLICE_BYTES)) {
        sliceCount++;
      }
      assertThat(describeSessions(state)).isNotEqualTo(expected);
      assertThat(describeSessions(restored)).isEqualTo(expected);
      assertThat(sliceCount).isGreaterThan(10);
    }
  }

  @Test
  void shouldRestoreCursorsQueuesAndGroupsOfVersion4() {
    // Commit dc5d4cc wrote this snapshot after the operations below.
    byte[] stored =
        HexFormat.of()
            .parseHex(
                "04808080010102011200000001808080010a0000000004020163808080018080800102020078"
                    + "00ce020100040203612f23020000000001230200000000000000000102000e0101230e020361"
                    + "2f2303612f620e000123000e00020000000201230004010002040123020002000e8080800102"
                    + "000000021080808001020000000203612f2300020100020403612f23020001000e8080800102"
                    + "000000");
    long sessionId = state.getNextConnectionEpoch();
    List.of(
            new SessionOperation.SetCursors(1, new long[] {7}),
            new SessionOperation.Connect(
                "c", sessionId, sessionId, 1, 1, 0, 60, null, Principal.ANONYMOUS),
            new SessionOperation.Subscribe(sessionId, Subscription.of("a/#", 1)),
            new SessionOperation.StartRetainedScan(sessionId, 1, "a/#", List.of(SOURCE)),
            new SessionOperation.Subscribe(sessionId, Subscription.of("#", 1)),
            new SessionOperation.StartRetainedScan(sessionId, 2, "#", List.of(SOURCE)),
            new SessionOperation.RefillRetained(sessionId, SOURCE, List.of(), "a/b"),
            new SessionOperation.Enqueue(
                SOURCE, 7, new PublishOptions(1, false, 0), List.of("a/#", "#")),
            new SessionOperation.Enqueue(SOURCE, 8, new PublishOptions(1, false, 0), List.of("#")),
            new SessionOperation.Share(new ShareChange.AddMember(sessionId, 5)))
        .forEach(state::apply);

    SessionShardState restored = new SessionShardState(0, new SubscriptionIndex());
    new SessionMigration(restored)
        .beginRestore(ByteBuffer.wrap(stored))
        .runSlice(Integer.MAX_VALUE);

    assertThat(encodeState(restored)).isEqualTo(encodeState(state));
  }

  @Test
  void shouldRestoreWillReservationsInSlices() {
    addWillReservations();
    SessionShardState restored = new SessionShardState(0, new SubscriptionIndex());

    SlicedTask restore =
        SessionShardSnapshot.beginRestore(
            ByteBuffer.wrap(encodeState(state)), restored, new VersionGate());

    assertThat(restore.runSlice(SLICE_BYTES)).isFalse();
    assertThat(restored.getWillReservations().listReservations()).hasSizeLessThan(10);
    assertThat(restore.runSlice(Integer.MAX_VALUE)).isTrue();
    assertThat(encodeState(restored)).isEqualTo(encodeState(state));
  }

  @Test
  void shouldEncodeWillReservationsInSlices() {
    addWillReservations();
    WireWriter output = new WireWriter();

    SessionShardSnapshot.beginEncoding(state, output).runSlice(SLICE_BYTES);

    expectFailure(
        "snapshot-header-undivided",
        () -> assertThat(output.getSize()).isLessThan(10 * SLICE_BYTES));
  }

  private void addWillReservations() {
    for (int index = 0; index < 1000; index++) {
      state
          .getWillReservations()
          .putReservation(new WillReservation(index, "d" + index, SOURCE, true));
    }
  }

  private static byte[] encodeState(SessionShardState encoded) {
    WireWriter output = new WireWriter();
    SessionShardSnapshot.beginEncoding(encoded, output).runSlice(Integer.MAX_VALUE);
    return output.toByteArray();
  }

  private void changeSessions(Random random, int count) {
    for (int change = 0; change < count; change++) {
      state.apply(new SessionOperation.SetCursors(SOURCE.streamId(), new long[1]));
      state.apply(drawOperation(random));
    }
  }

  private SessionOperation drawOperation(Random random) {
    String clientId = "client-" + random.nextInt(CLIENT_COUNT);
    Session session = state.findSession(clientId);
    long epoch = state.getNextConnectionEpoch();
    long sessionId = session == null ? epoch : session.getSessionId();
    List<SessionOperation.Recipient> recipients =
        List.of(
            new SessionOperation.Recipient(sessionId, new DeliveryOptions(1, false, List.of())));
    return switch (session == null ? 0 : random.nextInt(8)) {
      case 0, 1 -> ConnectionOperations.toggleConnection(state, clientId);
      case 2 ->
          session.isConnected()
              ? ConnectionOperations.toggleConnection(state, clientId)
              : new SessionOperation.EndSession(sessionId);
      case 3 ->
          new SessionOperation.Subscribe(sessionId, Subscription.of(clientId, random.nextInt(3)));
      case 4 -> new SessionOperation.UseShard(sessionId, SOURCE, true);
      case 5 -> new SessionOperation.Route(SOURCE, epoch, recipients, List.of());
      case 6 -> new SessionOperation.Route(SOURCE, epoch, List.of(), List.of(sessionId));
      default -> new SessionOperation.DropCursors(SOURCE.streamId());
    };
  }

  static Map<Long, String> describeSessions(SessionShardState described) {
    Map<Long, String> images = new TreeMap<>();
    for (Session session : described.getSessions()) {
      WireWriter writer = new WireWriter();
      SessionEncoder.CODEC.write(writer, session.takeImage());
      images.put(session.getSessionId(), HexFormat.of().formatHex(writer.toByteArray()));
    }
    return images;
  }
}
