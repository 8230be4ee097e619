# A new password made `notify` skip its pending ids (fixed)

- **Found by:** A tester (a model), with `clients/notify_password_change_skips_ids`.
- **Showed as:** Five ids were never reported, nor was a gap.
- **Cause:** The position's file was named by the whole URL.
- **Fix:** The name omits the password. A file of 0.2.0 is taken over.
- **Test:** `NotifyIT`.

That fix made two webhooks that differ only in the password share one position (`clients/notify_passwords_share_position`, by a second tester).
Each URL now has its own file, and a new one starts at the oldest file of another password.
