package io.balticrelay.node;

import io.balticrelay.protocol.discovery.NetworkProblem;
import io.balticrelay.protocol.membership.Membership;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.slf4j.LoggerFactory;

/**
 * Resolves each configured name to all its addresses, outside the protocol thread. It repeats a
 * lookup while it fails or the node has no link: the device may start without a network, and
 * addresses change.
 */
final class ContactResolver {
  private static final int RETRY_MILLIS = 5_000;

  /** Between the lookups of a failing name by a node that has links. */
  private static final int CONNECTED_RETRY_MILLIS = 60_000;

  private final List<InetSocketAddress> contacts;
  private final Membership membership;
  private final EventLoopScheduler scheduler;
  private final Executor blockingExecutor;

  /** Used on the protocol thread only. */
  private final Set<InetSocketAddress> unresolvedContacts = new LinkedHashSet<>();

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

  /** Starts the lookups. None waits for another contact's. */
  void startLookups() {
    contacts.forEach(this::startLookup);
  }

  private void startLookup(InetSocketAddress contact) {
    blockingExecutor.execute(
        () -> {
          List<InetAddress> hosts = resolveName(contact.getHostString());
          scheduler.execute(() -> onResolved(contact, hosts));
        });
  }

  List<NetworkProblem> getProblems() {
    List<NetworkProblem> problems = new ArrayList<>();
    for (InetSocketAddress contact : unresolvedContacts) {
      problems.add(
          new NetworkProblem(NetworkProblem.Cause.UNRESOLVABLE_NAME, List.of(contact), ""));
    }
    return problems;
  }

  private static List<InetAddress> resolveName(String name) {
    try {
      return Arrays.asList(InetAddress.getAllByName(name));
    } catch (UnknownHostException e) {
      return List.of();
    }
  }

  private void onResolved(InetSocketAddress contact, List<InetAddress> hosts) {
    hosts.forEach(host -> membership.addContact(new InetSocketAddress(host, contact.getPort())));
    if (!hosts.isEmpty()) {
      unresolvedContacts.remove(contact);
    } else if (unresolvedContacts.add(contact)) {
      LoggerFactory.getLogger(BalticNode.class)
          .warn("will retry a contact: cannot resolve host '{}'", contact.getHostString());
    }
    scheduleRetry(contact, scheduler.getTimeMillis());
  }

  private void scheduleRetry(InetSocketAddress contact, long lookupMillis) {
    scheduler.schedule(
        RETRY_MILLIS,
        () -> {
          Membership.State state = membership.getState();
          if (state == Membership.State.JOINING
              || (state == Membership.State.CONNECTED
                  && unresolvedContacts.contains(contact)
                  && scheduler.getTimeMillis() - lookupMillis >= CONNECTED_RETRY_MILLIS)) {
            startLookup(contact);
          } else {
            scheduleRetry(contact, lookupMillis);
          }
        });
  }
}
