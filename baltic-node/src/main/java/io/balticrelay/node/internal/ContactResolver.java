package io.balticrelay.node.internal;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.internal.execution.EventLoopScheduler;
import io.balticrelay.protocol.discovery.NetworkProblem;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.port.Scheduler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * Resolves each configured name to all its addresses, outside the protocol thread. It repeats the
 * lookups while the node is online: the device may start without a network, and a contact that has
 * moved cannot dial the members behind NATs.
 */
final class ContactResolver {
  private static final int RETRY_MILLIS = 5_000;

  /** Between the successful lookups of a node that has links. */
  private static final int REFRESH_MILLIS = 15_000;

  private final List<InetSocketAddress> contacts;
  private final Membership membership;
  private final Scheduler scheduler;
  private final BiConsumer<String, Consumer<List<InetAddress>>> lookup;

  // Used on the protocol thread only.
  private final Set<InetSocketAddress> unresolvedContacts = new LinkedHashSet<>();
  private final Map<InetSocketAddress, List<InetSocketAddress>> addressesByName = new HashMap<>();
  private final Set<InetSocketAddress> addedAddresses = new HashSet<>();

  /** Creates a resolver for those of the configured {@code contacts} that are names. */
  ContactResolver(
      List<InetSocketAddress> contacts,
      Membership membership,
      EventLoopScheduler scheduler,
      Executor blockingExecutor) {
    this(
        contacts,
        membership,
        scheduler,
        (name, onResult) ->
            blockingExecutor.execute(
                () -> {
                  List<InetAddress> hosts = resolveName(name);
                  scheduler.execute(() -> onResult.accept(hosts));
                }));
  }

  /** {@code lookup} passes a name's addresses, or none if it fails, on the protocol thread. */
  ContactResolver(
      List<InetSocketAddress> contacts,
      Membership membership,
      Scheduler scheduler,
      BiConsumer<String, Consumer<List<InetAddress>>> lookup) {
    this.contacts = contacts;
    this.membership = membership;
    this.scheduler = scheduler;
    this.lookup = lookup;
  }

  /** Starts the lookups. None waits for another contact's. */
  void startLookups() {
    reportUnresolvedNames();
    contacts.stream().filter(InetSocketAddress::isUnresolved).forEach(this::startLookup);
  }

  private void reportUnresolvedNames() {
    membership.setHasUnresolvedContact(
        contacts.stream()
            .anyMatch(contact -> contact.isUnresolved() && !addressesByName.containsKey(contact)));
  }

  private void startLookup(InetSocketAddress contact) {
    lookup.accept(contact.getHostString(), hosts -> onResolved(contact, hosts));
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
    if (!hosts.isEmpty()) {
      unresolvedContacts.remove(contact);
      List<InetSocketAddress> addresses = new ArrayList<>();
      hosts.forEach(host -> addresses.add(new InetSocketAddress(host, contact.getPort())));
      addressesByName.put(contact, addresses);
      for (InetSocketAddress address : addresses) {
        if (addedAddresses.add(address)) {
          membership.addContact(address);
        }
      }
      removeFormerAddresses();
      reportUnresolvedNames();
    } else if (unresolvedContacts.add(contact)) {
      LoggerFactory.getLogger(BalticNode.class)
          .warn("will retry a contact: cannot resolve host '{}'", contact.getHostString());
    }
    scheduleRetry(contact, scheduler.getTimeMillis());
  }

  /** An address that still replies stays, since a server may answer with a subset each time. */
  private void removeFormerAddresses() {
    Set<InetSocketAddress> formerAddresses = new HashSet<>(addedAddresses);
    contacts.forEach(formerAddresses::remove);
    addressesByName.values().forEach(addresses -> addresses.forEach(formerAddresses::remove));
    if (formerAddresses.isEmpty()) {
      return;
    }
    for (NetworkProblem problem : membership.getNetworkProblems()) {
      for (InetSocketAddress address : problem.addresses()) {
        if (formerAddresses.contains(address) && addedAddresses.remove(address)) {
          membership.removeContact(address);
        }
      }
    }
  }

  private void scheduleRetry(InetSocketAddress contact, long lookupMillis) {
    scheduler.schedule(
        RETRY_MILLIS,
        () -> {
          Membership.State state = membership.getState();
          if (state == Membership.State.JOINING
              || (state == Membership.State.CONNECTED
                  && (unresolvedContacts.contains(contact)
                      || scheduler.getTimeMillis() - lookupMillis >= REFRESH_MILLIS))) {
            startLookup(contact);
          } else {
            scheduleRetry(contact, lookupMillis);
          }
        });
  }
}
