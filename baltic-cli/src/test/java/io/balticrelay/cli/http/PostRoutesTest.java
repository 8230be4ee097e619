package io.balticrelay.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.StoreException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PostRoutesTest {
  @Test
  void postThatIsNotSavedByTheDeadlineHasNoHolders() {
    assertThat(awaitHoldersUntilNow(new CompletableFuture<>())).isCompletedWithValue(List.of());
  }

  @Test
  void unreadableStateOfARepeatIsAFailure() {
    StoreException failure = new StoreException("cannot read messages", false, null);

    assertThat(awaitHoldersUntilNow(CompletableFuture.failedFuture(failure)))
        .isCompletedExceptionally();
  }

  /** Without a wait, no connection is needed. */
  private static CompletableFuture<List<MemberId>> awaitHoldersUntilNow(
      CompletableFuture<List<MemberId>> saved) {
    return PostRoutes.awaitHolders(null, saved, System.nanoTime());
  }
}
