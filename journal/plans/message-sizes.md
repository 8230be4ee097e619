# Message sizes

[message-sizes.patch](message-sizes.patch) fixes the three `order/*_slow_catch_up` scripts in `scripts/bugs/open.txt`, with tests, documents and journal entries. Apply it with `git am -3`.
It has a size estimate for each feed, responses that count encoded bytes, a byte limit for previews, the compression of large headers, the rule for long round trips
in `SourceTarget`, and the random histories' steps for `MESSAGE_SIZES`.

With it, the three scripts, `MessageSizesTest`, the protocol's tests and 40 of 40 random histories pass.

It is not applied, because seed 124160 of `RandomFaultRunTest.passesTheExtendedSeedsThatOnceFailed` failed with it on the last of three bases, and passed on the other two.
In that run d34, behind a symmetric NAT, had its backlog 1.4 s after its deadline:

| Time | Event |
| --- | --- |
| 60.9 to 89.4 s | It has no link, although the 60 s are running. |
| 93.7 s | It loses its direct link to the only contact, which holds the channel, and does not link to it again. Its open requests are lost. |
| 95.5 to 106 s | Its three sources are behind that contact's relay. No response arrives, and those that follow take 8 to 22 s. |
| 114.8 to 120 s | Requests for 8 or 16 messages bring up to 25 KB, since a response ends at a stored signature. The rate is 13 KB/s. |
| 122.2 s | It is caught up. |

The trace shows no wrong size estimate, and the seed is [marginal without the patch](../decisions/punch-order.md#extended-seed-124160) too.
The likeliest fix is that a member whose sources are all relayed links to a relay that holds the channel. It is untried.

Still to run: the random histories with `MESSAGE_SIZES` without the fix, and `baltic bench catch-up` before and after.

`PreviewFetcher.recordArrivingBytes` has since landed alone, so drop that part when it conflicts. With the patch, case 1 of `SharedRelayTest` failed too, untraced.
