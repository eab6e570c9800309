package io.onelog.cli.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.core.codec.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fails on a change to the formats of a cluster version that {@code formats/} has fixed. */
class FormatSchemaTest {
  private static final Path DIRECTORY = Path.of("..", "formats");
  private static final String FIXED_HEADER =
      "# Fixed. CONTRIBUTING.md says how to change a format.";
  private static final String DRAFT_HEADER = "# Draft. scripts/fix-formats updates and fixes it.";

  /** The packages that hold no internal format: tools, sockets and the codec itself. */
  private static final Pattern EXCLUDED_CLASSES =
      Pattern.compile(
          "io\\.onelog\\.(bench|cli|testkit|core\\.codec|transport\\.(tls|netty))\\..*");

  private static final List<Class<?>> PRODUCTION_CLASSES =
      new ClassFileImporter()
              .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
              .withImportOption(location -> !location.contains("-tests.jar"))
              .importPackages("io.onelog")
              .stream()
              .filter(type -> !EXCLUDED_CLASSES.matcher(type.getName()).matches())
              .<Class<?>>map(JavaClass::reflect)
              .toList();

  enum Unit {
    WATT,
    @Since(ClusterVersion.V2)
    VOLT
  }

  @TypeId(9)
  record Reading(long value, @Nullable List<Unit> units, @Since(ClusterVersion.V2) int phase) {}

  static final class HandWritten {
    static final byte READING = 1;

    @Since(ClusterVersion.V2)
    static final byte PHASE = 2;

    private HandWritten() {}

    static void writeReading(WireWriter output, long value) {
      output.writeByte(READING).writeVarint(value);
    }

    @Since(ClusterVersion.V2)
    static void writeGatedPhase(WireWriter output) {
      output.requireVersion(ClusterVersion.V2, "a phase").writeByte(PHASE);
    }

    @Since(ClusterVersion.V2)
    static void writeUngatedPhase(WireWriter output) {
      output.writeByte(PHASE);
    }
  }

  @ParameterizedTest
  @EnumSource
  void shouldKeepFormatsOfFixedVersion(ClusterVersion version) throws IOException {
    Path file = DIRECTORY.resolve("cluster-version-" + version.getNumber() + ".txt");
    List<String> actualLines = describeVersion(version);
    Files.write(
        Files.createDirectories(Path.of("target", "formats")).resolve(file.getFileName()),
        actualLines);

    List<String> expectedLines = Files.readAllLines(file);
    if (!expectedLines.getFirst().equals(DRAFT_HEADER)) {
      assertThat(listDifferences(expectedLines, actualLines))
          .withFailMessage(
              () ->
                  "the formats of %s have changed; see \"Change a format\" in CONTRIBUTING.md%n%s"
                      .formatted(
                          version, String.join("\n", listDifferences(expectedLines, actualLines))))
          .isEmpty();
    }
  }

  @Test
  void shouldOmitOnlyGatedChangesFromEarlierVersion() {
    assertThat(
            FormatSchema.describeFormats(
                List.of(Reading.class, HandWritten.class), ClusterVersion.V1))
        .map(line -> line.replace("FormatSchemaTest.", ""))
        .containsExactly(
            "constant HandWritten.READING = 1",
            "encoder HandWritten.writeReading: writeByte(1), writeVarint(value)",
            "encoder HandWritten.writeUngatedPhase: writeByte(2)",
            "enum Unit: WATT=0",
            "record Reading #9(long value, List<Unit>? units)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "record Heartbeat #100(",
        "record ControllerState.Snapshot(",
        "record Manifest(",
        "member SessionOperation: ",
        "enum CommandResult.Status: ",
        "encoder Append.",
        "encoder ShardBatch.",
        "encoder Entry.",
        "constant Frames.MAGIC = ",
        "constant ControllerEntry.RULES_VERSION = "
      })
  void shouldDescribeEachKindOfFormat(String prefix) {
    assertThat(describeVersion(ClusterVersion.OLDEST)).anyMatch(line -> line.startsWith(prefix));
  }

  /** A later version is described by its differences from the previous one. */
  private static List<String> describeVersion(ClusterVersion version) {
    List<String> lines = FormatSchema.describeFormats(PRODUCTION_CLASSES, version);
    if (version != ClusterVersion.OLDEST) {
      ClusterVersion previous = ClusterVersion.of(version.getNumber() - 1);
      lines = listDifferences(FormatSchema.describeFormats(PRODUCTION_CLASSES, previous), lines);
    }
    return Stream.concat(Stream.of(FIXED_HEADER), lines.stream()).toList();
  }

  private static List<String> listDifferences(List<String> oldLines, List<String> newLines) {
    return Stream.concat(
            oldLines.stream().filter(line -> !newLines.contains(line)).map("- "::concat),
            newLines.stream().filter(line -> !oldLines.contains(line)).map("+ "::concat))
        .toList();
  }
}
