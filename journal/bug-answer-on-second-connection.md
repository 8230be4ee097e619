# An answer on a broker's second connection was ignored

Found by a model that traced the intermittent failure of `order/metered_serves_backlog`, on two cores and with a build that logged handshakes.

**Symptom.** A returning phone had one link and sent three offers over it. All were answered within 20 ms, and all timed out after 4.5 s.
With the backoff, that outlasted the search for an unmetered source. My guesses had been a late view update or a late source.

**Cause.** The broker had just probed the phone, which is public, and so had a signaling connection beside the link. A broker forwards on the newer
connection, and the offerer accepted an answer only on the one that had carried the offer. Any public member or LAN contact can be probed like that.

**Fix.** An answer or a relay offer is accepted from the broker's member id, on any connection. The format is unchanged, and there is no cost.

**Test.** `TicketTest#acceptsAnswerOnASecondConnectionOfItsBroker`.
