package io.onelog.server.config;

import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.session.SessionConfig;
import io.onelog.stream.client.PublishConfig;
import io.onelog.transport.Messenger;
import java.util.Map;
import java.util.TreeMap;

/**
 * Divides a node's {@link NodeResources} among its listeners, queues and caches, by lowering the
 * defaults of their settings. {@link HeapShare} divides the heap. See docs/reference/limits.md.
 *
 * @param walBytes the direct memory that mirrors the write-ahead log; 0 without the storage role
 */
public record ResourceBudget(NodeResources resources, boolean hasStorageRole, long walBytes) {
  private static final int MIB = 1 << 20;

  private static final long MIN_STORAGE_HEAP_BYTES = 128 * MIB;
  private static final long MIN_RANGE_KEY_COUNT = 8192;

  /** Each of four shard loops holds the 4-byte hashes of up to 16 files of the key index. */
  private static final long LIVE_BYTES_PER_RANGE_KEY = 4 * 16 * 4;

  private static final long MIN_OTHER_HEAP_BYTES = 64 * MIB;
  private static final long HEAP_BYTES_PER_THREAD = 256 * MIB;
  private static final long HEAP_BYTES_PER_MQTT_CONNECTION = 2048;

  /** The buffers of the loops and of the disk threads, and the least for unsent bytes. */
  private static final long MIN_SPARE_DIRECT_BYTES = 60 * MIB;

  /** The largest stored record, and room for the messages around it. */
  private static final long MIN_PEER_QUEUE_BYTES = 20 * MIB;

  /** A converted batch of the least size limit and its original, on their way to a local shard. */
  private static final long MIN_HELD_BATCH_BYTES = 8 * MIB;

  /** A gateway thread holds a large record in several buffers, which double when they grow. */
  private static final long THREAD_HEAP_BYTES_PER_RECORD_BYTE = 48;

  /** A record shares a message between nodes with the smaller ones before it. */
  private static final int MAX_RECORD_BYTES = Messenger.MAX_MESSAGE_BYTES / 4 * 3;

  private static final int MIN_DESCRIPTOR_COUNT = 2048;

  /** The descriptors that devices leave to the other listeners and to data files. */
  private static final int MQTT_DESCRIPTOR_RESERVE = 1500;

  /** Kafka clients have the 200 descriptors that devices cannot take. */
  private static final int KAFKA_DESCRIPTOR_RESERVE = 1300;

  /** Without data files and Kafka clients, only HTTP and other nodes need a reserve. */
  private static final int GATEWAY_ONLY_DESCRIPTOR_RESERVE = 1100;

  private static final int READS_IN_FLIGHT = SessionConfig.Routing.DEFAULT.maxReadsInFlight();

  /** Throws a {@link ConfigException} that names the first resource that is too small. */
  public void checkMinimums() {
    if (resources.heapBytes() != NodeDescriptor.UNKNOWN_HEAP_BYTES
        && resources.heapBytes() < getMinHeapBytes()) {
      throw new ConfigException(
          ("the heap is %d MiB, and this node needs at least %d MiB: raise -Xmx in JAVA_OPTS,"
                  + " or the memory of the container")
              .formatted(resources.heapBytes() / MIB, getMinHeapBytes() / MIB));
    }
    if (resources.directBytes() < walBytes + MIN_SPARE_DIRECT_BYTES) {
      throw new ConfigException(
          ("direct memory is limited to %d MiB, and this node needs at least %d MiB, of which"
                  + " tuning.storage.wal_bytes takes %d MiB: raise -XX:MaxDirectMemorySize, whose"
                  + " default is -Xmx, in JAVA_OPTS")
              .formatted(
                  resources.directBytes() / MIB,
                  Math.ceilDiv(walBytes + MIN_SPARE_DIRECT_BYTES, MIB),
                  walBytes / MIB));
    }
    if (resources.descriptorCount() < MIN_DESCRIPTOR_COUNT) {
      throw new ConfigException(
          "the process may open %d files, and a node needs at least %d: raise ulimit -n"
              .formatted(resources.descriptorCount(), MIN_DESCRIPTOR_COUNT));
    }
  }

  /** Throws a {@link ConfigException} if the write-ahead log of the last run cannot be loaded. */
  public void checkStoredWal(long storedWalBytes) {
    if (storedWalBytes > walBytes
        && resources.directBytes() < storedWalBytes + MIN_SPARE_DIRECT_BYTES) {
      throw new ConfigException(
          ("direct memory is limited to %d MiB, and shrinking the stored write-ahead log of %d MiB"
                  + " needs more: start once with -XX:MaxDirectMemorySize=%dm in JAVA_OPTS")
              .formatted(
                  resources.directBytes() / MIB,
                  storedWalBytes / MIB,
                  Math.ceilDiv(storedWalBytes + MIN_SPARE_DIRECT_BYTES, MIB)));
    }
  }

  /** Throws a {@link ConfigException} if a gateway cannot forward records of a raised size. */
  public void checkRecordSize(int maxRecordBytes, int gatewayThreadCount) {
    if (maxRecordBytes > MAX_RECORD_BYTES) {
      throw new ConfigException(
          "tuning.publish.max_record_bytes=%d must be at most %d"
              .formatted(maxRecordBytes, MAX_RECORD_BYTES));
    }
    long minHeapBytes = THREAD_HEAP_BYTES_PER_RECORD_BYTE * maxRecordBytes * gatewayThreadCount;
    if (maxRecordBytes > PublishConfig.DEFAULT.maxRecordBytes()
        && resources.heapBytes() != NodeDescriptor.UNKNOWN_HEAP_BYTES
        && resources.heapBytes() < minHeapBytes) {
      throw new ConfigException(
          ("tuning.publish.max_record_bytes=%d with mqtt.threads=%d needs a heap of %d MiB, got"
                  + " %d MiB: raise -Xmx in JAVA_OPTS, or lower either setting")
              .formatted(
                  maxRecordBytes,
                  gatewayThreadCount,
                  Math.ceilDiv(minHeapBytes, MIB),
                  resources.heapBytes() / MIB));
    }
  }

  /** Each gateway or Kafka loop has its own buffers, which must hold the largest packet. */
  int getMaxDefaultThreadCount() {
    return resources.heapBytes() == NodeDescriptor.UNKNOWN_HEAP_BYTES
        ? Integer.MAX_VALUE
        : Math.clamp(resources.heapBytes() / HEAP_BYTES_PER_THREAD, 1, Integer.MAX_VALUE);
  }

  /** Each thread that runs a storage node's loops may be decompressing a batch of 16 MiB. */
  public int getMaxLoopThreadCount(int processorCount) {
    return hasStorageRole && resources.heapBytes() != NodeDescriptor.UNKNOWN_HEAP_BYTES
        ? Math.clamp(resources.heapBytes() / MIN_STORAGE_HEAP_BYTES, 1, processorCount)
        : processorCount;
  }

  long getMaxDefaultMqttConnectionCount() {
    return Math.min(
        (long) resources.descriptorCount() - MQTT_DESCRIPTOR_RESERVE,
        getShareBytes(HeapShare.MQTT_CONNECTIONS) / HEAP_BYTES_PER_MQTT_CONNECTION);
  }

  /** Returns the heap that each loop may keep in idle receive buffers. */
  public long getIdleBufferBytesPerLoop() {
    return getShareBytes(HeapShare.MQTT_BUFFERS) / 4;
  }

  /** Returns the greatest default of each setting that depends on the resources, by key. */
  Map<String, Long> computeMaxDefaults(int gatewayThreadCount) {
    // Unsent bytes are in direct memory: a quarter each for devices and Kafka clients.
    long directShareBytes = (resources.directBytes() - walBytes) / 4;
    long mqttBytes = getShareBytes(HeapShare.MQTT_BUFFERS) / gatewayThreadCount;
    // The buffers hold up to twice max_buffer_bytes. The main loop has one set, for wills.
    long publishBytes = getShareBytes(HeapShare.PUBLISH_BUFFERS) / 2 / (gatewayThreadCount + 1);
    long kafkaBytes = Math.min(getShareBytes(HeapShare.KAFKA_BUFFERS), directShareBytes);
    long cacheBytes = getShareBytes(HeapShare.STORAGE_CACHES);

    long deliveryBytes = getShareBytes(HeapShare.DELIVERIES);
    long descriptorCount = resources.descriptorCount();

    Map<String, Long> maxDefaults = new TreeMap<>();
    maxDefaults.put(
        "tuning.mqtt.capacity.max_buffered_bytes", directShareBytes / gatewayThreadCount);
    maxDefaults.put("tuning.mqtt.capacity.max_input_bytes", mqttBytes);
    maxDefaults.put("tuning.mqtt.capacity.max_deferred_bytes", mqttBytes / 4);
    maxDefaults.put("tuning.publish.max_buffer_bytes", publishBytes);
    maxDefaults.put("tuning.stream.clients.max_buffer_bytes", publishBytes);
    maxDefaults.put("tuning.kafka.connections.max_memory_bytes", kafkaBytes);
    maxDefaults.put("tuning.storage.max_index_bytes", cacheBytes * 2 / 3);
    maxDefaults.put("tuning.stream.compaction.max_key_bytes", cacheBytes / 3);
    maxDefaults.put(
        "limits.mqtt.max_descriptor",
        descriptorCount
            - (hasStorageRole ? MQTT_DESCRIPTOR_RESERVE : GATEWAY_ONLY_DESCRIPTOR_RESERVE));
    maxDefaults.put("limits.kafka.max_descriptor", descriptorCount - KAFKA_DESCRIPTOR_RESERVE);
    long peerQueueBytes = computePeerQueueBytes();
    maxDefaults.put("tuning.transport.max_queued_bytes", peerQueueBytes);
    if (hasStorageRole) {
      maxDefaults.put(
          "tuning.replication.limits.peer_window_bytes",
          Math.min(peerQueueBytes, directShareBytes) / 4);

      maxDefaults.put(
          "tuning.kafka.produce.max_held_bytes",
          Math.max(MIN_HELD_BATCH_BYTES, getShareBytes(HeapShare.KAFKA_BUFFERS)));
      maxDefaults.put(
          "tuning.kafka.groups.max_unsaved_bytes", getShareBytes(HeapShare.GROUP_MEMBERS));
      maxDefaults.put(
          "tuning.tiering.keys.range_key_count",
          Math.max(MIN_RANGE_KEY_COUNT, cacheBytes / LIVE_BYTES_PER_RANGE_KEY));
      // Only a node with an object store has these. They apply to each shard loop.
      maxDefaults.put("tuning.tiering.range_bytes", cacheBytes / 2);
      maxDefaults.put("tuning.tiering.reads.cache_bytes", cacheBytes / 2);
      maxDefaults.put("tuning.session.limits.message_cache_bytes", deliveryBytes / 2);
      maxDefaults.put("tuning.session.limits.node_window_bytes", deliveryBytes / 4);
      maxDefaults.put("tuning.session.routing.max_reply_bytes", deliveryBytes / READS_IN_FLIGHT);
    }
    return maxDefaults;
  }

  /** The queue is on the heap while its peer is being dialed. */
  private long computePeerQueueBytes() {
    return Math.max(
        MIN_PEER_QUEUE_BYTES,
        resources.heapBytes() == NodeDescriptor.UNKNOWN_HEAP_BYTES
            ? HeapShare.UNLIMITED_BYTES
            : resources.heapBytes() / 6);
  }

  private long getMinHeapBytes() {
    return hasStorageRole ? MIN_STORAGE_HEAP_BYTES : MIN_OTHER_HEAP_BYTES;
  }

  /** A simulated heap may be below the minimum, which shrinks only the shares of stored state. */
  private long getShareBytes(HeapShare share) {
    return Math.max(
        share.computeBytes(resources.heapBytes(), hasStorageRole),
        share.computeBytes(getMinHeapBytes(), hasStorageRole));
  }
}
