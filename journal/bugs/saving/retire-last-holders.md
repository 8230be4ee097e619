# Retiring the holders of a finished channel one by one lost it

A tester, a model, found it, with `scripts/bugs/operator/retire_last_holders.py`. Each of four laptops showed 0
under `UNSAVED`, and new laptops were online.

**Cause.** Only carriers recruited replicas, so nobody copied a channel that all had unfollowed.

**Fix.** A directory knows the online archives. If a channel has no carrier and fewer than three laptops, it tells one archive,
whose `ArchiveRecruiter` recruits a laptop that lacks the log. That replica recruits the others.

Under overload a directory misses registrations: in random-fault seed 124160 archives recruited for carried channels, and the seed
failed. An archive therefore ignores the report while a neighbor carries the channel. A partition can still cause a needless copy.

**Cost.** As laptops come and go, finished channels spread to them, and no copy is deleted. A device therefore accepts a channel
without an online follower only within half of its byte quota.

**What it left open.** A departure takes up to 40 s to notice, so retiring the last holders faster than that, or with no other laptop
online, loses the channel. So does retiring them under a retention policy, where nothing is copied, because each copy would start
the period again. `UNSAVED` cannot tell: a device cannot distinguish a retired holder from one that is offline. Revoking a retired
device makes the authors that remain save their posts again.

**Test.** `ArchiveSearchTest.lastHolderOfUnfollowedChannelRecruitsLaptops` fails without the fix.

## The rest: quick retirements, no other laptop, retention

`scripts/bugs/operator/retire_holders_together.py` combines the three open cases. Before this fix a new follower had 0 of 5 posts.

**Cause.** Nothing compared a device's logs with other members' before it left, and `UNSAVED` showed 0 regardless.

**No status alone can fix it.** If four holders each see the other three, each status is true, and stopping all four loses the channel.
A device must know that it is leaving, so that it stops counting as a copy.

**Fix.** `CopyTracker` does both parts. Normally it confirms a log if one responsive peer has the same statements and has matched its
vector; otherwise `UNSAVED` is `?`, and `doctor` warns. That makes retiring one device at a time safe, except in the few seconds before a
peer's crash is suspected. After `baltic retire` the device pauses, acknowledges nothing and refuses recruiters, and each log needs three
acknowledgements of every head. It recruits phones too, and under retention.

**Rejected.** Letting `status` start the copying: a command that monitoring polls would open every archive and spread it.
Counting other authors' messages in `unsavedCount`: programs read it as the number of own posts.

**Cost.** One command and one route. A closed archive is always `?` until `retire` has run, so `doctor` warns on most laptops.
A handed-over copy starts a new retention period. With fewer than three remaining members, `retire` exits with 1.

**Tests.** `RetirementTest`; the script.
