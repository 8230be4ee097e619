# `/lines` accepts an empty idempotency key

- **Found by:** The clients tester, a model.
- **How it showed:** `/messages` refused an empty `Idempotency-Key`, and `/lines` took it. With an unset shell variable, separate uploads would share their keys, and equal lines be posted once.
- **Cause:** Each line's key has its index appended, so the library never saw an empty one.
- **Fix:** The route answers 400. A client without a key omits the header; there is no other cost.
- **Test:** `ApiServerTest.refusesInputThatItWouldMisread`.
