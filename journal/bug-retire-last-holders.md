# Retiring the holders of a finished channel one by one lost it

A tester, a model, found it before this round, with `scripts/bugs/operator/retire_last_holders.py`. Each of four laptops showed 0
under `UNSAVED`, and new laptops were online.

**Cause.** Only carriers recruited replicas, so nobody copied a channel that all had unfollowed.

**Fix.** A directory knows the online archives. If a channel has no carrier and fewer than three laptops, it tells one archive,
whose `ArchiveRecruiter` recruits a laptop that lacks the log. That replica recruits the others.

Under overload a directory misses registrations: in random-fault seed 124160 archives recruited for carried channels, and the seed
failed. An archive therefore ignores the report while a neighbor carries the channel. A partition can still cause a needless copy.

**Cost.** As laptops come and go, finished channels spread to them, and no copy is deleted. A device therefore accepts a channel
without an online follower only within half of its byte quota.

**What it leaves open.** A departure takes up to 40 s to notice, so retiring the last holders faster than that, or with no other laptop
online, loses the channel. So does retiring them under a retention policy, where nothing is copied, because each copy would start
the period again. `UNSAVED` cannot tell: a device cannot distinguish a retired holder from one that is offline. Revoking a retired
device makes the authors that remain save their posts again.

**Test.** `ArchiveSearchTest.lastHolderOfUnfollowedChannelRecruitsLaptops` fails without the fix.
