package io.onelog.session.server.source;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.session.server.protocol.AppendNotice;
import io.onelog.session.server.protocol.KeyHashes;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.RecordDecoder;
import io.onelog.stream.record.Decompressor;
import io.onelog.stream.record.RecordReader;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Sends the {@link AppendNotice}s for the streams that have outcomes. */
final class AppendNotifier {
  /** Bounds the work within an append. A larger entry is routed only after its commit. */
  private static final int MAX_RECORD_COUNT = 64;

  private static final int MAX_ENTRY_BYTES = 64 << 10;

  private final Messenger messenger;
  private final MetadataView metadataView;
  private final RecordReader reader;
  private final List<PendingPoll> matchingPolls = new ArrayList<>();

  AppendNotifier(Messenger messenger, MetadataView metadataView, Decompressor decompressor) {
    this.messenger = messenger;
    this.metadataView = metadataView;
    reader = new RecordReader(decompressor);
  }

  /** Notifies those live polls of {@code source} that have registered a key of {@code records}. */
  void notifyPolls(StreamSource source, Replica replica, ByteBuffer records, int recordCount) {
    ShardId shardId = replica.getShardId();
    StreamInfo stream = metadataView.getMetadata().getStream(shardId.streamId());
    if (stream == null
        || !stream.requestsOutcomes()
        || !replica.getVersionGate().isActive(ClusterVersion.V5)
        || source.getTail(shardId.index()).countAppendedRecords(recordCount)
        || recordCount > MAX_RECORD_COUNT
        || records.remaining() > MAX_ENTRY_BYTES) {
      return;
    }
    Map<Endpoint, List<AppendNotice.Appended>> recordsByPeer = new TreeMap<>();
    reader.wrap(records.duplicate());
    while (reader.next()) {
      source.getLivePolls().collectPolls(KeyHashes.hashKey(reader.getKey()), matchingPolls);
      MqttMessage message =
          matchingPolls.isEmpty() || reader.getBatch().isTransactional()
              ? null
              : RecordDecoder.decodeMessage(stream.config().template(), reader);
      if (message != null && message.qos() > 0) {
        AppendNotice.Appended appended =
            new AppendNotice.Appended(
                reader.getOffset(),
                message.topic(),
                message.qos(),
                message.retain(),
                message.properties().publisherId());
        for (PendingPoll poll : matchingPolls) {
          recordsByPeer.computeIfAbsent(poll.getPeer(), _ -> new ArrayList<>()).add(appended);
        }
      }
      matchingPolls.clear();
    }
    reader.releaseBuffer();
    recordsByPeer.forEach(
        (peer, appended) ->
            messenger.send(
                peer,
                new AppendNotice(
                    shardId.streamId(), shardId.index(), replica.getLeaderEpoch(), appended)));
  }
}
