package io.onelog.cli.client;

import io.onelog.core.PasswordFiles;
import io.onelog.core.TextFiles;
import java.io.Console;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads secrets from anywhere but the command line, which other users can see. */
public final class Secrets {
  private Secrets() {}

  /**
   * Returns the first line of {@code file}, or of standard input if it is {@code -}. Without a file
   * it prompts on the terminal.
   *
   * @param alternatives the non-interactive ways to give the secret, for the error message
   */
  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again if there is no terminal.
  public static String readSecret(@Nullable Path file, String prompt, String alternatives)
      throws IOException {
    if (file != null) {
      byte[] bytes =
          file.toString().equals("-") ? System.in.readAllBytes() : Files.readAllBytes(file);
      String secret;
      try {
        secret = PasswordFiles.parsePassword(TextFiles.decodeText(bytes));
      } catch (CharacterCodingException _) {
        throw new CommandException(
            ExitCodes.USAGE, "password file '" + file + "' is not UTF-8 text");
      }
      if (secret.isEmpty()) {
        throw new CommandException(
            ExitCodes.USAGE, "the first line of password file '" + file + "' is empty");
      }
      return secret;
    }
    Console console = System.console();
    char[] secret =
        console == null || !console.isTerminal() ? null : console.readPassword("%s: ", prompt);
    if (secret == null) {
      throw new CommandException(
          ExitCodes.USAGE, "cannot prompt for a password without a terminal; use " + alternatives);
    }
    return new String(secret);
  }
}
