package io.onelog.cli.tls;

import io.onelog.cli.client.CommandException;
import io.onelog.cli.client.ExitCodes;
import io.onelog.cli.client.TerminalText;
import io.onelog.core.net.PeerIdentity;
import io.onelog.transport.tls.CertificateAuthority;
import io.onelog.transport.tls.CertificateIdentities;
import io.onelog.transport.tls.Pem;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code onelog tls}. */
@Command(
    name = "tls",
    description = "Creates a certificate authority, and certificates for nodes, devices and users.",
    subcommands = {TlsCommand.CreateCa.class, TlsCommand.Issue.class, TlsCommand.Show.class})
public final class TlsCommand {
  private static final int MAX_DAYS = 36_500;
  private static final int MAX_NODE_ID = 65_535;

  private static Duration toLifetime(int days) {
    checkUsage(days >= 1 && days <= MAX_DAYS, "--days must be from 1 to " + MAX_DAYS);
    return Duration.ofDays(days);
  }

  private static void checkUsage(boolean condition, String message) {
    if (!condition) {
      throw new CommandException(ExitCodes.USAGE, message);
    }
  }

  @Command(
      name = "create-ca",
      showDefaultValues = true,
      description = "Writes ca.pem, ca.key and ticket.secret. Never replaces an existing CA.")
  static final class CreateCa implements Callable<Integer> {
    @Option(names = "--dir", paramLabel = "DIR", description = "The directory of the CA.")
    private Path directory = Path.of("tls");

    @Option(names = "--name", description = "The CA's common name.")
    private String name = "Onelog CA";

    @Option(names = "--days", paramLabel = "N", description = "How long the CA is valid.")
    private int days = 7300;

    @Spec private CommandSpec command = CommandSpec.create();

    @Override
    public Integer call() throws IOException {
      CertificateDirectory files = new CertificateDirectory(directory);
      checkUsage(!name.isBlank(), "--name must not be empty");
      checkUsage(
          !Files.exists(files.getCaFile()) && !Files.exists(files.getCaKeyFile()),
          directory + " already holds a CA; choose another --dir");
      files.createAuthority(name, toLifetime(days));
      command
          .commandLine()
          .getOut()
          .printf(
              "%s  give it to every node and client%n%s  keep it away from the nodes%n"
                  + "%s  give it to every storage node; separate gateways need another one%n",
              files.getCaFile(), files.getCaKeyFile(), files.getTicketSecretFile());
      return 0;
    }
  }

  @Command(
      name = "issue",
      showDefaultValues = true,
      description = "Writes KIND-NAME.pem and KIND-NAME.key for each name, signed by the CA.")
  static final class Issue implements Callable<Integer> {
    @Parameters(
        index = "0",
        paramLabel = "KIND",
        showDefaultValue = Visibility.NEVER,
        description = "node, gateway (a node with only that role), device or user.")
    private PeerIdentity.Kind kind = PeerIdentity.Kind.DEVICE;

    @Parameters(
        index = "1..*",
        arity = "1..*",
        paramLabel = "NAME",
        showDefaultValue = Visibility.NEVER,
        description = "Node ids, client ids or user names.")
    private List<String> names = new ArrayList<>();

    @Option(
        names = "--host",
        split = ",",
        paramLabel = "HOST",
        showDefaultValue = Visibility.NEVER,
        description = "The DNS names and IP addresses by which clients reach the node.")
    private List<String> hosts = new ArrayList<>();

    @Option(names = "--dir", paramLabel = "DIR", description = "The directory of the CA.")
    private Path directory = Path.of("tls");

    @Option(names = "--days", paramLabel = "N", description = "How long a certificate is valid.")
    private int days = 365;

    @Option(names = "--replace", description = "Replaces existing files, to renew them.")
    private boolean replacesFiles;

    @Spec private CommandSpec command = CommandSpec.create();

    @Override
    public Integer call() throws IOException {
      CertificateDirectory files = new CertificateDirectory(directory);
      Duration lifetime = toLifetime(days);
      checkArguments(files);
      CertificateAuthority authority = files.readAuthority();
      Instant caExpiry = authority.signer().getCertificate().getNotAfter().toInstant();
      checkUsage(
          Instant.now().plus(lifetime).isBefore(caExpiry),
          "the CA expires at " + caExpiry + ", before the certificate would; lower --days");
      try {
        names.parallelStream().forEach(name -> issueCertificate(files, authority, name, lifetime));
      } catch (IllegalArgumentException e) {
        throw new CommandException(ExitCodes.USAGE, String.valueOf(e.getMessage()));
      }
      PrintWriter output = command.commandLine().getOut();
      for (String name : names) {
        output.printf(
            "%s %s%n", files.getCertificateFile(kind, name), files.getKeyFile(kind, name));
      }
      return 0;
    }

    private void checkArguments(CertificateDirectory files) {
      boolean isNode = kind.isNode();
      checkUsage(isNode != hosts.isEmpty(), "--host is required for a node, and only for a node");
      checkUsage(names.stream().distinct().count() == names.size(), "a name is repeated");
      checkUsage(
          Files.exists(files.getCaFile()),
          files.getCaFile() + " does not exist; run `onelog tls create-ca` or set --dir");
      for (String name : names) {
        checkUsage(!name.isEmpty(), "a name is empty");
        checkUsage(
            !isNode || (name.matches("0|[1-9][0-9]{0,4}") && Integer.parseInt(name) <= MAX_NODE_ID),
            "a node's name is its id, from 0 to " + MAX_NODE_ID);
        checkUsage(
            replacesFiles || !Files.exists(files.getKeyFile(kind, name)),
            files.getKeyFile(kind, name) + " exists; use --replace to renew it");
      }
    }

    private void issueCertificate(
        CertificateDirectory files,
        CertificateAuthority authority,
        String name,
        Duration lifetime) {
      try {
        files.issueCertificate(authority, kind, name, hosts, lifetime);
      } catch (IOException e) {
        throw new UncheckedIOException(e.getMessage(), e);
      }
    }
  }

  @Command(name = "show", description = "Prints the identity and validity of each certificate.")
  static final class Show implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "A PEM file.")
    private Path file = Path.of("");

    @Spec private CommandSpec command = CommandSpec.create();

    @Override
    public Integer call() throws IOException, CertificateException {
      for (X509Certificate certificate : Pem.read(file).parseCertificates()) {
        printField("subject", certificate.getSubjectX500Principal().getName());
        printField("issuer", certificate.getIssuerX500Principal().getName());
        printField("identity", describeIdentity(certificate));
        Collection<List<?>> names = certificate.getSubjectAlternativeNames();
        if (names != null) {
          printField("names", String.join(" ", names.stream().map(n -> "" + n.get(1)).toList()));
        }
        printField(
            "valid",
            certificate.getNotBefore().toInstant()
                + " to "
                + certificate.getNotAfter().toInstant());
      }
      return 0;
    }

    private void printField(String label, String value) {
      command.commandLine().getOut().printf("%-9s %s%n", label, TerminalText.escapeText(value));
    }

    private static String describeIdentity(X509Certificate certificate) {
      if (certificate.getBasicConstraints() >= 0) {
        return "certificate authority";
      }
      try {
        PeerIdentity identity =
            CertificateIdentities.readIdentity(certificate, PeerIdentity.Kind.DEVICE);
        return identity.kind().name().toLowerCase(Locale.ROOT) + " " + identity.name();
      } catch (CertificateException e) {
        return "none: " + e.getMessage();
      }
    }
  }
}
