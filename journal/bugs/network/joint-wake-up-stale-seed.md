# A device answered a probe before it had noticed its own suspension

- **Found by** a tester, a model, by reading. Not shown on real processes.
- **Cause.** After a suspension in which only the wall clock advanced, a device notices that at its next tick. A neighbor that had woken with it could confirm the link before then, and take it for a seed.
- **Fix.** A probe makes its receiver compare the clocks, and the reply follows the withdrawal of its claims.
- **Test.** `FailureDetectionTest.peerThatWasSuspendedTooDetectsThatBeforeItAnswersTheProbe`.
