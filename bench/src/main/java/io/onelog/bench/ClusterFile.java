package io.onelog.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The addresses, pid files and credentials in the {@code cluster.json} of {@code onelog local}. */
record ClusterFile(
    List<String> mqttAddresses,
    List<String> kafkaAddresses,
    List<Path> pidFiles,
    List<String> httpAddresses,
    JsonNode security) {
  static final ClusterFile EMPTY =
      new ClusterFile(List.of(), List.of(), List.of(), List.of(), MissingNode.getInstance());

  /** Reads {@code file}. A node contributes a listener's address only if it has that role. */
  static ClusterFile read(Path file) throws IOException {
    JsonNode document = new ObjectMapper().readTree(file.toFile());
    JsonNode nodes = document.path("nodes");
    if (!nodes.isArray() || nodes.isEmpty()) {
      throw new IOException("cluster file " + file + " has no array 'nodes'");
    }
    return new ClusterFile(
        collectAddresses(nodes, "mqtt", "gateway"),
        collectAddresses(nodes, "kafka", "storage"),
        nodes.findValues("pid_file").stream()
            .filter(JsonNode::isTextual)
            .map(path -> file.resolveSibling(path.asText()))
            .toList(),
        nodes.findValues("http").stream()
            .filter(JsonNode::isTextual)
            .map(JsonNode::asText)
            .toList(),
        document.path("security"));
  }

  private static List<String> collectAddresses(JsonNode nodes, String listener, String role) {
    return nodes
        .valueStream()
        .filter(node -> node.path(listener).isTextual() && hasRole(node, role))
        .map(node -> node.path(listener).asText())
        .toList();
  }

  private static boolean hasRole(JsonNode node, String role) {
    return !node.has("roles")
        || node.path("roles").valueStream().anyMatch(name -> name.asText().equalsIgnoreCase(role));
  }
}
