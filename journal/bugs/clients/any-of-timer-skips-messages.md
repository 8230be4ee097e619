# A wait on anyOf with a timer skipped a batch

- **Found by:** The tester of the clients, a model.
- **How it showed:** A message that arrived between the timer and the next read was never received.
- **Cause:** Only a read with dependents was repeated, and a complete `anyOf` removes its dependent.
- **Fix:** Every batch that is neither taken nor accessed is offered again.
- **Cost:** An ignored read no longer skips its batch.
- **Test:** `ReadAfterTimeoutTest.aStageThatEndsBeforeItsReadConsumesNoMessage`.
