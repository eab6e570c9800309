package io.onelog.cli.access;

import io.onelog.cli.client.ApiClient;
import io.onelog.cli.client.ApiCommand;
import io.onelog.cli.client.CommandException;
import io.onelog.cli.client.ExitCodes;
import io.onelog.cli.client.Output;
import io.onelog.cli.client.Table;
import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.Resource;
import io.onelog.server.api.RuleDocument;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code onelog rule}. */
@Command(
    name = "rule",
    description = "Manages access rules. Whatever no rule allows is denied.",
    subcommands = {
      RuleCommand.ListRules.class,
      RuleCommand.AddRules.class,
      RuleCommand.RemoveRules.class,
      RuleCommand.CheckRules.class
    })
public final class RuleCommand {
  /** Reports the refusal of a document's constructor as a usage error. */
  private static <T> T parseArguments(Supplier<T> parser) {
    try {
      return parser.get();
    } catch (IllegalArgumentException e) {
      throw new CommandException(ExitCodes.USAGE, String.valueOf(e.getMessage()));
    }
  }

  private static Table createTable(List<RuleDocument> rules) {
    Table table = new Table("SUBJECT", "OPERATION", "RESOURCE", "KEY");
    for (RuleDocument rule : rules) {
      String resource = rule.resource() + (rule.name() == null ? "" : ":" + rule.name());
      table.addRow(rule.subject(), rule.operation().toString(), resource, rule.key());
    }
    return table;
  }

  /** One rule for each pair of an operation and a resource. */
  static final class RuleArguments {
    @Parameters(
        index = "0",
        paramLabel = "SUBJECT",
        description = "user:NAME, device:NAME or role:NAME.")
    private String subject = "";

    @Parameters(
        index = "1",
        arity = "1",
        paramLabel = "OPERATION",
        split = ",",
        description = "describe, read, write, manage or all.")
    private List<AccessOperation> operations = new ArrayList<>();

    @Parameters(
        index = "2..*",
        arity = "1..*",
        paramLabel = "RESOURCE",
        description = {
          "stream:NAME, group:NAME, client:ID, cluster, metrics or access.",
          "A name may hold {principal} and end in *."
        })
    private List<String> resources = new ArrayList<>();

    @Option(
        names = "--key",
        paramLabel = "PATTERN",
        description = "Limits an MQTT client to these keys of the stream, such as {client_id}.")
    private @Nullable String key;

    int submitRules(ApiClient client, Output output, String path) {
      List<RuleDocument> rules = new ArrayList<>();
      for (String resource : resources) {
        operations.forEach(
            operation -> rules.add(parseArguments(() -> parseRule(operation, resource))));
      }
      output.printResult(
          client.sendRequest(
              "POST", path, new RuleDocument.Batch(rules), RuleDocument.Version.class),
          createTable(rules));
      return ExitCodes.OK;
    }

    private RuleDocument parseRule(AccessOperation operation, String text) {
      for (Resource resource : Resource.values()) {
        if (resource.isNamed() && text.startsWith(resource + ":")) {
          String name = text.substring(text.indexOf(':') + 1);
          return new RuleDocument(subject, operation, resource, name, key);
        } else if (!resource.isNamed() && text.equals(resource.toString())) {
          return new RuleDocument(subject, operation, resource, null, key);
        }
      }
      throw new IllegalArgumentException(
          "expected stream:NAME, group:NAME, client:ID, cluster, metrics or access, got '%s'"
              .formatted(text));
    }
  }

  @Command(name = "list", description = "Lists the rules.")
  static final class ListRules extends ApiCommand {
    @Parameters(arity = "0..1", paramLabel = "SUBJECT", description = "Only this subject's rules.")
    private @Nullable String subject;

    @Override
    protected int runCommand(ApiClient client, Output output) {
      RuleDocument.Listing listing = client.fetchDocument("/v1/rules", RuleDocument.Listing.class);
      List<RuleDocument> rules =
          listing.rules().stream()
              .filter(rule -> subject == null || rule.subject().equals(subject))
              .toList();
      output.printResult(new RuleDocument.Listing(listing.version(), rules), createTable(rules));
      return ExitCodes.OK;
    }
  }

  @Command(name = "add", description = "Allows each operation on each resource.")
  static final class AddRules extends ApiCommand {
    @Mixin private RuleArguments rules = new RuleArguments();

    @Override
    protected int runCommand(ApiClient client, Output output) {
      return rules.submitRules(client, output, "/v1/rules/add");
    }
  }

  @Command(name = "remove", description = "Removes rules, also from open connections.")
  static final class RemoveRules extends ApiCommand {
    @Mixin private RuleArguments rules = new RuleArguments();

    @Override
    protected int runCommand(ApiClient client, Output output) {
      return rules.submitRules(client, output, "/v1/rules/remove");
    }
  }

  @Command(
      name = "check",
      description = "Tells whether the rules allow an MQTT client an action. Exits with 1 if not.")
  static final class CheckRules extends ApiCommand {
    @Parameters(index = "0", paramLabel = "SUBJECT", description = "user:NAME or device:NAME.")
    private String subject = "";

    @Parameters(index = "1", paramLabel = "ACTION", description = "connect, publish or subscribe.")
    private RuleDocument.Action action = RuleDocument.Action.CONNECT;

    @Parameters(
        index = "2",
        arity = "0..1",
        paramLabel = "TOPIC",
        description = "A topic or filter.")
    private @Nullable String topic;

    @Option(names = "--client-id", paramLabel = "ID", description = "The default is NAME.")
    private @Nullable String clientId;

    @Override
    protected int runCommand(ApiClient client, Output output) {
      RuleDocument.Query query =
          parseArguments(() -> new RuleDocument.Query(subject, action, clientId, topic));
      RuleDocument.Verdict verdict =
          client.sendRequest("POST", "/v1/rules/check", query, RuleDocument.Verdict.class);
      output.printResult(
          verdict,
          (verdict.allowed() ? "allowed" : "denied")
              + (verdict.stream() == null ? "" : " (stream:" + verdict.stream() + ")"));
      return verdict.allowed() ? ExitCodes.OK : ExitCodes.FAILURE;
    }
  }
}
