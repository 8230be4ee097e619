# One election, two directories

## Problem

0.1.0 elected a leader and a tree root separately, both by self-declared ranks (B7, B8). One forged counter left two leaders,
and one leader was the directory of every channel. A member took discovery as complete with its first link (A3).

## Options

None of the rejected ones was built.

| Question | Options | Choice |
| --- | --- | --- |
| Counter | A signature for each heartbeat costs every member a verification for each scope every 2 s. A hash chain costs one hash. | A chain of 256 tokens of 64 bits. Longer chains save certificates, but a joiner hashes half a chain on average. |
| Rank | A hash alone elects phones, which leave. A class in the credential would invalidate existing credentials. | A self-declared penalty whose best value is the usual one, and then the hash. |
| Directory | At contacts: fails with them. One for each channel, by hash: needs routing by key. Two roots: one more beacon. | The first and the last rank of the membership. |

Heartbeat bytes in `steady` (1,000 devices, 240 s, simulated) rose from 40 MB to 69 MB beside 2,700 MB of payloads.

## What the tests found

- **One neighbor could depose a root.** I had ported the rule that a root expires early once a neighbor has given it up. A
  neighbor that kept announcing itself caused 27 root changes in 30 s among 41 members. Two neighbors must now agree.
- **A distance cannot be signed cheaply**, so a member can attract searches and drop them. Unanswered searches take random first
  hops; `PartitionRepairTest.searchGetsAround...` fails without them.
- **A channel's root was a single point of failure too.** `OverlayTest.deputiesMerge...` fails without the deputy. My first version
  of that test passed without it, because all its members carried the channel.
- **Strict discovery delayed a new fleet's first post** beyond 3 s (`PeerInputFuzzTest.pairExchangesMessages`), since a new
  directory waits for registrations. A directory that is linked to every member it knows of waits 300 ms and two round trips.

Two devices that are alone on an island still settle, since nothing tells them apart from a fleet of two.
