# An unreadable head left its feed out of the vector

Found by a tester, a model: `scripts/bugs/record/read_error_endless_refetch.py`.

After 0.3 s of read errors a follower fetched one author's old messages in an endless loop, and none of the new ones.

**Cause.** The head below a lost message needs a read. If that failed, `ChannelIndex` omitted the head, and nothing added it again.

**Fix.** Such feeds are remembered, and their heads are read again every second. My first fix let the error start a recovery, which
[a bad sector repeated for ever](bad-sector-before-damage-stops-channel.md).

**Cost.** Duplicates can be fetched for up to 10 s, until the unreadable message counts as lost too.

**Test.** `ReadErrorTest.keepsLogUsableWhileHeadBelowDamageIsUnreadable`.
