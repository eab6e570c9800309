package io.onelog.cli;

import io.onelog.cli.admin.DeviceListCommand;
import io.onelog.cli.admin.SessionCommands;
import io.onelog.cli.credentials.DeviceChangeCommand;
import io.onelog.cli.credentials.ImportCommand;
import picocli.CommandLine.Command;

/** Groups the commands for devices. */
@Command(
    name = "device",
    description = "Manages the credentials and sessions of devices.",
    subcommands = {
      DeviceListCommand.class,
      SessionCommands.ShowSession.class,
      SessionCommands.DisconnectSession.class,
      SessionCommands.DeleteSession.class,
      ImportCommand.class,
      DeviceChangeCommand.SetPassword.class,
      DeviceChangeCommand.Revoke.class,
      DeviceChangeCommand.Restore.class,
      DeviceChangeCommand.Delete.class,
    })
final class DeviceCommand {}
