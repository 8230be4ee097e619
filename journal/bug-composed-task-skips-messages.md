# A timed-out stage loses a batch that another task has decoded (open)

- **Found by:** The tester of the library's second fixes, a model (`clients/composed_task_skips_messages`).
- **How it showed:** `thenCompose(batch -> supplyAsync(() -> decode(batch))).get(timeout)` lost 5 of 40 messages.
- **Cause:** An access is attributed to a stage by its thread. That of the inner task looks like the application's own access after `anyOf`.
- **Not tried yet:** passing each function its own view of the list, which would carry the attribution to any thread.
- **Test:** The script, an expected failure.
