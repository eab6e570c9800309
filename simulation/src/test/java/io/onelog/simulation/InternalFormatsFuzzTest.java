package io.onelog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.WireReader;
import io.onelog.metadata.consensus.ChecksumFrame;
import io.onelog.metadata.protocol.CommandRequest;
import io.onelog.metadata.protocol.CommandResponse;
import io.onelog.metadata.protocol.Heartbeat;
import io.onelog.metadata.protocol.IdentityRequest;
import io.onelog.metadata.protocol.IdentityResponse;
import io.onelog.metadata.protocol.LogEndReport;
import io.onelog.metadata.protocol.MetadataUpdate;
import io.onelog.metadata.state.ControllerEntry;
import io.onelog.replication.log.EntryCursor;
import io.onelog.replication.log.ShardSnapshot;
import io.onelog.replication.protocol.AckFrame;
import io.onelog.replication.protocol.Append;
import io.onelog.replication.protocol.AppendFrame;
import io.onelog.replication.protocol.EntryCheckRequest;
import io.onelog.replication.protocol.EntryCheckResponse;
import io.onelog.replication.protocol.RepairRequest;
import io.onelog.replication.protocol.RepairResponse;
import io.onelog.replication.protocol.RoleQuery;
import io.onelog.replication.protocol.SnapshotChunk;
import io.onelog.session.protocol.ChannelHeartbeat;
import io.onelog.session.protocol.GatewayFrame;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.protocol.SessionRequest;
import io.onelog.session.protocol.ShardFrame;
import io.onelog.session.server.protocol.Poll;
import io.onelog.session.server.protocol.ReadFrame;
import io.onelog.session.server.protocol.ShareFrame;
import io.onelog.session.server.protocol.UnreadOffsetsQuery;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.storage.Snapshot;
import io.onelog.stream.protocol.ShardBatch;
import io.onelog.stream.protocol.ShardBatchResult;
import io.onelog.stream.protocol.WriteRequest;
import io.onelog.stream.protocol.WriteResponse;
import io.onelog.stream.server.compaction.CompactedChunkIndex;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The decoders of node-to-node messages and stored state may throw only {@link DecodeException}.
 */
class InternalFormatsFuzzTest {
  private static final List<Consumer<ByteBuffer>> DECODERS = createDecoders();

  static Stream<byte[]> createSeeds() {
    return IntStream.range(0, DECODERS.size())
        .mapToObj(index -> ByteBuffer.allocate(64).put((byte) index).array());
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "1m")
  void shouldDecodeOrReportMalformedInput(byte[] input) {
    if (input == null || input.length == 0) {
      return;
    }
    Consumer<ByteBuffer> decoder = DECODERS.get(Byte.toUnsignedInt(input[0]) % DECODERS.size());

    Throwable failure =
        Assertions.catchThrowable(
            () -> decoder.accept(ByteBuffer.wrap(input).slice(1, input.length - 1)));

    if (failure != null) {
      assertThat(failure).isInstanceOf(DecodeException.class);
    }
  }

  private static List<Consumer<ByteBuffer>> createDecoders() {
    List<Consumer<ByteBuffer>> decoders = new ArrayList<>();
    for (Class<?> type :
        List.of(
            CommandRequest.class,
            CommandResponse.class,
            Heartbeat.class,
            IdentityRequest.class,
            IdentityResponse.class,
            LogEndReport.class,
            MetadataUpdate.class,
            ControllerEntry.class,
            AckFrame.class,
            AppendFrame.class,
            EntryCheckRequest.class,
            EntryCheckResponse.class,
            RoleQuery.class,
            RoleQuery.Reply.class,
            RepairRequest.class,
            RepairResponse.class,
            SnapshotChunk.class,
            SessionEvent.class,
            ChannelHeartbeat.class,
            GatewayFrame.class,
            Poll.class,
            ReadFrame.class,
            SessionRequest.class,
            ShardFrame.class,
            ShareFrame.class,
            UnreadOffsetsQuery.class,
            SessionOperation.class,
            CompactedChunkIndex.class,
            loadClass("metadata.identity.DiskIdentity"),
            loadClass("metadata.state.ControllerState$Snapshot"),
            loadClass("session.server.state.SessionShardSnapshot$Header"),
            loadClass("session.server.state.Session$Image"),
            WriteRequest.class,
            WriteResponse.class)) {
      decoders.add(RecordCodec.of(type)::decode);
    }
    decoders.add(bytes -> Append.read(new WireReader(bytes)));
    decoders.add(bytes -> Append.readEntries(new WireReader(bytes)));
    decoders.add(
        bytes -> new io.onelog.stream.protocol.WriteOperation().read(new WireReader(bytes)));
    decoders.add(bytes -> new ShardBatch().wrap(bytes).readNext());
    decoders.add(bytes -> new ShardBatchResult().read(new WireReader(bytes)));
    decoders.add(bytes -> EntryCursor.isValidSequence(bytes, 1));
    decoders.add(bytes -> ChecksumFrame.unwrap(new WireReader(bytes).readBytes(bytes.remaining())));
    decoders.add(
        bytes ->
            ShardSnapshot.decode(
                new Snapshot(1, new WireReader(bytes).readBytes(bytes.remaining()))));
    return decoders;
  }

  /** Returns a stored type that its package does not export. */
  private static Class<?> loadClass(String name) {
    try {
      return Class.forName("io.onelog." + name);
    } catch (ClassNotFoundException e) {
      throw new LinkageError("no stored type has name=" + name, e);
    }
  }
}
