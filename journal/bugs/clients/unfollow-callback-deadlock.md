# A follow inside a read's callback hangs the unfollow

- **Found by:** A tester, a model.
- **How it showed:** A reader that reacted to an unfollow by following another channel stopped all changes of channels.
- **Cause:** The unfollow failed the pending read inside its file step.
- **Fix:** See [the shared fix](stored-callback-blocks-saved.md). A read also completes only after its subscription can serve
  the next.
- **Cost:** None beyond that.
- **Test:** `CallbackTest#everyPublicMethodReturnsInsideACallback`, kinds `READ` and `READ_FAILED_BY_UNFOLLOW`.
