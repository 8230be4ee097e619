# A batch was repeated after a timeout and anyOf

- **Found by:** The tester of the clients, a model.
- **How it showed:** The application got each message twice.
- **Cause:** `BatchRead.isMissed` ignored that the list had been accessed.
- **Fix:** An accessed list counts as taken.
- **Cost:** None.
- **Test:** `ReadAfterTimeoutTest.aBatchThatIsAccessedThroughAnyOfAfterATimeoutIsNotRepeated`.
