# A call takes effect only if its caller gets the result

Six scripts showed calls on attachments whose effect outlived a cancellation: skipped bytes, a replaced file, attachments without a reference, and downloads
without a reader. Each call checked `isDone()` at some point and then went on, so a cancellation, a timeout or the node's close could fall in between.

## One atomic decision

`ApplicationFuture` already decided its outcome by a compare-and-set, but only the node took part. Now `cancel`, `complete` and `completeExceptionally` (and so
`orTimeout`) compete for the same reference, and a call can *claim* it before an effect that cannot be undone.

| Option | Result |
| --- | --- |
| Undo the effect if the future turns out cancelled | A rename over the user's file cannot be undone. A put's deletion fails after the node's close. Puts had two such deletions, both removed. |
| A lock around the effect and `cancel` | `cancel` would wait for a directory sync, also on the JDK's only timeout thread. |
| Claim before the rename (chosen) | `cancel` returns false while the future is briefly incomplete, which `Future` allows. |

A side effect for all futures: a timeout that fires after the node has decided now yields the result.

A timeout on a *dependent* stage, as in `getFile(...).thenApply(...).orTimeout(...)`, does not reach the call. That is how `CompletableFuture` works.

The first tests swept the time of the cancellation from 1 µs to 0.1 s in virtual time, and never hit the window: virtual nodes run callback tasks inside their submitter.
`VirtualNode.deferCallbacks` now lets a test run between any two of them.

## Closed HTTP clients

A close and a half-close look the same to a server, and `nc` half-closes. The first write to a closed socket succeeds, so its result shows nothing either.
Only a second write, after the reset has arrived, fails.

| Option | Result |
| --- | --- |
| Treat an input shutdown as a close | Deletes the put of a client that still reads. |
| Send `102 Processing` | Not allowed towards HTTP/1.0, and some clients take it for the final status. |
| Send the first two bytes of the status line early, 100 ms apart (chosen) | Every response begins with them. A half-closed client reads the same bytes as before. |

Only puts and gets probe. Message streams already probe with keep-alives.
