package io.onelog.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.onelog");

  private static final List<String> MODULES =
      List.of(
          "core",
          "transport",
          "storage",
          "metadata",
          "replication",
          "stream",
          "tiering",
          "transaction",
          "security",
          "session",
          "mqtt",
          "kafka",
          "server",
          "bench",
          "cli");

  /** The packages that connect state machines to threads, sockets, files and the terminal. */
  private static final String[] ADAPTER_PACKAGES =
      toPackages(
          Stream.of(
              "transport.netty",
              "transport.tls",
              "storage.disk",
              "tiering.store",
              "metadata.ratis",
              "server",
              "bench",
              "cli"));

  private static String[] toPackages(Stream<String> modules) {
    return modules.map(module -> "io.onelog." + module + "..").toArray(String[]::new);
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
      core,        ''
      transport,   core
      storage,     core
      metadata,    core transport
      replication, core transport storage metadata
      stream,      core transport storage metadata replication
      tiering,     core transport storage metadata replication stream
      transaction, core transport storage metadata replication stream
      security,    core metadata stream
      session,     core transport storage metadata replication stream security
      mqtt,        core metadata stream security session
      kafka,       core transport storage metadata replication stream transaction security
      server,      core transport storage metadata replication stream tiering transaction security session mqtt kafka
      bench,       core transport
      """)
  void shouldPointDependenciesTowardTheLog(String module, String dependencies) {
    List<String> allowed = List.of((module + " " + dependencies).split(" "));
    noClasses()
        .that()
        .resideInAPackage("io.onelog." + module + "..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(toPackages(MODULES.stream().filter(other -> !allowed.contains(other))))
        .check(CLASSES);
  }

  @ParameterizedTest
  @CsvSource({
    "org.apache.kafka.., kafka bench",
    "org.apache.ratis.., metadata.ratis",
    "software.amazon.., tiering.store",
    "io.netty.., transport.netty transport.tls server.http bench"
  })
  void shouldKeepLibraryBehindItsModule(String libraryPackage, String users) {
    noClasses()
        .that()
        .resideOutsideOfPackages(toPackages(Stream.of(users.split(" "))))
        .should()
        .dependOnClassesThat()
        .resideInAPackage(libraryPackage)
        .check(CLASSES);
  }

  @Test
  void shouldKeepGatewayOnClientSide() {
    String[] serverPackages =
        toPackages(Stream.of("stream.server", "session.server", "replication", "storage"));
    noClasses()
        .that()
        .resideInAnyPackage(toPackages(Stream.of("mqtt", "security", "stream", "session")))
        .and()
        .resideOutsideOfPackages(serverPackages)
        .or()
        .haveNameMatching(".*[.]GatewayRole([$].*)?")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(serverPackages)
        .check(CLASSES);
  }

  @Test
  void shouldHaveNoPackageCycle() {
    slices().matching("io.onelog.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void shouldGiveEachClassNameOneMeaning() {
    assertThat(
            CLASSES.stream()
                .filter(
                    type ->
                        type.isTopLevelClass()
                            && !type.getPackageName().startsWith("io.onelog.bench"))
                .map(JavaClass::getSimpleName)
                .filter(name -> !name.equals("package-info")))
        .doesNotHaveDuplicates();
  }

  @Test
  void shouldKeepStateMachinesDeterministic() {
    noClasses()
        .that()
        .resideOutsideOfPackages(ADAPTER_PACKAGES)
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(UUID.class, "randomUUID")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(
            Thread.class,
            ThreadLocalRandom.class,
            CompletableFuture.class,
            Executors.class,
            Files.class)
        .check(CLASSES);
  }
}
