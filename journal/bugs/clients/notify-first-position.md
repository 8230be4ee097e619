# `baltic notify` skipped new messages after the loss of the store (fixed)

- **Found by:** The review of the promises for the recorded load.
- **Cause:** Until its first notification, the stored position was an offset. A new log can have new messages at or below that offset.
- **Fix:** The first position is the cursor of the last message. If that offset has no readable message, the command reads the stream from its start once.
- **Tests:** `NotifyIT#reportsTheLossOfTheStoreBeforeTheFirstNotification`, `scripts/bugs/record/first_notify_position_skips.py`.
