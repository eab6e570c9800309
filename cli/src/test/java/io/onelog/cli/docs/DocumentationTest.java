package io.onelog.cli.docs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps the generated pages current, and the links of the manual valid. */
class DocumentationTest {
  private static final Path OUTPUT_DIRECTORY = Path.of("target", "docs");
  private static final Pattern LINK = Pattern.compile("]\\(([^):\\s]+)\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");

  @Test
  void shouldHaveCurrentGeneratedPages() throws IOException, ReflectiveOperationException {
    Map<String, String> pagesByFileName =
        Map.of(
            "settings.md", SettingsPage.generatePage(), "metrics.md", MetricsPage.generatePage());
    Files.createDirectories(OUTPUT_DIRECTORY);
    for (Map.Entry<String, String> page : pagesByFileName.entrySet()) {
      Files.writeString(OUTPUT_DIRECTORY.resolve(page.getKey()), page.getValue());
    }

    pagesByFileName.forEach(
        (fileName, expectedText) ->
            assertThat(Repository.ROOT.resolve("docs/reference").resolve(fileName))
                .as("docs/reference/%s is stale; run scripts/update-docs", fileName)
                .hasContent(expectedText));
  }

  @Test
  void shouldLinkOnlyToExistingFilesAndHeadings() {
    List<Path> pages =
        new ArrayList<>(Repository.listFiles(Repository.ROOT.resolve("docs"), ".md"));
    Stream.of("README.md", "CHANGELOG.md", "CONTRIBUTING.md")
        .forEach(fileName -> pages.add(Repository.ROOT.resolve(fileName)));

    Stream<String> brokenLinks =
        pages.stream()
            .flatMap(
                page ->
                    findMatches(LINK, page)
                        .filter(link -> !isValidLink(page, link))
                        .map(link -> Repository.ROOT.relativize(page) + ": " + link));

    assertThat(brokenLinks).isEmpty();
  }

  private static boolean isValidLink(Path page, String link) {
    String[] parts = link.split("#", 2);
    Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
    return Files.exists(target)
        && (parts.length == 1
            || findMatches(HEADING, target)
                .map(heading -> heading.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", ""))
                .anyMatch(heading -> heading.replace(' ', '-').equals(parts[1])));
  }

  /** Returns the first group of each match outside code blocks. */
  private static Stream<String> findMatches(Pattern pattern, Path page) {
    String text = Repository.readFile(page).replaceAll("(?s)```.*?```", "");
    return pattern.matcher(text).results().map(match -> match.group(1));
  }
}
