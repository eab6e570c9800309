package io.onelog.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class OrchestrationOptionsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      local --sequence=kill:0,pause:1       | 'pause:1' is not kill:NODE
      local --kill-nodes --dead-node=1      | cannot be combined
      local --peer=kafka --fault=kill       | cannot be combined
      local --fault=kill --fault-target=all | needs --fault=restart
      local --kill-interval=-1              | --kill-interval=-1
      local --broker-cpus=0;true            | --broker-cpus=0;true is not a list
      local --checkout=/absent              | has no executable bin/onelog
      compare -- --warmup 1                 | CASE is missing
      compare onelog                        | case 'onelog' is not
      compare --runs=0                      | --runs=0
      compare chart cores                   | LATENCY=cores
      """,
      quoteCharacter = '"')
  void shouldRejectInvalidOptionBeforeStartingCluster(String arguments, String expectedMessage) {
    StringWriter errors = new StringWriter();
    CommandLine command =
        new CommandLine(new BenchCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setErr(new PrintWriter(errors, true));

    assertThat(command.execute(arguments.split(" ", -1))).isEqualTo(2);
    assertThat(errors.toString()).contains(expectedMessage);
  }
}
