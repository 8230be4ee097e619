package io.balticrelay.testbed.histories;

import io.balticrelay.node.AuthorityAttestations;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelMembers;
import io.balticrelay.node.VirtualAppointments;
import io.balticrelay.protocol.identity.Revocation;
import java.io.IOException;
import java.nio.file.Path;

/** The steps and the check of {@link Feature#ADMINISTRATOR_FAULTS}. */
final class AdministratorFaults {
  private static final long CLOCK_ERROR_MILLIS = -3_600_000;
  private static final int MAX_SPREAD_MILLIS = 40_000;

  private final World world;
  private final Operations operations;
  private final VirtualAppointments appointments;

  /** The device that has confirmed a removal, and the index of the first later post. */
  record ConfirmedRemoval(Device remover, int firstPostIndex) {}

  AdministratorFaults(World world, Operations operations, VirtualAppointments appointments) {
    this.world = world;
    this.operations = operations;
    this.appointments = appointments;
  }

  /** Records a change by the administrator of {@code channel}. */
  static void recordChange(World world, ModelChannel channel, Device device, boolean isMember) {
    device.getFollowing(channel).confirmedRemoval =
        isMember ? null : new ConfirmedRemoval(channel.administrator, world.posts.size());
  }

  /** Unlike the author's roster, this model does not forget a removal that has been undone. */
  static void checkRead(World world, Device reader, ModelPost post) {
    for (Device device : world.devices) {
      ConfirmedRemoval removal = device.getFollowing(post.channel).confirmedRemoval;
      if (removal == null
          || post.author != removal.remover
          || post.index < removal.firstPostIndex) {
        continue;
      }
      if (device == reader) {
        world.reportViolation("leak", "%s reads %s, whose author has removed it", reader, post);
      } else if (post.knownMembers.get(device.index)
          && world.features.contains(Feature.ADMINISTRATOR_FAULTS)) {
        world.reportViolation(
            "leak", "the author of %s has undone its removal of %s", post, device);
      }
    }
  }

  /** Returns a private channel of {@code member} whose administrator can make changes, or null. */
  private ModelChannel findChannel(Device member) {
    return world.drawElement(
        world.channels,
        channel ->
            channel.isPrivate()
                && channel.administrator != member
                && channel.administrator.isRunning()
                && !channel.administrator.hasDiskFault
                && channel.administrator.getFollowing(channel).isFollowed
                && member.getFollowing(channel).isMember
                && !member.isRevoked);
  }

  /** Removes {@code member} with a slow clock, from a backup that lacks its readmission. */
  void restoreAdministrator(Device member) throws IOException {
    ModelChannel channel = findChannel(member);
    if (channel == null || channel.administrator.clockErrorMillis != 0) {
      return;
    }
    Device administrator = channel.administrator;
    Path rosters = administrator.directory.resolve("identity/private-channels");
    Path rosterBackup = world.directory.resolve("roster-backup");
    administrator.closeProcess();
    administrator.writeBackup();
    Device.copyTree(rosters, rosterBackup);
    administrator.bringOnline();
    operations.setMember(channel, member, false);
    operations.setMember(channel, member, true);
    world.runFor(world.drawLogUniform(MAX_SPREAD_MILLIS));

    administrator.killProcess();
    administrator.replaceStore(true);
    Device.copyTree(rosterBackup, rosters);
    administrator.setClockError(CLOCK_ERROR_MILLIS);
    administrator.startProcess(true);
    operations.setMember(channel, member, false);
    administrator.closeProcess();
    administrator.setClockError(0);
    if (world.drawChance(0.5)) {
      administrator.replaceStore(true);
    }
    administrator.bringOnline();
  }

  /**
   * Revokes the administrator on a disconnected {@code successor}, lets it add a device among the
   * others, and then appoints {@code successor}.
   */
  void revokeAdministrator(Device successor) {
    ModelChannel channel = findChannel(successor);
    if (channel == null
        || channel.administrator.isContact()
        || successor.hasDiskFault
        || !successor.getFollowing(channel).isFollowed
        || world.devices.stream().anyMatch(device -> device.isRevoked)
        || !readRoster(successor, channel).members().contains(successor.id)
        || !readRoster(successor, channel).administrator().equals(channel.administrator.id)) {
      return;
    }
    Device revoked = channel.administrator;
    Device intruder =
        world.drawElement(world.devices, device -> !device.getFollowing(channel).wasAdded);
    successor.setDisconnected(true);
    applyRevocation(successor, revoked);
    if (intruder != null) {
      operations.setMember(channel, intruder, true);
      intruder.getFollowing(channel).isMember = false;
    }
    world.runFor(world.drawLogUniform(MAX_SPREAD_MILLIS));
    successor.setDisconnected(false);
    // Until the appointment, each member may take another's addition for disputed.
    world.devices.stream()
        .map(device -> device.getFollowing(channel))
        .forEach(following -> following.wasRemoved |= following.wasAdded);
    world.runFor(world.drawLogUniform(MAX_SPREAD_MILLIS));

    ChannelMembers roster = readRoster(successor, channel);
    if (intruder != null && roster.members().contains(intruder.id)) {
      world.reportViolation("leak", "%s accepts the late addition of %s", successor, intruder);
    }
    appointSuccessor(channel, successor, roster);
  }

  private ChannelMembers readRoster(Device device, ModelChannel channel) {
    return world.awaitResult(device.getNode().getChannelMembers(channel.name));
  }

  private void applyRevocation(Device device, Device revoked) {
    world.traceStep("%s applies the revocation of the administrator %s", device, revoked);
    BalticNode node = device.getNode();
    Revocation revocation = world.authority.revokeDevice(revoked.id);
    if (world.drawChance(0.5)) {
      for (String request : world.awaitResult(node.createAttestationRequests(revoked.id))) {
        world.awaitResult(
            node.applyAttestation(
                AuthorityAttestations.signAttestation(world.authority, revocation, request)));
      }
    }
    revoked.isRevoked = true;
    world.awaitResult(node.applyRevocation(revocation));
  }

  /** The successor repeats each change that its roster may lack. */
  private void appointSuccessor(ModelChannel channel, Device successor, ChannelMembers roster) {
    world.traceStep("%s replaces %s as administrator", successor, channel.administrator);
    String appointment =
        appointments.signAppointment(channel.name, successor.id, roster, world.getTimeMillis());
    world.awaitResult(successor.getNode().applyAppointment(channel.name, appointment));
    channel.administrator = successor;
    for (Device device : world.devices) {
      Following following = device.getFollowing(channel);
      if (device.isRevoked) {
        following.isMember = false;
      } else if (device != successor
          && (following.isMember || roster.members().contains(device.id))) {
        operations.setMember(channel, device, following.isMember);
      }
    }
  }
}
