# A catch-up stayed on a full relay while another was idle

Found by a model in simulated `scarce-relays`. It affects phones without UDP, and symmetric ones that cannot punch.

**Cause.** A link keeps the relay of its ticket, and a ticket takes one of the connected contacts. A phone dialed a further contact only when it had none, and opened no link that it could not punch.

**Fix.** `RelaySpreader`: while three links deliver a backlog and all of them use public uplinks, the phone dials an unused contact every 3 s, and opens up to three links through it.
A relay below 2 Mbit/s ranks like one with eight more links, because those dials connect to it too.

**Cost.** Up to 20 such links in place of 12, and a dial every 3 s while some contact is unused.

**Test.** `IdleRelayTest`: without the fix, the phones have 21,000 and 25,000 of 40,000 messages after 60 s.
