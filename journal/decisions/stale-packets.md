# Links that outlived their other end

## Problem

In a simulated shift change of 500 `field` devices, five links worked at one end only for 32 to 73 s, although a lease lasts at most 24 s.
A trace showed a frame that arrived 37 s after it was sent, and 30 s after its sender had closed the link. Each such frame renewed the lease.
All those traced went through an overloaded public member.

| Change | Half-done links |
| --- | --- |
| None | 5 |
| A relay drops the packets that it has starved for 1 s, and a lease deducts the round trip | 9 |
| The first of these, and a connection ends when a packet stays unacknowledged for 22 s | 0 |

- I first blamed the relay's queue. A bulk packet at its head does block heartbeats for as long as live traffic fills the uplink, and a
  unit test shows it, but that was not the cause here.
- The round trip cannot reveal such a queue: stale packets acknowledge nothing new, and so give no samples. That deduction is removed again.
- The age of the oldest unacknowledged packet bounds the time since the peer was last known to run, wherever the queue is. It replaces a
  limit of 90 probe timeouts.

## Extended seed 3006587, open

One link in 5,000 unused seeds worked at one end only for 35.8 s. A member lost its network from 39.5 to 50.8 s, and none of its frames reached the
peer again. One heartbeat of the peer arrived at 51.6 s and renewed the lease, just before the peer closed the link. The timeout for
acknowledgements ended it only at 75.3 s. A change of path forgets the unacknowledged packets, and so probably restarted that timeout; I have not
confirmed it.
