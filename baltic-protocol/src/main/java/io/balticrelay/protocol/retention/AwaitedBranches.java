package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * The side branches for which merging posts in a feed's required history wait. An excluded floor
 * covers only its own chain, so it does not stand in for them.
 */
final class AwaitedBranches {
  private final Channel channel;
  private final Runnable changeListener;
  private final Set<BranchHead> awaited = new LinkedHashSet<>();
  private final Set<BranchHead> forgotten = new HashSet<>();

  private record BranchHead(MemberId author, Dependency dependency) {}

  AwaitedBranches(Channel channel, Runnable changeListener) {
    this.channel = channel;
    this.changeListener = changeListener;
  }

  /**
   * Returns whether a post of {@code author} must wait for {@code dependency}, and records that.
   */
  boolean awaitBranch(MemberId author, Dependency dependency) {
    BranchHead head = new BranchHead(author, dependency);
    boolean isRequired = isRequired(head);
    if (isRequired && awaited.add(head)) {
      changeListener.run();
    }
    return isRequired;
  }

  boolean isAwaited(MemberId author, Dependency dependency) {
    return awaited.contains(new BranchHead(author, dependency));
  }

  boolean isEmpty() {
    return awaited.isEmpty();
  }

  void forEach(BiConsumer<MemberId, Dependency> action) {
    awaited.forEach(head -> action.accept(head.author(), head.dependency()));
  }

  void clearBranches() {
    forgotten.addAll(awaited);
    removeResolvedBranches();
  }

  void removeResolvedBranches() {
    if (awaited.removeIf(head -> !isRequired(head))) {
      changeListener.run();
    }
  }

  private boolean isRequired(BranchHead head) {
    Dependency dependency = head.dependency();
    return dependency.timestampMillis() >= channel.getSinceMillis()
        && !forgotten.contains(head)
        && channel.getLog().getFloors(head.author()).stream()
            .noneMatch(
                floor ->
                    floor.isPruned()
                        && dependency.sequence() <= floor.sequence()
                        && dependency.timestampMillis() <= floor.timestampMillis())
        && channel.getLog().findMessage(head.author(), dependency.sequence(), dependency.tag())
            == null;
  }
}
