# A short read error ended following readers

Found by a tester, a model: `scripts/bugs/storage/read_error_ends_following_reader.py`.

[Once a read error threw](read-error-hides-intact-log.md), it ended subscriptions with 500 instead of making them wait.

**Fix.** `ChannelReader.read` ends before an unreadable message as before a damaged one, and the segment's check wakes the reader. It costs nothing.

**Test.** `ReadErrorTest.endsReadAtUnreadableMessageAndWakesReaderAfterTheError`.
