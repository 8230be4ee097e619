# The advice of `offset_mismatch` makes a reader skip a message of another channel

- **Found by:** The clients tester, a model.
- **How it showed:** One key and payload, posted to two channels, give one id. A reader of the device stream that skipped known ids after a 410, as the error said, never processed the second post.
- **Cause:** An id is unique only in its channel. Only the Javadoc of `MessageId` said so.
- **Fix:** The error and the manual identify a message by channel and id. The ids stay, because a repeated post must get the id that a release gave it.
- **Cost:** None. A program that skips by id alone must add the channel.
- **Test:** `DeviceStreamTest` checks the advice; `clients/shared_key_repeats_id` follows it.
