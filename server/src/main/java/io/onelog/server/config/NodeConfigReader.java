package io.onelog.server.config;

import static java.util.Objects.requireNonNull;

import io.onelog.core.HostPort;
import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.PlacementConfig;
import io.onelog.metadata.ShardInfo;
import io.onelog.mqtt.MqttConfig;
import io.onelog.storage.StorageConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** Builds a {@link NodeConfig} from a TOML file and {@code ONELOG_} environment variables. */
public final class NodeConfigReader {
  public static final int DEFAULT_CLUSTER_PORT = 7070;
  public static final int DEFAULT_MQTT_PORT = 1883;
  public static final int DEFAULT_KAFKA_PORT = 9092;
  public static final int DEFAULT_HTTP_PORT = 8080;

  private static final int MAX_NODE_ID = 65_535;
  private static final int MAX_PORT = 65_535;
  private static final int MAX_SITE_COUNT = 26;
  private static final int MAX_DEFAULT_KAFKA_THREADS = 2;
  private static final int MAX_THREADS = 256;
  private static final int MAX_DEFAULT_GATEWAY_THREADS = 8;

  private final Settings settings;
  private final Path baseDirectory;
  private final NodeResources resources;

  private NodeConfigReader(Settings settings, Path baseDirectory, NodeResources resources) {
    this.settings = settings;
    this.baseDirectory = baseDirectory;
    this.resources = resources;
  }

  /**
   * Reads {@code file}, whose relative paths are relative to its directory. Throws {@link
   * ConfigException}.
   */
  public static NodeConfig readConfig(
      Path file, Map<String, String> environment, NodeResources resources) {
    try {
      String toml = Files.readString(file).replaceFirst("^\uFEFF", "");
      return parseConfig(
          toml, environment, requireNonNull(file.toAbsolutePath().getParent()), resources);
    } catch (NoSuchFileException e) {
      throw new ConfigException(file + " does not exist", e);
    } catch (CharacterCodingException e) {
      throw new ConfigException(file + " is not UTF-8 text", e);
    } catch (IOException | ConfigException e) {
      throw new ConfigException(file + ": " + e.getMessage(), e);
    }
  }

  /** Parses {@code toml}, whose relative paths are relative to {@code baseDirectory}. */
  public static NodeConfig parseConfig(
      String toml, Map<String, String> environment, Path baseDirectory) {
    return parseConfig(toml, environment, baseDirectory, NodeResources.UNLIMITED);
  }

  /** The same, with defaults that fit into {@code resources}. */
  public static NodeConfig parseConfig(
      String toml, Map<String, String> environment, Path baseDirectory, NodeResources resources) {
    return new NodeConfigReader(new Settings(toml, environment), baseDirectory, resources)
        .buildConfig();
  }

  private NodeConfig buildConfig() {
    Optional<Integer> nodeId =
        settings.take("node_id", ValueParsers.createIntParser(0, MAX_NODE_ID));
    List<NodeRole> roles =
        settings
            .take(
                "roles",
                text ->
                    ValueParsers.parseList(
                        text, role -> ValueParsers.parseEnum(NodeRole.class, role)))
            .orElse(List.of(NodeRole.values()));
    Map<Integer, HostPort> voters =
        settings.take("cluster.controllers", NodeConfigReader::parseVoters).orElse(Map.of());
    ResourceBudget budget = createBudget(roles.contains(NodeRole.STORAGE));
    int gatewayThreadCount =
        settings
            .take("mqtt.threads", ValueParsers.createIntParser(1, MAX_THREADS))
            .orElse(
                Math.min(getDefaultGatewayThreadCount(roles), budget.getMaxDefaultThreadCount()));
    NodeConfig config =
        new NodeConfig(
            nodeId.orElse(0),
            roles,
            settings.take("rack", text -> text).orElse(""),
            settings.take("data_dir", ValueParsers.createPathParser(baseDirectory)).orElse(null),
            settings.take("pid_file", ValueParsers.createPathParser(baseDirectory)).orElse(null),
            LogConfig.read(settings),
            voters,
            readListener("cluster", DEFAULT_CLUSTER_PORT),
            readListener("mqtt", DEFAULT_MQTT_PORT),
            readListener("kafka", DEFAULT_KAFKA_PORT),
            settings.take("kafka.site_ports", NodeConfigReader::parseSitePorts).orElse(Map.of()),
            readListener("http", DEFAULT_HTTP_PORT),
            gatewayThreadCount,
            readKafkaThreadCount(budget),
            SecurityConfigReader.readConfig(settings, baseDirectory),
            TlsConfig.read(settings, baseDirectory),
            ObjectStoreConfig.read(settings),
            ListenerLimits.read(settings, budget.computeMaxDefaults(gatewayThreadCount)),
            budget,
            readModuleConfigs(budget, gatewayThreadCount));
    ListenerExposure exposure = new ListenerExposure(settings);
    // A misspelled key is reported before the missing key that it stands for.
    settings.rejectUnknownKeys();
    require(nodeId.isPresent(), "node_id is required");
    require(!voters.isEmpty(), "cluster.controllers is required");
    require(
        config.dataDirectory() != null || roles.stream().allMatch(NodeRole.GATEWAY::equals),
        "data_dir is required for the storage and controller roles");
    require(
        config.hasRole(NodeRole.CONTROLLER) || !voters.containsKey(config.nodeId()),
        "node_id "
            + config.nodeId()
            + " is in cluster.controllers, so roles must include controller");
    require(
        !config.kafkaSitePorts().containsValue(config.kafka().bind().port()),
        "kafka.site_ports must not include the port of kafka.listen");
    require(
        config.kafkaSitePorts().isEmpty()
            || !config.hasRole(NodeRole.STORAGE)
            || !config.rack().isEmpty(),
        "kafka.site_ports requires rack, which names the site of this node");
    exposure.checkListeners(config);
    return config;
  }

  private int readKafkaThreadCount(ResourceBudget budget) {
    int maxDefault = Math.min(MAX_DEFAULT_KAFKA_THREADS, budget.getMaxDefaultThreadCount());
    return settings
        .take("kafka.threads", ValueParsers.createIntParser(1, MAX_THREADS))
        .orElse(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, maxDefault));
  }

  /** Gateway-only nodes scale by processes. */
  private static int getDefaultGatewayThreadCount(List<NodeRole> roles) {
    return roles.contains(NodeRole.STORAGE)
        ? Math.clamp(Runtime.getRuntime().availableProcessors(), 1, MAX_DEFAULT_GATEWAY_THREADS)
        : 1;
  }

  private ResourceBudget createBudget(boolean hasStorageRole) {
    long walBytes =
        settings
            .peek("tuning.storage.wal_bytes", ValueParsers::parseLong)
            .orElse((long) StorageConfig.DEFAULT.walBytes());
    return new ResourceBudget(resources, hasStorageRole, hasStorageRole ? walBytes : 0);
  }

  private ModuleConfigs readModuleConfigs(ResourceBudget budget, int gatewayThreadCount) {
    ClusterSettings defaults = ClusterSettings.DEFAULT;
    Function<String, Integer> shardCountParser =
        ValueParsers.createIntParser(1, ClusterSettings.MAX_SHARDS_PER_STREAM);
    int initialNodeCount =
        settings
            .take(
                "cluster.initial_storage_nodes",
                ValueParsers.createIntParser(ShardInfo.MIN_ISR_SIZE, MAX_NODE_ID))
            .orElse(defaults.initialNodeCount());
    ClusterSettings clusterSettings =
        defaults
            .withInitialNodeCount(initialNodeCount)
            .withCommitQuorum(
                settings
                    .take(
                        "cluster.commit_quorum",
                        ValueParsers.createIntParser(ShardInfo.MIN_ISR_SIZE, MAX_NODE_ID))
                    .orElse(defaults.commitQuorum()))
            .withShardCounts(
                settings.take("cluster.shards", shardCountParser).orElse(defaults.shardCount()),
                settings
                    .take("cluster.session_shards", shardCountParser)
                    .orElse(defaults.sessionShardCount()));
    int maxConnections =
        settings
            .take("mqtt.max_connections", ValueParsers.createIntParser(1, Integer.MAX_VALUE))
            .orElse(
                Math.clamp(
                    budget.getMaxDefaultMqttConnectionCount(),
                    1,
                    MqttConfig.DEFAULT.capacity().maxConnections()));
    ModuleConfigs configured =
        ModuleConfigs.createDefault(
            MetadataConfig.DEFAULT
                .withClusterSettings(clusterSettings)
                .withPlacement(readPlacement()),
            MqttConfig.DEFAULT
                .withMaxConnections(Math.ceilDiv(maxConnections, gatewayThreadCount))
                .withFeatures(readMqttFeatures()));
    return (ModuleConfigs)
        RecordBinder.bindRecord(
            settings, "tuning", configured, budget.computeMaxDefaults(gatewayThreadCount));
  }

  private PlacementConfig readPlacement() {
    SettingRange range = SettingRange.getRange("tuning.metadata.placement.repair_delay");
    return settings
        .take("cluster.repair_delay", text -> ValueParsers.parseDuration(range.checkValue(text)))
        .map(PlacementConfig.DEFAULT::withRepairDelay)
        .orElse(PlacementConfig.DEFAULT);
  }

  private MqttConfig.Features readMqttFeatures() {
    return new MqttConfig.Features(
        settings.take("mqtt.websocket", ValueParsers::parseBoolean).orElse(false),
        settings.take("mqtt.proxy_protocol", ValueParsers::parseBoolean).orElse(false),
        settings.takeStrings("mqtt.refused_filters"));
  }

  private ListenerAddress readListener(String table, int defaultPort) {
    HostPort bind =
        settings
            .take(table + ".listen", HostPort::parse)
            .orElse(new HostPort("127.0.0.1", defaultPort));
    Optional<HostPort> advertised = settings.take(table + ".advertise", HostPort::parse);
    InetAddress bindAddress;
    try {
      bindAddress = InetAddress.getByName(bind.host());
    } catch (UnknownHostException e) {
      throw new ConfigException(table + ".listen: cannot resolve host " + bind.host(), e);
    }
    require(
        advertised.isPresent() || !bindAddress.isAnyLocalAddress(),
        table + ".advertise is required when " + table + ".listen is a wildcard address");
    return new ListenerAddress(bind, advertised.orElse(bind));
  }

  private static Map<Integer, HostPort> parseVoters(String text) {
    Map<Integer, HostPort> voters = new TreeMap<>();
    for (String[] parts : ValueParsers.parseList(text, voter -> voter.split("@", 2))) {
      if (parts.length != 2
          || voters.put(
                  ValueParsers.createIntParser(0, MAX_NODE_ID).apply(parts[0]),
                  HostPort.parse(parts[1]))
              != null) {
        throw new IllegalArgumentException("expected node_id@host:port entries with distinct ids");
      }
    }
    return voters;
  }

  private static Map<String, Integer> parseSitePorts(String text) {
    Map<String, Integer> ports = new TreeMap<>();
    for (String[] parts : ValueParsers.parseList(text, entry -> entry.split("=", 2))) {
      if (parts.length != 2
          || parts[0].isEmpty()
          || ports.put(parts[0], ValueParsers.createIntParser(1, MAX_PORT).apply(parts[1]))
              != null) {
        throw new IllegalArgumentException("expected site=port entries with distinct sites");
      }
    }
    if (ports.size() > MAX_SITE_COUNT || Set.copyOf(ports.values()).size() < ports.size()) {
      throw new IllegalArgumentException(
          "expected at most " + MAX_SITE_COUNT + " sites with distinct ports");
    }
    return ports;
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new ConfigException(message);
    }
  }
}
