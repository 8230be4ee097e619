package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.node.BalticException;
import org.junit.jupiter.api.Test;

/** A private channel's keys are in its state, which a read error can withhold at the start. */
class PrivateReadAfterReadErrorTest extends PrivateChannelFixture {
  @Test
  void reportsUnreadableStateInsteadOfAnEmptyStream() {
    saveText(creator, "secret");
    creator.closeProcess();
    creator.hasDiskFault = true;
    creator.isUnreadable =
        path ->
            path.endsWith("state")
                && path.getParent().getFileName().toString().startsWith("channel-");
    creator.bringOnline();
    world.runFor(1_000);

    assertThatThrownBy(() -> readTexts(creator))
        .isInstanceOfSatisfying(
            BalticException.class,
            e -> assertThat(e.getReason()).isEqualTo(BalticException.Reason.DAMAGED));

    creator.isUnreadable = path -> false;
    world.runFor(SETTLE_MILLIS);
    assertThat(readTexts(creator)).containsExactly("secret");
  }
}
