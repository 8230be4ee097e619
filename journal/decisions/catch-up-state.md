# When a channel is current

## Problem

Release 0.1.0 derived `caughtUp` from "no offer is left". Every way of losing an offer made it true: the limit on feeds
(W2), a timeout or a failed read (A1), a restart (W1). Never dropping an offer has the opposite fault: one false head
blocks posting and the tree for ever (B1, B2).

## Options

| Option | Outcome |
| --- | --- |
| Persist the announced heads | Not built. One faulty member would make a device behind for ever. |
| Drop a head at a deadline, and ignore its peer with backoff | Not built. After each backoff the false heads count again, so the state flaps; and a correct holder that recovers is not heard. |
| Expire a head at a deadline: still requested, no longer counted | Chosen. Under five kinds of refusal the state is current within 20 s, and stays so for the remaining 130 s of the test. |
| Ask for the signed head itself, on the live lane | Chosen. It tells a stalled bulk lane from a false head, and it is the evidence that is stored. |

`known_backlog_restart` passed on real processes (18 of 600 messages, never caught up).

## What cannot be decided

A sole peer whose disk fails answers exactly like a sole peer that lies. Promise 2 wants "never true" for the first and
"true within 30 s" for the second. I chose the wrong answer that only costs time: `unknown` for five minutes.

## Mistakes

- A device whose only peer was itself catching up reported current 10 messages early, because a short gap counted as live.
  Offers of a peer that relays a backlog are now backlog.
- Busy, correct sources were expired 57,238 times in one `mass-return` run, because the refusal clock of an offer kept
  running while another peer delivered the same feed. With the clock reset, among other changes, there were 2,413.
- Random seed 1228: an author signed a recovered post again, so the log gained an offered head without a fetch. The offer
  stayed, and every duplicate counted as progress.
- Seed 641: a refusing peer got a new deadline after its link was cut. It now keeps up to half of the elapsed one.
- On a link of 0.1 to 0.5 Mbit/s with 20 KB/s of live messages (simulated, four such devices), correct peers were expired
  17,164 times, and 659 requests were overdue. A 5% budget for hedges alone gave 19,188 and 481. Longer deadlines and a
  window for repairs during congestion, on top of that, gave 1,232 and 341.

## Evidence before the first ranges

The audit on real processes cut a device off less than 0.5 s into its catch-up. It later reported `current` with 250 of 2,025
messages, because evidence was requested only on the one-second tick. The checker allows that, since the rest was out of reach,
so no seed had shown it. The request now leaves with the first large set of offers, unless a preview is under way. Our first
test for it passed without the fix, because a tick happened to fall into its 300 ms; it now runs at three phases.
