package io.balticrelay.cli.device;

import picocli.CommandLine.Command;

/** {@code baltic channel}. */
@Command(
    name = "channel",
    description = "Administer a channel.",
    subcommands = SetRetentionCommand.class)
public final class ChannelCommand {}
