package io.balticrelay.node.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.discovery.NetworkProblem;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.port.Scheduler;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The lookups of a node that has links all the time, in virtual time. */
class ContactResolverTest {
  private static final InetSocketAddress NAME =
      InetSocketAddress.createUnresolved("relay.example", 7400);
  private static final InetSocketAddress FIRST = new InetSocketAddress("203.0.113.1", 7400);
  private static final InetSocketAddress SECOND = new InetSocketAddress("203.0.113.2", 7400);

  private final List<InetSocketAddress> knownAddresses = new ArrayList<>();
  private List<InetSocketAddress> answer = List.of();
  private List<InetSocketAddress> silentAddresses = List.of();
  private long timeMillis;
  private boolean hasUnresolvedContact;
  private long dueMillis;
  private Runnable dueTask = () -> {};

  private void startResolver(InetSocketAddress... contacts) {
    Membership membership =
        (Membership)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Membership.class},
                (proxy, method, arguments) ->
                    switch (method.getName()) {
                      case "getState" -> Membership.State.CONNECTED;
                      case "addContact" -> knownAddresses.add((InetSocketAddress) arguments[0]);
                      case "removeContact" -> knownAddresses.remove(arguments[0]);
                      case "setHasUnresolvedContact" -> {
                        hasUnresolvedContact = (Boolean) arguments[0];
                        yield null;
                      }
                      case "getNetworkProblems" ->
                          List.of(
                              new NetworkProblem(
                                  NetworkProblem.Cause.NO_RESPONSE, silentAddresses, ""));
                      default -> throw new AssertionError("unexpected call of " + method);
                    });
    Scheduler scheduler =
        new Scheduler() {
          @Override
          public long getWallTimeMillis() {
            return timeMillis;
          }

          @Override
          public long getTimeMillis() {
            return timeMillis;
          }

          @Override
          public Cancellable schedule(long delayMillis, Runnable task) {
            dueMillis = timeMillis + delayMillis;
            dueTask = task;
            return () -> {};
          }
        };
    new ContactResolver(
            List.of(contacts),
            membership,
            scheduler,
            (name, onResult) ->
                onResult.accept(answer.stream().map(InetSocketAddress::getAddress).toList()))
        .startLookups();
  }

  private void runFor(long durationMillis) {
    long endMillis = timeMillis + durationMillis;
    while (dueMillis <= endMillis) {
      timeMillis = dueMillis;
      dueTask.run();
    }
    timeMillis = endMillis;
  }

  @Test
  void repeatsAFailedLookupWithin5Seconds() {
    startResolver(NAME);
    answer = List.of(FIRST);

    runFor(5000);

    assertThat(knownAddresses).containsExactly(FIRST);
  }

  @Test
  void reportsANameAsUnresolvedUntilItsFirstAddress() {
    startResolver(NAME, SECOND);
    assertThat(hasUnresolvedContact).isTrue();

    answer = List.of(FIRST);
    runFor(5000);
    assertThat(hasUnresolvedContact).isFalse();

    answer = List.of();
    runFor(30_000);
    assertThat(hasUnresolvedContact).isFalse();
  }

  @Test
  void followsAMovedNameAndRemovesItsFormerAddressOnceThatIsSilent() {
    answer = List.of(FIRST);
    startResolver(NAME);
    answer = List.of(SECOND);

    runFor(15_000);
    assertThat(knownAddresses).containsExactly(FIRST, SECOND);

    silentAddresses = List.of(FIRST, SECOND);
    runFor(15_000);
    assertThat(knownAddresses).containsExactly(SECOND);
  }

  @Test
  void keepsAFormerAddressThatIsAlsoConfiguredByNumber() {
    answer = List.of(FIRST);
    startResolver(NAME, FIRST);
    answer = List.of(SECOND);
    silentAddresses = List.of(FIRST);

    runFor(30_000);

    assertThat(knownAddresses).containsExactly(FIRST, SECOND);
  }
}
