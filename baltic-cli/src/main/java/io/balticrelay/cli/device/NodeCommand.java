package io.balticrelay.cli.device;

import picocli.CommandLine.Command;

/** {@code baltic node}. */
@Command(name = "node", description = "Run a device's node.", subcommands = NodeRunCommand.class)
public final class NodeCommand {}
