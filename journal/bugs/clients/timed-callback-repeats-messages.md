# A polled `whenComplete` or `acceptEither` processes a batch once for each earlier timeout (partly fixed)

- **Found by:** The clients tester, a model, in its check of [the fix for `thenAccept`](timed-consumer-repeats-messages.md).
- **How it showed:** With two timeouts before each message, each was processed two or three times.
- **Cause:** That fix skipped neither kind of callback.
- **Fix:** `acceptEither` is skipped like `thenAccept`, unless its input is the other future's result. It costs nothing more.
- **Open:** `whenComplete`. Skipping it was rejected by reasoning: programs release resources there, and rely on its running.
  A read that is the argument of `acceptEither` is repeated too, because it cannot see that stage (`clients/either_poll_repeats_second_read`).
- **Test:** The `either` cases of `ReadAfterTimeoutTest`; `clients/timed_callback_repeats_messages` is an expected failure.
