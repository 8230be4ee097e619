package io.balticrelay.node;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A future whose dependent stages know the kind of their callbacks, which {@link ReadStage} needs.
 */
class TaggedFuture<T> extends CompletableFuture<T> {
  enum StageKind {
    /** The callback maps the result to another. */
    FUNCTION,
    /** The callback gets the result of whichever of two futures completes first. */
    EITHER,
    OTHER
  }

  private volatile StageKind stageKind = StageKind.OTHER;

  StageKind getStageKind() {
    return stageKind;
  }

  void setStageKind(StageKind kind) {
    stageKind = kind;
  }

  private static <U> CompletableFuture<U> tagStage(CompletableFuture<U> stage, StageKind kind) {
    if (stage instanceof TaggedFuture<U> tagged) {
      tagged.setStageKind(kind);
    }
    return stage;
  }

  @Override
  public <U> CompletableFuture<U> thenApply(Function<? super T, ? extends U> function) {
    return tagStage(super.thenApply(function), StageKind.FUNCTION);
  }

  @Override
  public <U> CompletableFuture<U> thenApplyAsync(Function<? super T, ? extends U> function) {
    return tagStage(super.thenApplyAsync(function), StageKind.FUNCTION);
  }

  @Override
  public <U> CompletableFuture<U> thenApplyAsync(
      Function<? super T, ? extends U> function, Executor executor) {
    return tagStage(super.thenApplyAsync(function, executor), StageKind.FUNCTION);
  }

  @Override
  public <U> CompletableFuture<U> handle(BiFunction<? super T, Throwable, ? extends U> function) {
    return tagStage(super.handle(function), StageKind.FUNCTION);
  }

  @Override
  public <U> CompletableFuture<U> handleAsync(
      BiFunction<? super T, Throwable, ? extends U> function) {
    return tagStage(super.handleAsync(function), StageKind.FUNCTION);
  }

  @Override
  public <U> CompletableFuture<U> handleAsync(
      BiFunction<? super T, Throwable, ? extends U> function, Executor executor) {
    return tagStage(super.handleAsync(function, executor), StageKind.FUNCTION);
  }

  @Override
  public CompletableFuture<T> exceptionally(Function<Throwable, ? extends T> function) {
    return tagStage(super.exceptionally(function), StageKind.FUNCTION);
  }

  @Override
  public <U> CompletableFuture<U> applyToEither(
      CompletionStage<? extends T> other, Function<? super T, U> function) {
    return tagStage(super.applyToEither(other, function), StageKind.EITHER);
  }

  @Override
  public <U> CompletableFuture<U> applyToEitherAsync(
      CompletionStage<? extends T> other, Function<? super T, U> function) {
    return tagStage(super.applyToEitherAsync(other, function), StageKind.EITHER);
  }

  @Override
  public <U> CompletableFuture<U> applyToEitherAsync(
      CompletionStage<? extends T> other, Function<? super T, U> function, Executor executor) {
    return tagStage(super.applyToEitherAsync(other, function, executor), StageKind.EITHER);
  }

  @Override
  public CompletableFuture<Void> acceptEither(
      CompletionStage<? extends T> other, Consumer<? super T> action) {
    return tagStage(super.acceptEither(other, action), StageKind.EITHER);
  }

  @Override
  public CompletableFuture<Void> acceptEitherAsync(
      CompletionStage<? extends T> other, Consumer<? super T> action) {
    return tagStage(super.acceptEitherAsync(other, action), StageKind.EITHER);
  }

  @Override
  public CompletableFuture<Void> acceptEitherAsync(
      CompletionStage<? extends T> other, Consumer<? super T> action, Executor executor) {
    return tagStage(super.acceptEitherAsync(other, action, executor), StageKind.EITHER);
  }

  @Override
  public CompletableFuture<Void> runAfterEither(CompletionStage<?> other, Runnable action) {
    return tagStage(super.runAfterEither(other, action), StageKind.EITHER);
  }

  @Override
  public CompletableFuture<Void> runAfterEitherAsync(CompletionStage<?> other, Runnable action) {
    return tagStage(super.runAfterEitherAsync(other, action), StageKind.EITHER);
  }

  @Override
  public CompletableFuture<Void> runAfterEitherAsync(
      CompletionStage<?> other, Runnable action, Executor executor) {
    return tagStage(super.runAfterEitherAsync(other, action, executor), StageKind.EITHER);
  }
}
