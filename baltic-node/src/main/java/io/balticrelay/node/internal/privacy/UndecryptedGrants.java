package io.balticrelay.node.internal.privacy;

import com.google.protobuf.ByteString;
import io.balticrelay.node.internal.roster.ChannelRoster;
import io.balticrelay.node.internal.roster.KeyEpoch;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.MemberId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The grants for this device's credential in a channel that it has never followed. Without the
 * channel's name it can neither decrypt them nor identify the creator, so it takes each grant's
 * signer for the creator. The result must therefore give no access.
 */
final class UndecryptedGrants {
  private UndecryptedGrants() {}

  /**
   * Returns whether each key that is granted to {@code self} is also available to every member, or
   * to one of {@code holders} that has followed the channel.
   */
  static boolean areKeysShared(
      MemberId self,
      StatementSet statements,
      Set<MemberId> holders,
      Predicate<MemberId> isRevoked) {
    for (Statement statement : statements.getStatements(KeyGrant.CREDENTIAL_KIND)) {
      MemberId signer = statement.getSignerId();
      for (KeyGrant grant : KeyGrant.parseStatement(statement)) {
        if (signer == null || !grant.recipient().equals(self)) {
          continue;
        }
        ChannelRoster roster = new ChannelRoster(self, signer, statements, isRevoked);
        Set<MemberId> members = roster.getSignedMemberVersions().keySet();
        Set<MemberId> keyHolders = findKeyHolders(statements, grant.epochId());
        if (members.contains(self)
            && !keyHolders.containsAll(members)
            && holders.stream()
                .filter(keyHolders::contains)
                .noneMatch(roster.getPublicKeys().keySet()::contains)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns the creators and the recipients of {@code epochId} and of the epochs that link it. */
  private static Set<MemberId> findKeyHolders(StatementSet statements, ByteString epochId) {
    List<KeyEpoch> epochs = new ArrayList<>();
    List<KeyGrant> grants = new ArrayList<>();
    for (Statement statement : statements.getItems(0, -1)) {
      String kind = statement.kind();
      if (kind.equals(KeyGrant.KIND) || KeyGrant.isForCredential(statement)) {
        grants.addAll(KeyGrant.parseStatement(statement));
      } else if (kind.equals(KeyEpoch.KIND) || kind.equals(KeyEpoch.UNLINKED_KIND)) {
        KeyEpoch epoch = KeyEpoch.parseStatement(statement);
        if (epoch != null) {
          epochs.add(epoch);
        }
      }
    }
    Map<ByteString, List<ByteString>> childIds = new HashMap<>();
    for (KeyEpoch epoch : epochs) {
      for (ByteString parentId : epoch.getParentIds()) {
        childIds.computeIfAbsent(parentId, unused -> new ArrayList<>()).add(epoch.id());
      }
    }
    Set<ByteString> linkingIds = KeyRing.findReachableIds(List.of(epochId), childIds);
    epochs.removeIf(epoch -> !linkingIds.contains(epoch.id()));
    grants.removeIf(grant -> !linkingIds.contains(grant.epochId()));
    Set<MemberId> keyHolders = new HashSet<>();
    epochs.forEach(epoch -> keyHolders.add(epoch.creator()));
    grants.forEach(grant -> keyHolders.add(grant.recipient()));
    return keyHolders;
  }
}
