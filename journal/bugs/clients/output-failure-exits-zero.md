# Commands succeed without their output

- **Found by:** A tester, a model.
- **How it showed:** With standard output on `/dev/full`, 8 of 8 commands exited with 0.
- **Cause:** `System.out` swallows write errors, and nothing checked it.
- **Fix:** `Main` checks it after every command.
- **Cost:** A pipe that closes early, as with `head`, gives exit code 1, except for `tail`.
- **Test:** `CommandOutcomeIT#noCommandSucceedsWithAFailingStandardOutput`.
