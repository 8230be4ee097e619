package io.balticrelay.protocol.discovery;

import io.balticrelay.protocol.identity.MemberId;
import java.util.Set;

/**
 * What a member knows of its component of the membership.
 *
 * @param roots the roots of the directories, or none while they are too new to be compared
 * @param nearMembers the neighbors and their neighbors
 */
public record Component(Set<MemberId> roots, Set<MemberId> nearMembers) {
  /** In a large component, five neighbors with seven links each give more near members. */
  private static final int MAX_SMALL_COUNT = 24;

  /** Returns whether all members can dial a contact at once without loading it. */
  public boolean isSmall() {
    return nearMembers.size() <= MAX_SMALL_COUNT;
  }

  /** Returns whether {@code contact} last reported this component's roots. */
  boolean includesContact(Contact contact) {
    return !contact.roots.isEmpty() && roots.containsAll(contact.roots);
  }
}
