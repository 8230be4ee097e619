package io.balticrelay.protocol.channel;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DependencyCipherTest {
  private static final MemberId AUTHOR = new MemberId(9);
  private static final ChannelId OPEN = new ChannelId(1);
  private static final ChannelId HR = new ChannelId(2);
  private static final ChannelId LEGAL = new ChannelId(3);
  private static final PrivacyPolicy AUTHOR_POLICY = new TestPolicy(Set.of(HR, LEGAL));
  private static final ChannelId HR_ALIAS = AUTHOR_POLICY.getAlias(HR);

  private final Dependency open = new Dependency(OPEN, 4, 40, 0, 900);
  private final Dependency unsaved = new Dependency(HR_ALIAS, 7, 70, 950);
  private final Dependency sideBranch = new Dependency(HR_ALIAS, 2, 20);
  private final Dependency legal = new Dependency(AUTHOR_POLICY.getAlias(LEGAL), 5, 50);
  private final MessageHeader header =
      HeaderExtension.setFrontier(
          new MessageHeader(
              1_000,
              1_000,
              List.of(),
              0,
              HeaderExtension.encodeSaveState(List.of(unsaved), 2, Map.of(HR_ALIAS, 6L, OPEN, 3L))),
          List.of(open, unsaved),
          List.of(legal, sideBranch),
          sideBranch::equals,
          true);

  /** The alias of a private channel is its negated id. */
  private record TestPolicy(Set<ChannelId> channels) implements PrivacyPolicy {
    @Override
    public ChannelId getAlias(ChannelId channel) {
      return channels.contains(channel) ? new ChannelId(-channel.value()) : channel;
    }

    @Override
    public ChannelId resolveAlias(MemberId author, ChannelId alias) {
      return new ChannelId(Math.abs(alias.value()));
    }

    @Override
    public Set<ChannelId> getPrivateChannels() {
      return channels;
    }

    @Override
    public byte[] computeKeystream(ChannelId channel, byte[] input) {
      byte[] bytes = new byte[32];
      new Random(Identifiers.hashToLong(input) + channel.value()).nextBytes(bytes);
      return bytes;
    }
  }

  @Test
  void restoresEveryFieldForTheAuthor() {
    MessageHeader plain = decryptHeader(AUTHOR_POLICY, encryptHeader(1));

    assertThat(HeaderExtension.getDependencies(plain)).containsExactly(open, unsaved);
    assertThat(HeaderExtension.getUnsavedDependencies(plain)).containsExactly(unsaved);
    assertThat(HeaderExtension.getInheritedDependencies(plain))
        .containsExactlyInAnyOrder(legal, sideBranch);
    assertThat(HeaderExtension.getSavedInheritedDependencies(plain)).containsExactly(sideBranch);
    assertThat(HeaderExtension.getSavedLengths(plain)).isEqualTo(Map.of(HR_ALIAS, 6L, OPEN, 3L));
    assertThat(HeaderExtension.hasSideBranch(plain)).isTrue();
    assertThat(HeaderExtension.isFrontierComplete(plain)).isTrue();
  }

  @Test
  void omitsChannelsWhoseNamesTheReaderLacks() {
    MessageHeader plain = decryptHeader(new TestPolicy(Set.of(LEGAL)), encryptHeader(1));

    assertThat(HeaderExtension.getSavedDependencies(plain)).containsExactly(open);
    assertThat(HeaderExtension.getUnsavedDependencies(plain)).isEmpty();
    assertThat(HeaderExtension.getInheritedDependencies(plain)).containsExactly(legal);
    assertThat(HeaderExtension.getSavedLengths(plain)).isEqualTo(Map.of(OPEN, 3L));
  }

  @Test
  void sharesNoPrivateValueWithThePlainHeaderOrTheNextOne() {
    assertThat(listPrivateValues(encryptHeader(1)))
        .hasSize(12)
        .doesNotHaveDuplicates()
        .doesNotContainAnyElementsOf(listPrivateValues(header))
        .doesNotContainAnyElementsOf(listPrivateValues(encryptHeader(2)));
  }

  private MessageHeader encryptHeader(long nonce) {
    return new DependencyCipher(AUTHOR_POLICY, AUTHOR, nonce).encryptHeader(header);
  }

  private static MessageHeader decryptHeader(PrivacyPolicy policy, MessageHeader encrypted) {
    return Objects.requireNonNull(DependencyCipher.decryptHeader(policy, AUTHOR, encrypted));
  }

  private static List<Long> listPrivateValues(MessageHeader source) {
    List<Dependency> dependencies = new ArrayList<>(HeaderExtension.getDependencies(source));
    dependencies.addAll(HeaderExtension.getInheritedDependencies(source));
    dependencies.removeIf(dependency -> dependency.channel().equals(OPEN));
    List<Long> values = new ArrayList<>();
    for (Dependency named : dependencies) {
      values.addAll(
          List.of(
              named.channel().value(),
              named.sequence(),
              (long) named.tag(),
              named.draftTimestampMillis()));
    }
    HeaderExtension.getSavedLengths(source)
        .forEach(
            (channel, length) ->
                values.addAll(channel.equals(OPEN) ? List.of() : List.of(channel.value(), length)));
    values.removeIf(value -> value == 0);
    return values;
  }
}
