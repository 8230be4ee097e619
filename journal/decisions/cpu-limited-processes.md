# Processes that are short of CPU time

No timeout blames a peer for time in which this process could not read its reply, and a CPU-limited process finishes what it has before it starts more.
[Membership](../../docs/membership.md#stalls-and-suspensions) describes the result.
