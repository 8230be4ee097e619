package io.balticrelay.protocol.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.PrivacyPolicy;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FrontierChainTest {
  private static final ChannelId CHAT = ChannelId.fromName("chat");
  private static final Dependency SAVED = new Dependency(ChannelId.fromName("jobs"), 3, 30);
  private static final Dependency UNSAVED = new Dependency(ChannelId.fromName("plans"), 4, 40);

  @Test
  void marksInheritedDependenciesOnceTheyAreSaved() {
    MessageHeader first = createHeader(List.of(UNSAVED, SAVED), List.of(UNSAVED));

    MessageHeader second = appendAfter(first, false);
    MessageHeader third = appendAfter(second, true);
    MessageHeader fourth = appendAfter(third, false);

    assertThat(HeaderExtension.getInheritedDependencies(second)).containsExactly(UNSAVED, SAVED);
    assertThat(HeaderExtension.getSavedInheritedDependencies(second)).containsExactly(SAVED);
    assertThat(HeaderExtension.getSavedInheritedDependencies(fourth))
        .containsExactly(UNSAVED, SAVED);
  }

  /** Release 0.2.0 has stored such drafts. */
  @Test
  void keepsDependencyWhoseTagAPredecessorNamesInAnotherChannel() {
    Dependency sameTag = SAVED.withChannel(UNSAVED.channel());
    FrontierChain chain =
        new FrontierChain(
            CHAT,
            PrivacyPolicy.NONE,
            new MemberId(1),
            List.of(createHeader(List.of(SAVED), List.of())));
    Post draft =
        new Post(1, createHeader(List.of(sameTag), List.of(sameTag)), ByteBuffer.allocate(0));

    MessageHeader first = chain.appendDraft(draft, named -> false, named -> false).header();
    MessageHeader second = chain.appendDraft(draft, named -> false, named -> false).header();

    assertThat(first.dependencies()).containsExactly(sameTag);
    assertThat(HeaderExtension.getSavedInheritedDependencies(second)).containsExactly(SAVED);
  }

  private static MessageHeader appendAfter(MessageHeader predecessor, boolean isSavedNow) {
    Post draft = new Post(1, createHeader(List.of(), List.of()), ByteBuffer.allocate(0));
    return new FrontierChain(CHAT, PrivacyPolicy.NONE, new MemberId(1), List.of(predecessor))
        .appendDraft(draft, dependency -> isSavedNow, dependency -> false)
        .header();
  }

  private static MessageHeader createHeader(
      List<Dependency> dependencies, List<Dependency> unsaved) {
    return new MessageHeader(
        1,
        1,
        dependencies,
        0,
        HeaderExtension.encodeSaveState(unsaved, dependencies.size(), Map.of()));
  }
}
