# An answer on a broker's second connection was ignored

Found by a model that traced the intermittent failure of `order/metered_serves_backlog`, on two cores and with a build that logged handshakes.

**Symptom.** A returning phone had one link and sent three offers over it. All were answered within 20 ms, and all timed out after 4.5 s.
With the backoff, that outlasted the search for an unmetered source. My guesses had been a late view update or a late source.

**Cause.** The broker had just probed the phone, which is public, and so had a signaling connection beside the link. A broker forwards on the newer
connection, and the offerer accepted an answer only on the one that had carried the offer. Any public member or LAN contact can be probed like that.

**Fix.** An offer to a contact selects its broker's connection as the broker does, which other offers already did. If the second connection opens
between offer and answer, the offerer withdraws the ticket and may offer again after 500 ms. The format is unchanged.

**Failed attempt.** Accepting the answer on any connection of the broker passed the script 12 times. The simulator's ticket auditor requires one
connection for offer and answer, however, and reported `unticketed_link` in many seeds. The auditor stays as strict as it was.

**Test.** `TicketTest#repeatsOfferAfterAnAnswerOnASecondConnectionOfItsBroker`.
