package io.onelog.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps docs/reference/mqtt-conformance.md complete, and the tests that it names in existence. */
class ConformanceTableTest {
  private static final Path ROOT = Path.of("..");
  private static final Pattern TEST_NAME = Pattern.compile("([a-z-]+) `(\\w+)\\.(\\w+)`");
  private static final Pattern STATEMENTS = Pattern.compile("(\\d+\\.\\d+\\.\\d+)-([\\d,]+)");

  /** The last statement of each section, from Appendix B of each standard. */
  private static final String VERSION_3_STATEMENTS =
      """
      1.5.3-3 2.2.2-2 2.3.1-7 3.1.0-2 3.1.2-24 3.1.3-11 3.1.4-5 3.2.0-1 3.2.2-6 3.3.1-12 3.3.2-3
      3.3.4-1 3.3.5-2 3.6.1-1 3.8.1-1 3.8.3-4 3.8.4-6 3.9.3-2 3.10.1-1 3.10.3-2 3.10.4-6 3.12.4-1
      3.14.1-1 3.14.4-3 4.1.0-2 4.3.1-1 4.3.2-2 4.3.3-2 4.4.0-1 4.5.0-2 4.6.0-6 4.7.1-3 4.7.2-1
      4.7.3-4 4.8.0-2 6.0.0-4 7.0.0-2 7.1.1-1 7.1.2-1
      """;

  private static final String VERSION_5_STATEMENTS =
      """
      1.5.4-3 1.5.5-1 1.5.7-1 2.1.3-1 2.2.1-6 2.2.2-1 3.1.0-2 3.1.2-30 3.1.3-12 3.1.4-6 3.2.0-2
      3.2.2-22 3.3.1-13 3.3.2-20 3.3.4-10 3.4.2-3 3.5.2-3 3.6.1-1 3.6.2-3 3.7.2-3 3.8.1-1 3.8.3-5
      3.8.4-8 3.9.2-2 3.9.3-2 3.10.1-1 3.10.3-2 3.10.4-6 3.11.2-2 3.11.3-2 3.12.4-1 3.14.0-1
      3.14.1-1 3.14.2-4 3.14.4-3 3.15.1-1 3.15.2-3 4.1.0-2 4.2.0-1 4.3.1-1 4.3.2-5 4.3.3-13 4.4.0-2
      4.5.0-2 4.6.0-6 4.7.0-1 4.7.1-2 4.7.2-1 4.7.3-4 4.8.2-6 4.9.0-3 4.12.0-7 4.12.1-2 4.13.1-1
      4.13.2-1 6.0.0-4
      """;

  private final List<List<String>> rows = readRows();

  ConformanceTableTest() throws IOException {}

  @Test
  void shouldListEveryStatementOfVersion3() {
    assertThat(collectStatements(0)).isEqualTo(expandStatements(VERSION_3_STATEMENTS));
  }

  @Test
  void shouldListEveryStatementOfVersion5() {
    Set<String> expected = expandStatements(VERSION_5_STATEMENTS);
    // The standard skips this number.
    expected.remove("2.2.1-1");

    assertThat(collectStatements(1)).isEqualTo(expected);
  }

  @Test
  void shouldNameExistingTestForEveryRequirement() throws IOException {
    for (List<String> row : rows.stream().filter(cells -> cells.size() == 4).toList()) {
      assertThat(row.getLast()).containsPattern(TEST_NAME);
      for (Matcher name = TEST_NAME.matcher(row.getLast()); name.find(); ) {
        assertThat(readTestSources(name.group(1), name.group(2)))
            .as(name.group())
            .contains("void " + name.group(3) + "(");
      }
    }
  }

  private Set<String> collectStatements(int columnIndex) {
    Set<String> statements = new TreeSet<>();
    for (List<String> row : rows) {
      for (Matcher match = STATEMENTS.matcher(row.get(columnIndex)); match.find(); ) {
        for (String number : match.group(2).split(",", -1)) {
          statements.add(match.group(1) + "-" + number);
        }
      }
    }
    return statements;
  }

  private static Set<String> expandStatements(String lastStatements) {
    Set<String> statements = new TreeSet<>();
    for (Matcher match = STATEMENTS.matcher(lastStatements); match.find(); ) {
      for (int number = Integer.parseInt(match.group(2)); number > 0; number--) {
        statements.add(match.group(1) + "-" + number);
      }
    }
    return statements;
  }

  /** Returns the cells of each table row that names a statement. */
  private static List<List<String>> readRows() throws IOException {
    List<List<String>> rows = new ArrayList<>();
    for (String line : Files.readAllLines(ROOT.resolve("docs/reference/mqtt-conformance.md"))) {
      if (line.startsWith("|") && STATEMENTS.matcher(line).find()) {
        rows.add(List.of(line.substring(1, line.length() - 1).split("\\|", -1)));
      }
    }
    return rows;
  }

  private static String readTestSources(String module, String className) throws IOException {
    StringBuilder sources = new StringBuilder();
    try (Stream<Path> files = Files.walk(ROOT.resolve(module).resolve("src/test/java"))) {
      for (Path file : files.filter(path -> path.endsWith(className + ".java")).toList()) {
        sources.append(Files.readString(file));
      }
    }
    return sources.toString();
  }
}
