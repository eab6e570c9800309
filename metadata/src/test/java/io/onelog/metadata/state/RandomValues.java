package io.onelog.metadata.state;

import io.onelog.core.HostPort;
import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.CleanupConfig;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.EventSetting;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.NodeBuild;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.SiteRule;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds any command or record by reflection, so that a new one needs no code here. A component
 * mostly gets the value that its name has in a randomly chosen shard, node and group of the state,
 * because a rule would refuse almost any other.
 */
final class RandomValues {
  static final int NODE_COUNT = 5;

  private static final List<String> STREAM_NAMES = List.of("a", "b", "commands");
  private static final List<String> NAMES = List.of("x", "y", "z");
  private static final int TRUE_VALUE_PERCENT = 90;

  private final RandomGenerator random;
  private final ClusterMetadata metadata;
  private final Map<String, Object> valuesByName = new HashMap<>();
  private final Map<Class<?>, Supplier<Object>> suppliersByType = new HashMap<>();
  private int senderId;

  RandomValues(RandomGenerator random, ControllerStateMachine state) {
    this.random = random;
    metadata = state.getMetadata();
    senderId = random.nextInt(NODE_COUNT);
    addNodeValues();
    addStreamValues();
    String groupId = drawElement(NAMES);
    GroupInfo group = state.getGroups().getGroup(groupId);
    valuesByName.put("groupId", groupId);
    valuesByName.put("expectedVersion", group == null ? 0L : group.version());
    valuesByName.put("generation", group == null ? 0 : group.membership().generation());
    valuesByName.put("metadataVersion", state.getVersion());
    valuesByName.put("SaveTimeline.generation", random.nextLong(4));
  }

  /** Returns the node that may send a command about the chosen shard. */
  int getSenderId() {
    return senderId;
  }

  /** Returns the records that implement the sealed {@code type}. */
  static List<Class<?>> listRecordTypes(Class<?> type) {
    return type.isRecord()
        ? List.of(type)
        : Stream.of(type.getPermittedSubclasses())
            .flatMap(subtype -> listRecordTypes(subtype).stream())
            .toList();
  }

  /** Throws {@link IllegalArgumentException} if a constructor refuses its random arguments. */
  Object createRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Object[] arguments = new Object[components.length];
    for (int index = 0; index < components.length; index++) {
      RecordComponent component = components[index];
      boolean isNull =
          component.getAnnotatedType().isAnnotationPresent(Nullable.class) && random.nextBoolean();
      arguments[index] = isNull ? null : createComponent(type, component);
    }
    try {
      Constructor<?> constructor =
          type.getDeclaredConstructor(
              Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return constructor.newInstance(arguments);
    } catch (ReflectiveOperationException failure) {
      throw new IllegalArgumentException(type.getName(), failure);
    }
  }

  private Object createComponent(Class<?> owner, RecordComponent component) {
    Object value =
        valuesByName.getOrDefault(
            owner.getSimpleName() + "." + component.getName(),
            valuesByName.get(component.getName()));
    boolean hasType =
        MethodType.methodType(component.getType()).wrap().returnType().isInstance(value);
    boolean isScalar = component.getType().isPrimitive() || value instanceof String;
    return value != null && hasType && (!isScalar || random.nextInt(100) < TRUE_VALUE_PERCENT)
        ? value
        : createValue(component.getGenericType());
  }

  private Object createValue(Type type) {
    if (type instanceof ParameterizedType generic) {
      return createCollection(generic);
    }
    Class<?> plain = MethodType.methodType((Class<?>) type).unwrap().returnType();
    if (suppliersByType.containsKey(plain)) {
      return suppliersByType.get(plain).get();
    } else if (plain.isEnum()) {
      return drawElement(List.of(plain.getEnumConstants()));
    } else if (plain.isRecord() || plain.isSealed()) {
      return createRecord(drawElement(listRecordTypes(plain)));
    }
    return switch (plain.getSimpleName()) {
      case "boolean" -> random.nextBoolean();
      case "short" -> (short) random.nextInt(NODE_COUNT);
      case "int" -> random.nextInt(NODE_COUNT);
      case "long" -> random.nextLong(random.nextBoolean() ? 4 : 1_000);
      case "double" -> random.nextDouble();
      case "byte[]" -> new byte[random.nextInt(3)];
      case "String" -> drawElement(random.nextBoolean() ? NAMES : STREAM_NAMES);
      case "UUID" -> new UUID(random.nextLong(), random.nextLong());
      default -> throw new AssertionError("RandomValues cannot create a " + plain.getName());
    };
  }

  private Object createCollection(ParameterizedType type) {
    Type[] elementTypes = type.getActualTypeArguments();
    Map<Object, Object> elements = new LinkedHashMap<>();
    for (int count = random.nextInt(3) + random.nextInt(2); count > 0; count--) {
      elements.put(
          createValue(elementTypes[0]), elementTypes.length > 1 ? createValue(elementTypes[1]) : 0);
    }
    if (elementTypes.length > 1) {
      return elements;
    }
    return type.getRawType().equals(List.class)
        ? List.copyOf(elements.keySet())
        : new LinkedHashSet<>(elements.keySet());
  }

  private void addNodeValues() {
    int nodeId = random.nextInt(NODE_COUNT);
    valuesByName.put("nodeId", nodeId);
    valuesByName.put("incarnation", metadata.getIncarnation(nodeId));
    valuesByName.put("alive", random.nextInt(4) > 0);
    valuesByName.put("votersVersion", metadata.getMembership().voters().version());
    valuesByName.put("CompleteVoterChange.version", metadata.getMembership().voters().version());
    valuesByName.put("FinalizeUpgrade.version", ClusterVersion.NEWEST.getNumber());
    valuesByName.put("ReportVersionPrepared.version", ClusterVersion.NEWEST.getNumber());
    suppliersByType.put(NodeDescriptor.class, () -> createDescriptor(nodeId));
    suppliersByType.put(HostPort.class, () -> new HostPort("node" + nodeId, 7000));
    suppliersByType.put(
        Command.IsrMember.class,
        () -> new Command.IsrMember(nodeId, metadata.getIncarnation(nodeId)));
  }

  static NodeDescriptor createDescriptor(int nodeId) {
    NodeDescriptor plain = ClusterMetadataBuilder.createDescriptor(nodeId, NodeRole.values());
    return new NodeDescriptor(
            nodeId,
            plain.roles(),
            "rack" + nodeId % 3,
            plain.clusterAddress(),
            plain.kafkaAddress(),
            plain.mqttAddress(),
            plain.httpAddress())
        .withBuild(new NodeBuild("new", ClusterVersion.NEWEST.getNumber(), 5_000));
  }

  private void addStreamValues() {
    StreamInfo stream = drawStream();
    String newName = drawElement(STREAM_NAMES);
    valuesByName.put("streamId", stream.id());
    valuesByName.put("AddShards.name", stream.name());
    valuesByName.put(
        "AddShards.shardCount", stream.getShardCount() * (stream.getShardCount() < 4 ? 2 : 1));
    valuesByName.put("CreateStream.name", newName);
    valuesByName.put("CreateStream.config", StreamConfig.createDefault(newName));
    valuesByName.put("AddShards.replicas", List.of());
    valuesByName.put("CreateStream.replicas", List.of());
    valuesByName.put("CreateStream.shardCount", random.nextInt(1, 3));
    valuesByName.put("validateOnly", false);
    valuesByName.put("CompleteHandoff.shardCount", stream.getShardCount());
    valuesByName.put(
        "requestId", stream.growthRequest() == null ? 0L : stream.growthRequest().id());
    valuesByName.put("expectedConfig", stream.config());
    suppliersByType.put(StreamConfig.class, () -> changeConfig(stream.config()));
    suppliersByType.put(StreamInfo.class, () -> createBackedUpStream(stream, newName));
    valuesByName.put("logGenerations", Collections.nCopies(stream.getShardCount(), 0));
    int index = random.nextInt(stream.getShardCount());
    ShardId shardId = new ShardId(stream.id(), index);
    valuesByName.put("handoffOffset", stream.getRouting().findLastHandoffOffset(index));
    suppliersByType.put(
        ShardId.class,
        () ->
            random.nextInt(100) < TRUE_VALUE_PERCENT
                ? shardId
                : new ShardId(random.nextInt(9), random.nextInt(4)));
    addShardValues(index, stream.shards().get(index));
  }

  /** Prefers the streams of clients, and of those the ones that are growing. */
  private StreamInfo drawStream() {
    List<StreamInfo> streams = new ArrayList<>();
    for (StreamInfo stream : metadata.getStoredStreams()) {
      boolean isGrowing =
          stream.findOpenGrowthRequest() != null || stream.getRouting().isSplitting();
      streams.addAll(Collections.nCopies(isGrowing ? 20 : stream.isInternal() ? 1 : 3, stream));
    }
    return drawElement(streams);
  }

  private void addShardValues(int index, ShardInfo shard) {
    senderId = shard.hasLeader() && random.nextInt(4) > 0 ? shard.leaderId() : senderId;
    valuesByName.put(
        "ReportShardUsage.shards",
        List.of(new Command.ShardUsage(index, shard.leaderEpoch(), random.nextInt(4) > 0, false)));
    valuesByName.put("leaderEpoch", shard.leaderEpoch());
    valuesByName.put("isrVersion", shard.isrVersion());
    valuesByName.put("expectedTarget", shard.getTargetReplicas());
    List<Integer> nodeIds = new ArrayList<>(IntStream.range(0, NODE_COUNT).boxed().toList());
    Collections.shuffle(nodeIds, random);
    valuesByName.put("replicas", List.copyOf(nodeIds.subList(0, 3)));
    valuesByName.put("target", List.copyOf(nodeIds.subList(0, 3)));
    if (!shard.isr().isEmpty()) {
      valuesByName.put("leaderId", drawElement(shard.isr()));
    }
    valuesByName.put(
        "isr",
        shard.replicas().stream()
            .filter(id -> id == shard.leaderId() || random.nextInt(5) > 0)
            .map(id -> new Command.IsrMember(id, metadata.getIncarnation(id)))
            .toList());
    valuesByName.put("repaired", shard.damaged());
    valuesByName.put("siteIds", SiteRule.fromPlacement(metadata, shard).siteIds());
  }

  private StreamConfig changeConfig(StreamConfig config) {
    return switch (random.nextInt(4)) {
      case 0 -> config.withEvents(drawElement(List.of(EventSetting.values())));
      case 1 -> config.withPinned(!config.isPinned());
      case 2 -> config.withRetentionMs(random.nextLong(1, 1_000));
      default ->
          config.withCleanup(
              config.cleanup().withPolicy(drawElement(List.of(CleanupConfig.Policy.values()))));
    };
  }

  /** Returns a deleted stream with the growth and the gaps of {@code model}. */
  private StreamInfo createBackedUpStream(StreamInfo model, String name) {
    return new StreamInfo(
        model.id(),
        new UUID(random.nextLong(), model.id()),
        name,
        StreamConfig.createDefault(name),
        List.of(),
        0,
        model.baseOffsets(),
        null,
        model.growthSteps(),
        null,
        model.gaps(),
        model.lostOffsets());
  }

  private <T> T drawElement(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
