# Asynchronous reads take a cursor

## Problem

`readNext()` returned a `CompletableFuture`, and the node guessed from its stages whether the application had seen the batch.
Seven scripts still failed after several rounds of fixes: two skipped messages, four repeated them, and 36,000 idle polls retained
8.7 to 10.5 MB. The timeout of another future is invisible to the node, so no guess can be right.

## Options

| Option | Result |
| --- | --- |
| Track more stages | Tried in the `bug-*` entries that link here. Each fix left another composition wrong. |
| Keep a callback adapter that consumes on completion | Not built. Old programs would compile, and lose a batch after each timeout. |
| `readNext(cursor)` consumes nothing; `readNext()` has no callbacks | Chosen. Four classes are deleted, and unsafe programs no longer compile. |

All 26 affected scripts pass with real processes, once each, with unchanged assertions. The 36,000 polls retain 0.36 MB.

## What the prototype had wrong

- **`BatchRead` implemented `Future`.** From Java 19, the default `Future.state()` calls `get()` and discards the result; a probe on
  JDK 25 confirmed the call. Polling `state()` would so consume a batch. Code for Java 17 cannot override a method that returns
  `Future.State`, so `BatchRead` is no `Future`, and declares its own `resultNow`.
- **The first read's cursor was not verified.** `ChannelSource` assumed that it was the one given to `subscribe`, so a stale cursor
  was accepted after a restore. `CursorReadTest.firstReadVerifiesACursorOtherThanTheStart` failed.

## Costs

Asynchronous readers must change. An application that times out while its own consumer is running must wait for that consumer
before it reads again, because only the consumer knows the next cursor. `StageReads.java` shows how.
