package io.onelog.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.onelog.core.ShardId;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.StreamInfo;
import io.onelog.server.admin.Query;
import io.onelog.server.admin.QueryResult;
import io.onelog.server.http.ApiException;
import io.onelog.server.http.ApiException.Code;
import io.onelog.server.http.ApiRequest;
import io.onelog.server.http.Permission;
import io.onelog.server.http.Routes;
import io.onelog.stream.mapping.DisallowedCharacters;
import io.onelog.stream.mapping.KeyRouter;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.Partitioner;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.mapping.RecordEncoder;
import io.onelog.stream.mapping.TopicResolver;
import io.onelog.stream.record.BatchWriter;
import io.onelog.stream.record.Slice;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Appends one message, as a one-record batch that its shard's leader validates. */
public final class PublishRoutes {
  /**
   * The body of {@code POST /v1/messages}: either an MQTT {@code topic}, or a {@code stream} with
   * an optional {@code key}.
   *
   * @param qos the highest QoS of its deliveries; 1 if null
   */
  public record NewMessage(
      @Nullable String topic,
      @Nullable String stream,
      @Nullable Bytes key,
      Bytes value,
      @Nullable Integer qos,
      boolean retain) {
    public NewMessage {
      ApiRequest.requireField(value, "value");
      if ((topic == null) == (stream == null)) {
        throw new IllegalArgumentException("give either a topic or a stream");
      }
      if (topic == null ? qos != null || retain : key != null) {
        throw new IllegalArgumentException("qos and retain go with a topic, and key with a stream");
      }
      if (qos != null && (qos < 0 || qos > 2)) {
        throw new IllegalArgumentException("qos must be 0, 1 or 2, got " + qos);
      }
    }
  }

  /** Where the message is committed. */
  public record Receipt(String stream, int shard, long offset) {}

  private final ApiContext context;

  PublishRoutes(ApiContext context) {
    this.context = context;
  }

  void addRoutes(Routes routes) {
    routes.addUnloggedRoute(
        "POST",
        "/v1/messages",
        Permission.AUTHENTICATED,
        context.confirmAbsence(this::publishMessage));
  }

  private Receipt publishMessage(ApiRequest request) {
    NewMessage message = request.readBody(NewMessage.class);
    ClusterMetadata metadata = context.mainLoop().getMetadata();
    WireWriter body = new WireWriter();
    ShardId shardId;
    if (message.topic() != null) {
      shardId = encodeMqttMessage(metadata, message.topic(), message, body);
      request.checkPermission(
          Permission.WRITE_STREAM, StreamNames.getName(metadata, shardId.streamId()));
    } else {
      String name = requireNonNull(message.stream());
      request.checkPermission(Permission.WRITE_STREAM, name);
      shardId = encodeRecord(StreamNames.requireStream(metadata, name), message, body);
    }
    String streamName = StreamNames.getName(metadata, shardId.streamId());
    long arrivalMillis = context.mainLoop().getClock().getMonotonicMillis();
    Slice key = new Slice().wrap(body.toByteArray()).readFirstField();
    AtomicReference<ShardId> target = new AtomicReference<>(shardId);
    QueryResult.Appended appended =
        context
            .queries()
            .queryLeader(
                () -> target.updateAndGet(previous -> followKey(previous, key)),
                current -> createQuery(request, streamName, current, body, arrivalMillis),
                false,
                QueryResult.Appended.class);
    return new Receipt(streamName, requireNonNull(target.get()).index(), appended.offset());
  }

  /** Returns the present shard of {@code key}, whose stream may have grown. */
  private ShardId followKey(ShardId shardId, Slice key) {
    StreamInfo stream = context.mainLoop().getMetadata().getStream(shardId.streamId());
    return stream == null
        ? shardId
        : new ShardId(stream.id(), new KeyRouter(stream).selectShard(key));
  }

  /**
   * {@code arrivalMillis} is monotonic, so a retry follows a correction of this node's time. Each
   * retry checks the permission again.
   */
  private Query createQuery(
      ApiRequest request, String streamName, ShardId shardId, WireWriter body, long arrivalMillis) {
    long accessVersion = context.mainLoop().getMetadata().getAccessControl().version();
    request.checkPermission(Permission.WRITE_STREAM, streamName);
    ClusterClock clock = context.mainLoop().getClock();
    long ageMillis = clock.getMonotonicMillis() - arrivalMillis;
    long nowMillis = clock.getTimeMillis();
    BatchWriter batch = new BatchWriter();
    batch.reset(0, 0);
    batch.appendRecord(nowMillis - ageMillis, new Slice().wrap(body.toByteArray()));
    ByteBuffer encoded = batch.finish();
    byte[] bytes = new byte[encoded.remaining()];
    encoded.get(bytes);
    return new Query.AppendBatch(shardId, bytes, nowMillis, accessVersion);
  }

  private ShardId encodeMqttMessage(
      ClusterMetadata metadata, String topic, NewMessage message, WireWriter body) {
    int maxTopicBytes = context.config().modules().mqtt().client().maxTopicBytes();
    if (topic.isEmpty()
        || topic.getBytes(UTF_8).length > maxTopicBytes
        || topic.chars().anyMatch(c -> c == '+' || c == '#')
        || DisallowedCharacters.containsAny(topic)) {
      throw new ApiException(
          Code.INVALID_REQUEST,
          "a topic has 1 to " + maxTopicBytes + " bytes, and neither +, # nor a control character");
    }
    StreamNames.requireSessionStream(metadata);
    Publication publication =
        new Publication()
            .setMessage(
                new MqttMessage(
                    topic,
                    requireNonNullElse(message.qos(), 1),
                    message.retain(),
                    message.value().decodeBytes(),
                    MessageProperties.NONE));
    MutableMetadataView view = new MutableMetadataView();
    view.publish(metadata);
    ShardId shardId = new TopicResolver(view).resolve(publication);
    if (shardId == null) {
      throw new ApiException(Code.NOT_FOUND, "no stream covers the topic");
    }
    new RecordEncoder().writeBody(publication, body);
    return shardId;
  }

  private static ShardId encodeRecord(StreamInfo stream, NewMessage message, WireWriter body) {
    Slice key =
        message.key() == null
            ? new Slice().setNull()
            : new Slice().wrap(message.key().decodeBytes());
    key.writeFieldTo(body);
    new Slice().wrap(message.value().decodeBytes()).writeFieldTo(body);
    int headerCount = 0;
    body.writeVarint(headerCount);
    return new ShardId(
        stream.id(),
        Partitioner.selectShard(
            key, stream.getShardCount(), stream.config().partitionsByEdgeNode()));
  }
}
