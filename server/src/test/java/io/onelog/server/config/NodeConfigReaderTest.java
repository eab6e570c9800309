package io.onelog.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.HostPort;
import io.onelog.metadata.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigReaderTest {
  private static final String MINIMAL =
      """
      node_id = 1
      data_dir = "data"
      cluster.controllers = ["1@127.0.0.1:7070", "2@host2:7070"]
      """;

  @TempDir private Path directory;

  private NodeConfig readConfig(String toml, Map<String, String> environment) throws IOException {
    return NodeConfigReader.readConfig(
        Files.writeString(directory.resolve("node.toml"), toml),
        environment,
        NodeResources.UNLIMITED);
  }

  @Test
  void shouldDefaultToAllRolesOnLoopback() throws IOException {
    NodeConfig config = readConfig(MINIMAL, Map.of("PATH", "/bin"));
    assertThat(config.roles()).containsExactlyInAnyOrder(NodeRole.values());
    assertThat(config.mqtt().bind()).isEqualTo(new HostPort("127.0.0.1", 1883));
    assertThat(config.dataDirectory()).isEqualTo(directory.resolve("data"));
    assertThat(config.voters()).containsEntry(2, new HostPort("host2", 7070));
  }

  @Test
  void shouldAcceptByteOrderMarkAndCrLf() throws IOException {
    assertThat(readConfig("\uFEFF" + MINIMAL.replace("\n", "\r\n"), Map.of()).nodeId())
        .isEqualTo(1);
  }

  @Test
  void shouldKeepCommaAndSpaceInRefusedFilter() throws IOException {
    NodeConfig config = readConfig(MINIMAL + "mqtt.refused_filters = ['a,b/#', ' c']", Map.of());
    assertThat(config.modules().mqtt().features().refusedFilters()).containsExactly("a,b/#", " c");
  }

  @Test
  void shouldOverrideRefusedFiltersWithVariable() throws IOException {
    NodeConfig config =
        readConfig(
            MINIMAL + "mqtt.refused_filters = ['#']",
            Map.of("ONELOG_MQTT_REFUSED_FILTERS", "a, b"));
    assertThat(config.modules().mqtt().features().refusedFilters()).containsExactly("a", "b");
  }

  @Test
  void shouldRefuseCipherSuitesThatCannotApply() {
    String tls = "tls.mqtt = { certificate = 'a.pem', key = 'a.key' }\n";
    assertThatThrownBy(
            () -> readConfig(MINIMAL + tls + "mqtt.tls_cipher_suites = ['AES128-SHA']", Map.of()))
        .hasMessageContaining("mqtt.tls_cipher_suites: cipher suite 'AES128-SHA' is not supported");
    assertThatThrownBy(
            () ->
                readConfig(
                    MINIMAL + "mqtt.tls_cipher_suites = ['TLS_RSA_WITH_AES_128_CBC_SHA']",
                    Map.of()))
        .hasMessageContaining("the MQTT listener has no TLS");
  }

  @Test
  void shouldRefuseEmptyDataDirectory() {
    assertThatThrownBy(() -> readConfig(MINIMAL.replace("\"data\"", "\"\""), Map.of()))
        .hasMessageContaining("data_dir")
        .hasMessageContaining("expected a path");
  }

  @Test
  void shouldReadCommitQuorum() throws IOException {
    NodeConfig config = readConfig(MINIMAL + "cluster.commit_quorum = 3", Map.of());
    assertThat(config.modules().metadata().clusterSettings().commitQuorum()).isEqualTo(3);
  }

  @Test
  void shouldAcceptLifetimesAboveDefaults() throws IOException {
    NodeConfig config =
        readConfig(
            MINIMAL
                + "tuning.metadata.group_retention = '365d'\n"
                + "tuning.session.timeouts.max_session_expiry = '3650d'",
            Map.of());
    assertThat(config.modules().metadata().groupRetention()).hasDays(365);
    assertThat(config.modules().session().timeouts().maxSessionExpiry()).hasDays(3650);
  }

  @Test
  void shouldPreferEnvironmentToFile() throws IOException {
    NodeConfig config =
        readConfig(
            MINIMAL
                + "tuning.storage.segment_bytes = \"1MiB\"\ntuning.transport.ping_interval = \"1s\"",
            Map.of(
                "ONELOG_NODE_ID",
                "2",
                "ONELOG_ROLES",
                "controller, storage",
                "ONELOG_TUNING_TRANSPORT_PING_INTERVAL",
                "250ms"));
    assertThat(config.nodeId()).isEqualTo(2);
    assertThat(config.roles()).containsExactly(NodeRole.CONTROLLER, NodeRole.STORAGE);
    assertThat(config.modules().storage().segmentBytes()).isEqualTo(1 << 20);
    assertThat(config.modules().transport().pingInterval()).isEqualTo(Duration.ofMillis(250));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      mqtt.lisen = "127.0.0.1:1"               | unknown key mqtt.lisen
      mqtt.listen = "1883"                     | invalid value '1883' for mqtt.listen: expected host:port
      kafka.site_ports = ["a=9101"]            | kafka.site_ports requires rack
      kafka.site_ports = ["a=9092"]            | must not include the port of kafka.listen
      kafka.site_ports = ["a=1", "b=1"]        | with distinct ports
      kafka.site_ports = ["9101"]              | expected site=port entries
      mqtt.threads = 0                         | for mqtt.threads: expected an integer from 1 to 256
      roles = ["broker"]                       | for roles: expected one of
      roles = ["storage"]                      | is in cluster.controllers, so roles must include controller
      kafka.listen = "192.0.2.1:9092"          | allow_anonymous
      tuning.http.max_connections = 1073741824 | invalid value '1073741824' for tuning.http.max_connections: expected a value from 1
      tuning.storage.wal_bytes = 0             | invalid value '0' for tuning.storage.wal_bytes: expected a value from 64KiB
      tuning.transport.ping_interval = 5       | expected a duration
      rack = eu                                | invalid TOML at line 4
      """)
  void shouldNameInvalidKey(String line, String expectedMessage) {
    assertThatThrownBy(() -> readConfig(MINIMAL + line, Map.of()))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void shouldNameUnknownVariable() {
    assertThatThrownBy(() -> readConfig(MINIMAL, Map.of("ONELOG_NODEID", "1")))
        .hasMessageContaining("unknown key ONELOG_NODEID");
  }

  @Test
  void shouldRequireAdvertisedAddressForWildcard() {
    assertThatThrownBy(
            () ->
                readConfig(
                    MINIMAL + "allow_anonymous = true\nkafka.listen = \"0.0.0.0:9092\"", Map.of()))
        .hasMessageContaining("kafka.advertise is required");
  }
}
