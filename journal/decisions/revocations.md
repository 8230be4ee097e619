# Comparing revocations without a round trip

## Problem

A link carried data before its ends had compared revocations (W13, B4). They lived in `store/`, and any difference sent the whole
set: 1.5 MB each way for one of 5,000 (S3).

## Options

| Where the summary travels | Cost |
| --- | --- |
| In HELLO only | The dialer, which may send first, waits one round trip for the acceptor's HELLO. Not built. |
| In the ticket only | None, but a faulty broker could alter it. Not built. |
| In the descriptor, and so in both | Chosen. The ticket allows sending, and HELLO allows receiving. |

The first link of a return in `steady` (1,000 devices, simulated) takes 0.827 s at the median, against 0.836 s on 0.1.0, with a
new transport too.

There is no push of new revocations: a changed descriptor starts a comparison. With pushes, a new device would receive the whole
set from every neighbor and pass it on to each. `RevocationTest` bounds one missing revocation of 5,000 at 6 KB, and a new
device's download at 1.1 times the set.

Two real nodes in one process and a network namespace; IP bytes of both directions in the 5 s after a reconnect, three times each:
7.6 to 7.7 KB with equal sets of 5,000, and 11.0 to 11.5 KB with one missing. Receiving all 4,999 took 385 KB and wrote 659 KB, against 1 GB.

A test found that a channel could settle while its only link still waited for the comparison. Such a link now delays discovery.

## One identity on two devices (N12)

Refusing the second process would also refuse every restart, so peers only report alternating incarnations. On real processes
both copies saved all 30 posts and both logged the cause. Their links still displace each other: 62 handshakes in 60 s.
