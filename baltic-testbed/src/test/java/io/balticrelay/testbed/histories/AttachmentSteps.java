package io.balticrelay.testbed.histories;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.attachment.AttachmentStatus;
import io.balticrelay.node.attachment.Attachments;
import io.balticrelay.node.attachment.ProgressListener;
import io.balticrelay.protocol.identity.MemberId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/** The steps of a history that use attachments, and the checks of what is promised for them. */
final class AttachmentSteps {
  private static final int MAX_ATTACHMENT_COUNT = 12;
  private static final int MAX_MESH_SIZE = 10;
  private static final int MAX_BYTES = 300_000;
  private static final int MAX_RECEIPT_AGE_MILLIS = 120_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final World world;
  private final List<ModelAttachment> attachments = new ArrayList<>();

  private static final class ModelAttachment {
    /** Every device that a receipt of saving has named. */
    final Set<Device> holders = new LinkedHashSet<>();

    String label;
    Device author;
    ModelChannel channel;
    byte[] content;
    String reference;
    long putMillis;
    boolean isDeletedByAuthor;

    /** No holder's retention period has started before this time. */
    long periodStartMillis;

    @Override
    public String toString() {
      return label + " of " + author + " in " + channel;
    }
  }

  AttachmentSteps(World world) {
    this.world = world;
  }

  private static Attachments getAttachments(Device device) {
    return device.getNode().getAttachments();
  }

  void putAttachment(Device device) {
    ModelChannel channel =
        world.drawElement(world.channels, each -> device.getFollowing(each).isFollowed);
    if (channel == null || attachments.size() == MAX_ATTACHMENT_COUNT) {
      return;
    }
    ModelAttachment attachment = new ModelAttachment();
    attachment.label = "attachment#" + attachments.size();
    attachment.author = device;
    attachment.channel = channel;
    attachment.putMillis = world.getTimeMillis();
    attachment.periodStartMillis = attachment.putMillis;
    // The check of the files then finds any plaintext.
    String text = Operations.PRIVATE_LABEL_PREFIX + attachment.label;
    attachment.content =
        text.repeat(1 + world.random.nextInt(MAX_BYTES / text.length()))
            .getBytes(StandardCharsets.UTF_8);
    world.traceStep("%s puts %s, %d bytes", device, attachment, attachment.content.length);
    attachment.reference =
        world.awaitResult(
            getAttachments(device)
                .putStream(
                    channel.name,
                    new ByteArrayInputStream(attachment.content),
                    ProgressListener.NONE));
    attachments.add(attachment);
    world.addCallback(
        getAttachments(device).awaitSaved(attachment.reference),
        (holders, failure) -> {
          if (failure == null) {
            recordHolders(attachment, holders);
          }
        });
  }

  private void recordHolders(ModelAttachment attachment, List<MemberId> ids) {
    List<Device> holders = ids.stream().map(world::getDevice).distinct().toList();
    if (attachment.holders.addAll(holders)) {
      world.traceStep("  %s is saved on %s", attachment, holders);
    }
    if (holders.size() != Application.HOLDER_COUNT || holders.contains(attachment.author)) {
      world.reportViolation("false_receipt", "%s is saved on %s", attachment, holders);
    }
  }

  void openAttachment(Device device) {
    ModelAttachment attachment = world.drawElement(attachments, each -> true);
    if (attachment != null) {
      CompletableFuture<Void> get = startGet(device, attachment);
      if (world.drawChance(0.2)) {
        world.runFor(world.drawLogUniform(500));
        get.cancel(false);
      }
    }
  }

  private CompletableFuture<Void> startGet(Device reader, ModelAttachment attachment) {
    world.traceStep("%s opens %s", reader, attachment);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    CompletableFuture<Void> get =
        getAttachments(reader)
            .getStream(attachment.reference, output, TIMEOUT, ProgressListener.NONE);
    world.addCallback(
        get,
        (unused, failure) -> {
          world.traceStep(
              "  %s has %d bytes of %s; %s", reader, output.size(), attachment, failure);
          int byteCount = failure == null ? attachment.content.length : output.size();
          if (!Arrays.equals(output.toByteArray(), Arrays.copyOf(attachment.content, byteCount))) {
            world.reportViolation("wrong_bytes", "%s has read %s", reader, attachment);
          }
          if (failure != null
              && !(failure instanceof BalticException || failure instanceof CancellationException)
              && !String.valueOf(failure.getMessage()).contains("has been deleted")) {
            world.reportException(failure);
          }
        });
    return get;
  }

  /** Deletes a copy, but never an own one that is not saved. */
  void deleteAttachment(Device device) {
    ModelAttachment attachment = world.drawElement(attachments, each -> true);
    if (attachment == null
        || (attachment.author == device && !getStatus(device, attachment).isSaved())) {
      return;
    }
    world.traceStep("%s deletes %s", device, attachment);
    try {
      world.awaitResult(getAttachments(device).deleteAttachment(attachment.reference));
      attachment.isDeletedByAuthor |= attachment.author == device;
    } catch (BalticException e) {
      if (e.getReason() != BalticException.Reason.PINNED) {
        throw e;
      }
    }
  }

  private AttachmentStatus getStatus(Device device, ModelAttachment attachment) {
    AttachmentStatus status =
        world.awaitResult(getAttachments(device).getStatus(attachment.reference));
    if (status.isSaved()) {
      recordHolders(attachment, status.holders());
    } else if (status.isOwn() && attachment.holders.isEmpty()) {
      attachment.periodStartMillis =
          Math.max(attachment.putMillis, world.getTimeMillis() - MAX_RECEIPT_AGE_MILLIS);
    }
    return status;
  }

  /** Must follow a complete sync of {@code author}. */
  void checkAllSaved(Device author) {
    for (ModelAttachment attachment : attachments) {
      if (attachment.author == author
          && hasKeptStore(author, attachment)
          && !attachment.isDeletedByAuthor
          && !mayHaveExpired(attachment)
          && !getStatus(author, attachment).isSaved()) {
        world.reportViolation("unsaved_after_sync", "%s is not saved", attachment);
      }
    }
  }

  /** Must follow a {@link QuietPeriod} of {@code onlineDevices}. */
  void checkAttachments(List<Device> onlineDevices) {
    for (ModelAttachment attachment : attachments) {
      if (attachment.holders.isEmpty() && onlineDevices.contains(attachment.author)) {
        getStatus(attachment.author, attachment);
      }
      if (!attachment.channel.mayHaveExpired(world.getTimeMillis() - attachment.putMillis)) {
        checkSaved(attachment, onlineDevices);
      }
      if (!mayHaveExpired(attachment)) {
        checkCopies(attachment, onlineDevices);
        checkPinCount(attachment, onlineDevices);
      }
    }
  }

  private boolean mayHaveExpired(ModelAttachment attachment) {
    return attachment.channel.mayHaveExpired(world.getTimeMillis() - attachment.periodStartMillis);
  }

  private static boolean hasKeptStore(Device device, ModelAttachment attachment) {
    return device.storeReplacedMillis < attachment.putMillis;
  }

  private static boolean wasLimited(Device device, ModelAttachment attachment) {
    Following following = device.getFollowing(attachment.channel);
    return following.wasLimited() || following.wasOnDemand;
  }

  private void checkSaved(ModelAttachment attachment, List<Device> onlineDevices) {
    Device author = attachment.author;
    if (!onlineDevices.contains(author)
        || !hasKeptStore(author, attachment)
        || attachment.isDeletedByAuthor) {
      return;
    }
    AttachmentStatus status = getStatus(author, attachment);
    long candidateCount =
        onlineDevices.stream()
            .filter(other -> other != author && !wasLimited(other, attachment))
            .count();
    if (status.holders().stream().anyMatch(author.knownRevocations::contains)) {
      world.reportViolation("false_receipt", "%s counts a revoked holder", attachment);
    } else if (!status.isSaved() && candidateCount >= Application.HOLDER_COUNT) {
      world.reportViolation("unsaved_attachment", "%s is still not saved: %s", attachment, status);
    }
  }

  /**
   * Checks that lost holders are replaced, if a member that knows the holders has kept its store
   * and all devices are online. Larger deployments need not link that member to a new store.
   */
  private void checkPinCount(ModelAttachment attachment, List<Device> onlineDevices) {
    List<Device> members = world.devices.stream().filter(device -> !device.isRevoked).toList();
    if (!world.features.contains(Feature.ERASURES)
        || world.features.contains(Feature.LOST_STATE)
        || !onlineDevices.containsAll(members)
        || members.size() > MAX_MESH_SIZE
        || attachment.channel.policyVersion > 0
        || !hasKeptStore(attachment.author, attachment)
        || members.stream().anyMatch(device -> wasLimited(device, attachment))
        || attachment.holders.stream()
            .noneMatch(holder -> members.contains(holder) && hasKeptStore(holder, attachment))) {
      return;
    }
    List<Device> holders =
        members.stream().filter(device -> hasPinnedFile(device, attachment)).toList();
    if (holders.size() < Application.HOLDER_COUNT) {
      world.reportViolation("unreplaced_holder", "only %s have pinned %s", holders, attachment);
    }
  }

  private static boolean hasPinnedFile(Device device, ModelAttachment attachment) {
    try {
      return AttachmentFixture.listFiles(device).stream()
          .map(file -> file.getFileName().toString())
          .anyMatch(
              name ->
                  name.contains("-" + attachment.content.length + "-") && name.endsWith("pinned"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void checkCopies(ModelAttachment attachment, List<Device> onlineDevices) {
    // A limited holder may have handed its copy over to any three devices.
    boolean isReachable =
        !attachment.holders.isEmpty()
            && onlineDevices.size() == world.devices.size()
            && onlineDevices.stream().allMatch(device -> hasKeptStore(device, attachment));
    for (Device holder : List.copyOf(attachment.holders)) {
      if (onlineDevices.contains(holder)
          && hasKeptStore(holder, attachment)
          && !wasLimited(holder, attachment)) {
        isReachable = true;
        if (getStatus(holder, attachment).storedBytes() < attachment.content.length) {
          world.reportViolation("deleted_attachment", "%s no longer has %s", holder, attachment);
        }
      }
    }
    if (isReachable) {
      Device reader = world.drawElement(onlineDevices, device -> true);
      CompletableFuture<Void> get = startGet(reader, attachment);
      while (!get.isDone()) {
        world.runFor(100);
      }
      if (get.isCompletedExceptionally() && !mayHaveExpired(attachment)) {
        world.reportViolation("lost_attachment", "%s cannot get %s", reader, attachment);
      }
    }
  }
}
