package io.balticrelay.node;

import io.balticrelay.node.StageState.Kind;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A future that, if it has a {@link StageState}, gives one to each stage and its callback. */
class TaggedFuture<T> extends CompletableFuture<T> {
  /** Returns null unless this future is a read or depends on one. */
  @Nullable StageState getStageState() {
    return null;
  }

  private <U> CompletableFuture<U> addStage(Kind kind, StageFactory<U> factory) {
    return createStage(kind, /* isEither= */ false, factory);
  }

  private <U> CompletableFuture<U> addEitherStage(Kind kind, StageFactory<U> factory) {
    return createStage(kind, /* isEither= */ true, factory);
  }

  /** The state precedes its stage, because the callback may run before the stage is returned. */
  private <U> CompletableFuture<U> createStage(
      Kind kind, boolean isEither, StageFactory<U> factory) {
    StageState parent = getStageState();
    StageState state = parent == null ? null : parent.addChild(kind, isEither);
    CompletableFuture<U> stage = factory.createStage(state);
    if (state != null && stage instanceof ReadStage<U> readStage) {
      readStage.replaceState(state);
    }
    return stage;
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isOwnResult(T value) {
    return isDone() && !isCompletedExceptionally() && super.getNow(value) == value;
  }

  private <U> Function<? super T, U> wrapFunction(
      @Nullable StageState state, Function<? super T, U> function) {
    Objects.requireNonNull(function);
    return state == null
        ? function
        : (T value) ->
            state.runCallback(
                isOwnResult(value),
                () -> function.apply(OfferedMessages.createArgument(value, state)));
  }

  private <S, U> BiFunction<? super T, S, U> wrapHandler(
      @Nullable StageState state, BiFunction<? super T, S, U> function) {
    Objects.requireNonNull(function);
    return state == null
        ? function
        : (T value, S secondArgument) ->
            state.runCallback(
                true,
                () -> function.apply(OfferedMessages.createArgument(value, state), secondArgument));
  }

  private Runnable wrapAction(@Nullable StageState state, Runnable action) {
    Objects.requireNonNull(action);
    return state == null
        ? action
        : () ->
            state.runCallback(
                isDone(),
                () -> {
                  action.run();
                  return action;
                });
  }

  private Consumer<? super T> wrapConsumer(@Nullable StageState state, Consumer<? super T> action) {
    Objects.requireNonNull(action);
    return state == null
        ? action
        : (T value) -> {
          boolean isOwnResult = isOwnResult(value);
          if (!isOwnResult || state.startConsumer()) {
            state.runCallback(
                isOwnResult,
                () -> {
                  action.accept(value);
                  return value;
                });
          }
        };
  }

  @Override
  public <U> CompletableFuture<U> thenApply(Function<? super T, ? extends U> function) {
    return addStage(Kind.FUNCTION, state -> super.thenApply(wrapFunction(state, function)));
  }

  @Override
  public <U> CompletableFuture<U> thenApplyAsync(Function<? super T, ? extends U> function) {
    return addStage(Kind.FUNCTION, state -> super.thenApplyAsync(wrapFunction(state, function)));
  }

  @Override
  public <U> CompletableFuture<U> thenApplyAsync(
      Function<? super T, ? extends U> function, Executor executor) {
    return addStage(
        Kind.FUNCTION, state -> super.thenApplyAsync(wrapFunction(state, function), executor));
  }

  @Override
  public <U> CompletableFuture<U> thenCompose(
      Function<? super T, ? extends CompletionStage<U>> function) {
    return addStage(Kind.FUNCTION, state -> super.thenCompose(wrapFunction(state, function)));
  }

  @Override
  public <U> CompletableFuture<U> thenComposeAsync(
      Function<? super T, ? extends CompletionStage<U>> function) {
    return addStage(Kind.FUNCTION, state -> super.thenComposeAsync(wrapFunction(state, function)));
  }

  @Override
  public <U> CompletableFuture<U> thenComposeAsync(
      Function<? super T, ? extends CompletionStage<U>> function, Executor executor) {
    return addStage(
        Kind.FUNCTION, state -> super.thenComposeAsync(wrapFunction(state, function), executor));
  }

  @Override
  public <U> CompletableFuture<U> handle(BiFunction<? super T, Throwable, ? extends U> function) {
    return addStage(Kind.FUNCTION, state -> super.handle(wrapHandler(state, function)));
  }

  @Override
  public <U> CompletableFuture<U> handleAsync(
      BiFunction<? super T, Throwable, ? extends U> function) {
    return addStage(Kind.FUNCTION, state -> super.handleAsync(wrapHandler(state, function)));
  }

  @Override
  public <U> CompletableFuture<U> handleAsync(
      BiFunction<? super T, Throwable, ? extends U> function, Executor executor) {
    return addStage(
        Kind.FUNCTION, state -> super.handleAsync(wrapHandler(state, function), executor));
  }

  @Override
  public <U, V> CompletableFuture<V> thenCombine(
      CompletionStage<? extends U> other, BiFunction<? super T, ? super U, ? extends V> function) {
    return addStage(Kind.FUNCTION, state -> super.thenCombine(other, wrapHandler(state, function)));
  }

  @Override
  public <U, V> CompletableFuture<V> thenCombineAsync(
      CompletionStage<? extends U> other, BiFunction<? super T, ? super U, ? extends V> function) {
    return addStage(
        Kind.FUNCTION, state -> super.thenCombineAsync(other, wrapHandler(state, function)));
  }

  @Override
  public <U, V> CompletableFuture<V> thenCombineAsync(
      CompletionStage<? extends U> other,
      BiFunction<? super T, ? super U, ? extends V> function,
      Executor executor) {
    return addStage(
        Kind.FUNCTION,
        state -> super.thenCombineAsync(other, wrapHandler(state, function), executor));
  }

  @Override
  public CompletableFuture<Void> thenAccept(Consumer<? super T> action) {
    return addStage(Kind.CONSUMER, state -> super.thenAccept(wrapConsumer(state, action)));
  }

  @Override
  public CompletableFuture<Void> thenAcceptAsync(Consumer<? super T> action) {
    return addStage(Kind.CONSUMER, state -> super.thenAcceptAsync(wrapConsumer(state, action)));
  }

  @Override
  public CompletableFuture<Void> thenAcceptAsync(Consumer<? super T> action, Executor executor) {
    return addStage(
        Kind.CONSUMER, state -> super.thenAcceptAsync(wrapConsumer(state, action), executor));
  }

  @Override
  public <U> CompletableFuture<U> applyToEither(
      CompletionStage<? extends T> other, Function<? super T, U> function) {
    return addEitherStage(
        Kind.FUNCTION, state -> super.applyToEither(other, wrapFunction(state, function)));
  }

  @Override
  public <U> CompletableFuture<U> applyToEitherAsync(
      CompletionStage<? extends T> other, Function<? super T, U> function) {
    return addEitherStage(
        Kind.FUNCTION, state -> super.applyToEitherAsync(other, wrapFunction(state, function)));
  }

  @Override
  public <U> CompletableFuture<U> applyToEitherAsync(
      CompletionStage<? extends T> other, Function<? super T, U> function, Executor executor) {
    return addEitherStage(
        Kind.FUNCTION,
        state -> super.applyToEitherAsync(other, wrapFunction(state, function), executor));
  }

  @Override
  public CompletableFuture<Void> acceptEither(
      CompletionStage<? extends T> other, Consumer<? super T> action) {
    return addEitherStage(
        Kind.CONSUMER, state -> super.acceptEither(other, wrapConsumer(state, action)));
  }

  @Override
  public CompletableFuture<Void> acceptEitherAsync(
      CompletionStage<? extends T> other, Consumer<? super T> action) {
    return addEitherStage(
        Kind.CONSUMER, state -> super.acceptEitherAsync(other, wrapConsumer(state, action)));
  }

  @Override
  public CompletableFuture<Void> acceptEitherAsync(
      CompletionStage<? extends T> other, Consumer<? super T> action, Executor executor) {
    return addEitherStage(
        Kind.CONSUMER,
        state -> super.acceptEitherAsync(other, wrapConsumer(state, action), executor));
  }

  @Override
  public CompletableFuture<Void> runAfterEither(CompletionStage<?> other, Runnable action) {
    return addEitherStage(
        Kind.OTHER, state -> super.runAfterEither(other, wrapAction(state, action)));
  }

  @Override
  public CompletableFuture<Void> runAfterEitherAsync(CompletionStage<?> other, Runnable action) {
    return addEitherStage(
        Kind.OTHER, state -> super.runAfterEitherAsync(other, wrapAction(state, action)));
  }

  @Override
  public CompletableFuture<Void> runAfterEitherAsync(
      CompletionStage<?> other, Runnable action, Executor executor) {
    return addEitherStage(
        Kind.OTHER, state -> super.runAfterEitherAsync(other, wrapAction(state, action), executor));
  }

  private interface StageFactory<U> {
    CompletableFuture<U> createStage(@Nullable StageState state);
  }
}
