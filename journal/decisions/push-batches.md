# Pushes to a leaf leave in batches

A live message cost a phone 2 ms of CPU time, of which the signature is 6%. The profile is flat: decoding one small protobuf message
takes 12 µs, because each wake-up starts with cold caches. Release 0.1.0 has the same shape at 1.67 ms.

Measured with `measure_cpu.py`: variants ran at the same time on one busy 32-core host. Equal builds then differ by about 1% for a
return and 5% for a live message.

| Variant | Phone, ms for each message | Laptop | Live p50 / p99, ms |
| --- | --- | --- | --- |
| Before | 2.28 | 3.56 | 63 / 190 |
| Batches every 200 ms | 1.94 | 3.52 | 67 / 266 |
| Also a sync that waits 10 ms for the rest of the batch | 1.98 | 3.53 | 67 / 285 |

With a sync for each channel's file, that delay gained nothing, and I dropped it. Once one write-ahead log served all channels, a delay of
20 ms took a message from 1.96 to 1.81 ms, and live p50 / p99 from 67 / 245 to 71 / 279 ms. It is in use.

In the simulated `steady` with 200 devices, live p50 / p99 rose from 88 / 143 to 91 / 313 ms. Saving stayed at 90 / 141 ms.
An interval of 400 ms would exceed the limit of 500 ms for p99, and was not run.

The gain is 15%, and not the half that I had hoped for. A third of the workload's messages are in the phone's `high` channel, and 8
others a second fill five intervals with 1.6 each. Each packet of a batch still arrives at its own time. A laptop gains nothing: it is a
holder or a forwarder, and neither may wait.

## Choices

- **The receiver decides**, in its ROUTE frame, since only it knows its priority and its children.
- **The batch is in `Link`**, and any other frame sends it first. So a status or an announcement never overtakes a push.
- **Deadlines are multiples of 200 ms on the wall clock.** A timer from the first push would make 2.9 batches a second for each of three parents.
- **A batch causes no acknowledgement packet.** Only a lone packet was acknowledged with the peer's next one; now up to 16 are.
- Up to eight single messages are verified on the protocol thread, in one task.

## Wrong guesses

- A phone first stopped accepting batches for 30 s after any acknowledgement. Nothing was batched, because an author asks all peers
  whenever one holder is 90 ms late. Now only a request that relies on the tree counts.
- Batches during a catch-up raised the longest excess wait of `steady` from 1.4 to 2.0 s. Now the phone must be caught up.
- Without the 5 s for which it must have been a leaf, each reconnection cost extra ROUTE frames. That also changed the schedules of
  `RandomFaultTest`, and two of its seeds failed. About 2% of seeds fail with or without batches: in those that I traced, saved messages
  had been erased on every device, and a reader that had evidence of them stayed `behind`, which the test does not allow.
