package io.balticrelay.node.internal.privacy;

import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.port.StoreException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The devices that this administrator has added since its last roster check. They get no grant from
 * it: a grant cannot be withdrawn, and until the check the addition may be undone, or void because
 * the authority has replaced this device. Confined to the protocol thread.
 */
final class UncheckedAdditions {
  private static final String STATE_KEY_PREFIX = "unchecked-addition-";

  private final StateStore state;
  private final StatementSet statements;
  private final Consumer<StoreException> failureListener;
  private final Runnable checkListener;

  /** The number of each addition, so that no check covers a later one of the same device. */
  private final Map<MemberId, Long> numbersByMember = new TreeMap<>();

  private long lastNumber;

  /** Takes the {@code checkListener} that runs when a check has ended the wait of an addition. */
  UncheckedAdditions(
      StateStore state,
      StatementSet statements,
      Consumer<StoreException> failureListener,
      Runnable checkListener) {
    this.state = state;
    this.statements = statements;
    this.failureListener = failureListener;
    this.checkListener = checkListener;
    for (String stateKey : state.listKeys(STATE_KEY_PREFIX)) {
      requestCheck(MemberId.parse(stateKey.substring(STATE_KEY_PREFIX.length())));
    }
  }

  static boolean hasStoredAddition(StateStore state) {
    return !state.listKeys(STATE_KEY_PREFIX).isEmpty();
  }

  /** Must precede the write of the addition. */
  void addMember(MemberId member) {
    state.writeValue(STATE_KEY_PREFIX + member, new byte[] {1});
    requestCheck(member);
  }

  /** Takes an addition that the store has lost, perhaps together with its value in the state. */
  void addRestoredMember(MemberId member) {
    try {
      addMember(member);
    } catch (StoreException e) {
      // A full disk must not prevent the grant after the check.
      failureListener.accept(e);
      requestCheck(member);
    }
  }

  private void requestCheck(MemberId member) {
    long number = ++lastNumber;
    numbersByMember.put(member, number);
    statements.runAfterRosterCheck(() -> confirmAddition(member, number));
  }

  Set<MemberId> getMembers() {
    return Set.copyOf(numbersByMember.keySet());
  }

  /** Reports a roster check that another task has just completed. */
  void confirmAllAdditions() {
    new HashMap<>(numbersByMember).forEach(this::confirmAddition);
  }

  private void confirmAddition(MemberId member, long number) {
    if (!numbersByMember.remove(member, number)) {
      return;
    }
    try {
      state.removeValue(STATE_KEY_PREFIX + member);
    } catch (StoreException e) {
      // The remaining value only makes the next process repeat the check.
      failureListener.accept(e);
    }
    checkListener.run();
  }
}
