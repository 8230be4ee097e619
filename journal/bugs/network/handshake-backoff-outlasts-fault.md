# The backoff of offers outlasted the fault

Found by a tester, a model, on c5910364. Two followers linked 45 to 60 s after a firewall had stopped dropping their handshakes.

**Cause.** `RouteDialer` avoided a member for up to 96 s after timeouts, whatever the offer's priority.

**Fix.** The long backoff applies to offers of low priority only. Others wait at most 12 s. Two more delays exceeded promise 4: a refusal could
name up to 600 s, of which at most 20 s now bind such an offer, and a silent LAN contact waited up to 900 s, now 20 s.

**Cost.** An unreachable member that a directory names gets an offer about every 20 s. Each dead entry of the LAN table is dialed as often.

**Test.** `ContactSearchTest.followersLinkAfterALongLossOfHandshakes`.
