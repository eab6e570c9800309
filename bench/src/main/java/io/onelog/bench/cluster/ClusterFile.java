package io.onelog.bench.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The nodes and credentials in the {@code cluster.json} of {@code onelog local} or of a peer. */
public record ClusterFile(List<Node> nodes, JsonNode security) {
  public static final ClusterFile EMPTY = new ClusterFile(List.of(), MissingNode.getInstance());

  /** One process. It has a listener's address only if it has that role. */
  public record Node(
      @Nullable String mqtt,
      @Nullable String kafka,
      Map<String, String> kafkaSites,
      @Nullable String http,
      @Nullable Path pidFile,
      @Nullable Path configFile) {}

  /** Reads {@code file}, whose paths are relative to its directory. */
  public static ClusterFile read(Path file) throws IOException {
    JsonNode document = new ObjectMapper().readTree(file.toFile());
    JsonNode nodes = document.path("nodes");
    if (!nodes.isArray() || nodes.isEmpty()) {
      throw new IOException("cluster file " + file + " has no array 'nodes'");
    }
    return new ClusterFile(
        nodes.valueStream().map(node -> parseNode(file, node)).toList(), document.path("security"));
  }

  /** Returns {@code field} of each node that has it. */
  public <T> List<T> collectField(Function<Node, @Nullable T> field) {
    List<T> values = new ArrayList<>();
    for (Node node : nodes) {
      T value = field.apply(node);
      if (value != null) {
        values.add(value);
      }
    }
    return values;
  }

  /** Returns a copy that lacks the node at {@code index}. */
  public ClusterFile withoutNode(int index) {
    List<Node> remainingNodes = new ArrayList<>(nodes);
    remainingNodes.remove(index);
    return new ClusterFile(remainingNodes, security);
  }

  /** Returns a copy in which only the nodes without storage have an MQTT address. */
  public ClusterFile withGatewayOnlyMqtt() {
    return new ClusterFile(
        nodes.stream()
            .map(
                node ->
                    node.kafka() == null
                        ? node
                        : new Node(
                            null,
                            node.kafka(),
                            node.kafkaSites(),
                            node.http(),
                            node.pidFile(),
                            node.configFile()))
            .toList(),
        security);
  }

  private static Node parseNode(Path file, JsonNode node) {
    return new Node(
        hasRole(node, "gateway") ? node.path("mqtt").textValue() : null,
        hasRole(node, "storage") ? node.path("kafka").textValue() : null,
        node.path("kafka_sites")
            .propertyStream()
            .collect(Collectors.toMap(Map.Entry::getKey, site -> site.getValue().asText())),
        node.path("http").textValue(),
        resolvePath(file, node.path("pid_file")),
        resolvePath(file, node.path("config")));
  }

  private static @Nullable Path resolvePath(Path file, JsonNode path) {
    return path.isTextual() ? file.resolveSibling(path.asText()) : null;
  }

  private static boolean hasRole(JsonNode node, String role) {
    return !node.has("roles")
        || node.path("roles").valueStream().anyMatch(name -> name.asText().equalsIgnoreCase(role));
  }
}
