package io.balticrelay.node;

import io.balticrelay.protocol.membership.Membership;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.slf4j.LoggerFactory;

/**
 * Resolves the configured contacts outside the protocol thread, and again whenever the node has
 * been without a link for a while: the device may start without a network, and addresses change.
 */
final class ContactResolver {
  private static final int RETRY_MILLIS = 5_000;

  private final List<InetSocketAddress> contacts;
  private final Membership membership;
  private final EventLoopScheduler scheduler;
  private final Executor blockingExecutor;
  private final Set<InetSocketAddress> reportedContacts = new HashSet<>();

  ContactResolver(
      List<InetSocketAddress> contacts,
      Membership membership,
      EventLoopScheduler scheduler,
      Executor blockingExecutor) {
    this.contacts = contacts;
    this.membership = membership;
    this.scheduler = scheduler;
    this.blockingExecutor = blockingExecutor;
  }

  /** Starts a round of lookups. Each round schedules the next. */
  void startLookups() {
    if (!contacts.isEmpty()) {
      blockingExecutor.execute(this::resolveContacts);
    }
  }

  private void resolveContacts() {
    for (InetSocketAddress contact : contacts) {
      try {
        InetSocketAddress address = Addresses.resolveHost(contact);
        scheduler.execute(() -> membership.addContact(address));
      } catch (IllegalArgumentException e) {
        if (reportedContacts.add(contact)) {
          LoggerFactory.getLogger(BalticNode.class)
              .warn("will retry a contact: {}", e.getMessage());
        }
      }
    }
    scheduler.execute(this::scheduleRetry);
  }

  private void scheduleRetry() {
    scheduler.schedule(
        RETRY_MILLIS,
        () -> {
          if (membership.getState() == Membership.State.JOINING) {
            startLookups();
          } else {
            scheduleRetry();
          }
        });
  }
}
