# Links in a channel whose carriers are mostly no holders

## Problem

The membership knew only who carries a channel. On-demand, paused and `max_bytes` members thus counted as links, and filled the holders' slots:
four laptops have 252, and four phones 84. With more non-holders than that, no assignment of permanent links gives each a holder, so slots must change hands.

## Options

Only the chosen one was built. The others were rejected by reading.

| Option | Result |
| --- | --- |
| Discount linked on-demand peers by their status, and offer with a high priority | A candidate's status is known only after the handshake. Where the holders are phones, 4 of 100 candidates are useful. |
| Count no non-holder in any degree | Every idle non-holder would be isolated, and would evict another for ever. |
| A high priority for holders that have fewer than three holder links | Where holders fill the slots, they would evict each other. |
| Relay pages through non-holders | It spends the traffic that those members have limited. |
| **A bit for each channel in the descriptor, a second target for holders, and eviction of non-holders first** | Chosen. |

The second target applies only while a counted link goes to a non-holder, so it should not act in a fleet without any.
The request for one link in `ReplicaPlacement` does: it is also made while all peers are suspected, and the scan draws random numbers.
Extended seed 9043803 of `RandomFaultRunTest` failed before this change, and passes with it only through that timing. Its cause remains: the only
bridge across a partial partition forges beacons, and is refused again after each link.
A holder's offer replaces only a non-holder's link, which cannot cycle. An idle non-holder asks for no holder, so evictions happen only on demand.

The bits follow the order of the channels, since a list of ids would double a descriptor whose size bounds several frames.
A delta HELLO cannot change the bit of a channel that stays, so such a change sends all channels, at most once a tick.

`SaveTracker` still drops relayed acknowledgements at each retry, which guards against a replaced disk. That was harmful only while each round reached random peers.

## Cost

- Up to one bit for each channel and 2 bytes in a non-holder's descriptor.
- A change of a limit or pause sends a whole HELLO on each link, and an entry to the neighbors' peers.

## Limits

- Release 0.2.0 sets no bit and drops those that it relays. Its on-demand members count as holders.
- A follower with `since` and a member with a full disk count as holders.
- A reader finds a holder through its neighbors' views and through shuffles. With thousands of non-holders and a few holders, that may outlast a page's timeout; it was not measured.
