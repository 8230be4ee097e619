# Contact records that one member cannot poison

## Problem

In 0.1.0 contacts were unsigned and keyed by address, and every member forwarded a "move". The design review (B3) sent 200
moves and left 60 of 60 restarted phones isolated. `Shuffle.probeAddress` made a member dial any address (B9), and ten
laptops behind stateful firewalls took a known peer's dial as proof that they were public (N6).

## Options

| Option | Result |
| --- | --- |
| Records signed by the contact and keyed by its id | Stops the eviction. But a faulty member can sign a victim's address as its own, and the whole fleet dials it. |
| A witness signs each address too | Sound, but 160 more bytes and two more signature checks for each address. Not built. |
| Signed records, and an unsigned mask of the addresses that the sender confirms (chosen) | A record from its own contact confirms only the address of that connection. So a false address needs one faulty member to sign and another to confirm. It costs two bytes. |

A contact signs an address that is not its own interface's only if two members report it. With one reporter, that member
could both induce the signature and confirm it. I missed that in the first draft.

The price: a dual-stack contact's second address spreads only after some member has connected to it there.

The sequence number starts from the wall clock, and a peer returns any later record, as in SWIM's incarnation numbers.
Storing it would not survive a lost disk, and the clock alone would not survive a wrong clock.

The age of a contact is gone, because it could not be verified. A member passes on only contacts that it has not failed to dial.

Records are about four times the size of the old entries, so they left the join reply. A member asks for them two seconds
after it goes online, with fingerprints of those that it has, and verifies eight at a time.

## Reachability

The probe comes from a fresh port of a connected peer, to the source of that connection. A probe by a third member would
also expose firewalls that filter by IP address alone, but would need an address in the frame, which is B9 again.

My first rule let no peer in the same prefix prove anything. `scripts/check_nat.py`, whose Internet is one /24, then had no
public member at all. A peer in the same public IPv4 prefix now proves it if there is no other peer.

## Evidence

Simulated, `ContactDiscoveryTest`: after 200 signed false addresses, all 20 restarted phones have their nine contacts and a
link, and nobody has dialed a false address. Real, in network namespaces: none of ten firewalled laptops became public in
150 s; the finding had nine.

Not closed: the addresses in a ticket are still the offerer's claim. They are filtered and bounded, but not verified.
