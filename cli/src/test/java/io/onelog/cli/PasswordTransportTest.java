package io.onelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.cli.access.UserCommand;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class PasswordTransportTest {
  @ParameterizedTest
  @CsvSource({
    "user, create a --new-password-file FILE, true",
    "user, set-password a --new-password-file FILE, true",
    "device, set-password a --generate, true",
    "device, import FILE, true",
    "user, create a --certificate, false",
    "device, import FILE --dry-run, false"
  })
  void shouldRefusePlaintextOnlyIfRequestHasPassword(
      String group, String arguments, boolean isRefused, @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("input"), "password-0123456789");
    StringBuilder error = new StringBuilder();

    // The wildcard address is no loopback address, but connects to this socket.
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String commandLine =
          arguments.replace("FILE", file.toString())
              + " --timeout 1 --server 0.0.0.0:"
              + server.getLocalPort();
      new CommandLine(group.equals("user") ? UserCommand.class : DeviceCommand.class)
          .setExecutionExceptionHandler(
              (failure, _, _) -> {
                error.append(failure.getMessage());
                return 1;
              })
          .execute(commandLine.split(" "));
    }

    assertThat(error).isNotEmpty();
    assertThat(error.toString().contains("password unencrypted"))
        .as("%s", error)
        .isEqualTo(isRefused);
  }
}
