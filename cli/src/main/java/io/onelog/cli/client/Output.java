package io.onelog.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.onelog.server.http.Json;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** A command's standard output: text for people, or JSON. All of it is escaped for a terminal. */
public final class Output {
  // S_IFMT and S_IFIFO of inode(7).
  private static final int FILE_TYPE_MASK = 0xF000;
  private static final int PIPE_TYPE = 0x1000;

  @Option(names = "--json", description = "Prints JSON instead of text, one document per line.")
  private boolean isJson;

  /** Prints {@code document} with {@code --json}, and otherwise runs {@code textPrinter}. */
  public void printResult(Object document, Runnable textPrinter) {
    if (isJson) {
      printJson(document);
    } else {
      textPrinter.run();
    }
  }

  /** Prints {@code document} as one line of JSON. */
  public void printJson(Object document) {
    try {
      // JSON is UTF-8 whatever the locale is.
      PrintStream output = System.out;
      output.writeBytes(
          (TerminalText.escapeText(Json.MAPPER.writeValueAsString(document)) + "\n")
              .getBytes(UTF_8));
      output.flush();
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Prints {@code document} with {@code --json}, and otherwise the line {@code message}. */
  public void printResult(Object document, String message) {
    printResult(document, () -> printLine(message));
  }

  /** Prints {@code document} with {@code --json}, and otherwise {@code table}. */
  public void printResult(Object document, Table table) {
    printResult(document, () -> printTable(table));
  }

  public void printTable(Table table) {
    table.formatLines().forEach(System.out::println);
  }

  /** Prints those of {@code tables} that have rows, with a blank line between them. */
  public void printSections(Table... tables) {
    System.out.println(
        Stream.of(tables)
            .filter(Table::hasRows)
            .map(table -> String.join("\n", table.formatLines()))
            .collect(Collectors.joining("\n\n")));
  }

  public void printLine(String line) {
    System.out.println(TerminalText.escapeText(line));
  }

  /** Prints progress or a warning to standard error, which leaves standard output parsable. */
  public void printDiagnostic(String line) {
    System.err.println(TerminalText.escapeText(line));
  }

  /**
   * Throws if a write to standard output has failed. A pipe fails only once its reader has gone, as
   * {@code head} does, and the reader's exit code then reports any failure.
   */
  public static void checkWrites() throws IOException {
    if (System.out.checkError()
        && ((int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & FILE_TYPE_MASK)
            != PIPE_TYPE) {
      throw new IOException(
          "cannot write to standard output, so the output is incomplete; is its disk full?");
    }
  }

  /** Returns whether a write has failed, so that further output is useless. */
  public boolean isClosed() {
    return System.out.checkError();
  }
}
