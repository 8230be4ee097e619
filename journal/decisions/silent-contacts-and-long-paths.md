# Small probes for silent contacts, and timeouts for long paths

## Dead contacts

Every member redials a silent contact every 10 to 16 s, since any of them may be the only one with a route. Each dial repeated a padded
HELLO ten times: 80 KB a minute for each contact.

A backoff or one prober for each component would break the 30 s of promise 4, so the schedule stays and the dial shrinks. It sends a binding
request of 15 bytes four times and opens one TCP connection, and the HELLO follows an answer. That costs a round trip when the contact is back. A member
without links still sends full HELLOs, because its own outage makes every contact silent, and its return must not wait.

An idle phone with three dead contacts now uses 17.7 KB a minute in all (real, `dead_contact_data`), of which TCP's SYNs are 7.6.

## Slow contacts

In `scarce-relays` a contact at 0.5 Mbit/s received 4.5 Mbit/s for 200 s, and lacked saved messages at the end. It answered the small packets, each answer drew a
handshake that failed in its full uplink, and so it stayed silent and was redialed. Bytes a second at a contact with 80 kbit/s and 150 members (simulated):

| Variant | Received |
| --- | --- |
| It answers every request | 98,750 |
| One in 2 s while it is overloaded | 63,881 |
| And 15 of 16 redials leave out TCP, if UDP has worked | 35,591 |
| One in 4 s, until the loss is below 8% (chosen) | Under 30,000 |

Silence to all would starve an island whose only route is that contact.

## A round trip of 7 s

A dial ended after 6 s, and a ticket after 12 s, which is less than two round trips. Nothing can measure the path before the first reply, so
one redial at a time now lasts 16 s. Afterwards the timeouts follow the connection's round trip, up to 24 s for a ticket, which keeps a half-open
link under 30 s. Longer timeouts for all dials would have tripled the cycle through 128 dead contacts. `LongRoundTripTest` failed in all four cases before.
