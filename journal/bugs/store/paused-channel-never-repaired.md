# A paused channel never repaired its damage

Found by a tester, a model: `scripts/bugs/storage/paused_channel_never_repaired.py`.

One bit flipped in a paused channel. Its stream stopped there, and so did the device stream, although four holders were online.

**Cause.** Damage became an ordinary backlog, which a paused channel does not fetch.

**Fix.** A feed is fetched first, whatever the priority, until it has the length that it had before the damage.

**Cost.** The last request of a repair can bring newer messages of that author too. Archives and replicas over their quota still repair nothing.

**Test.** `LogRepairTest.repairsPausedChannelAndFetchesNothingElse`.
