# The CPU time of packets and wake-ups

The aim was half of what a return spends outside the frames' handlers. **It was missed.** A returning phone's protocol thread is switched in 35 to 45% less often, and needs about 9% less CPU time,
which is about a sixth of that part. Earlier work is in [transport-cpu.md](transport-cpu.md) and [link-emulation.md](link-emulation.md).

Real runs had four cores of a 32-core host whose load was 20 to 120. Runs that followed one another differed by more than the gain, so only simultaneous runs and counts are compared.

## The problem

Of a phone's 3,340 ms on the protocol thread (ded54f90, async-profiler), the transport had 817, the event loop 411 and the emulated link 323. In 4 s of a download the thread entered `epoll` 2,700 to 3,000 times,
read 2,800 to 4,600 times, and sent 850 to 1,070 times. It woke for each burst on the real socket, and again for each 4 ms tick of the emulated link. The product paused its reads for 2 ms, and behind a firewall not at all.

## Adopted

| Change | Whose | Gain alone |
| --- | --- | --- |
| Reads pause for up to 8 ms (`ReadPacer`). The firewall sleeps for the same pauses, and keeps one datagram for a bundle's packets. | Both | `TransportBenchmark transfer 8 37`, three times side by side: the receiver's 805 to 949 ms became 627 to 750. The transfer took 6.24 to 6.27 s instead of 6.23 to 6.25. |
| Behind a queue of 25 ms, bursts have up to 32 packets instead of 16 | Product | Simulated `steady`, 600 devices: 33,252 to 24,879 bursts, and 28,722 to 23,384 requests for an acknowledgement |
| There, a loss no longer cuts the bursts to a quarter | Product | Simulated, eight sources at 50 Mbit/s: 488 to 386 packets a second from the phone, and 565 without either change. Goodput stays at 47.7 Mbit/s. |
| The runner samples no JVM counters; fewer objects for a small packet | Mostly the testbed | Not measured. Those calls and the record's writes were about 1.5% of all samples on 100 one-core machines. A buffer for the record was removed again, because a killed runner lost its last receipts. |

| Together, against ded54f90 at the same time | Without | With |
| --- | --- | --- |
| **The product alone**, over a shaped link of 50 Mbit/s from six sources, three returns: the phone's protocol thread, ms | 1,730, 1,741, 1,907 | 1,531, 1,539, 1,754 |
| Mbit/s | 45.1, 45.0, 42.9 | 45.0, 44.1, 43.1 |
| **With the testbed**, two fleets with three returns each: the phone's protocol thread, ms | 2,430, 2,649 | 2,244, 2,411 |
| Its context switches | 4,997, 4,756 | 3,220, 3,087 |
| A serving laptop's protocol thread, ms a second | 75, 86 | 64, 74 |
| A live message on a phone's protocol thread, ms | 2.03, 2.01 | 1.81, 1.80 |

Three further pairs of fleets, one after the other, had 2,561, 2,938 and 2,632 ms against 2,738, 2,742 and 2,467. They showed no gain for a live message, so that row is unconfirmed.
`baltic bench catch-up` on loopback could not tell the builds apart: 2.4 to 4.3 s against 2.5 to 4.6 s. A first version paused after up to 63 packets on a LAN too, and was 0.15 and 0.4 s slower there
in two noisy comparisons, so that limit is 31 again.

**Costs.** A live message waits 4 ms longer on average during a download. Beside eight sources at a queue of 100 ms, a TCP download keeps 5.5 of 20 Mbit/s instead of 6.3 (simulated, ten seeds).
The simulator does not model the pauses. On real shaped links (`measure_links.py`), the lossy link and the policer kept their goodput, and TCP at a queue of 20 ms got 2.1 to 6.1 Mbit/s against 2.2 to 4.5 (seven runs each).
Wi-Fi's batches, CoDel and a deep queue ran only with the pauses alone, once, and showed no clear change.

### The firewall during a pause

The real socket is not read either, which would add up to 8 ms to the emulated delay and merge the bursts' arrivals. Each bundle therefore ends with four bytes of the sender's clock, which 0.2.0 ignores.
`ArrivalEstimator` keeps each host's offset, and corrects it whenever an estimate falls outside the pause. Rates, queues and losses are applied to each packet at those times, as before.

## Not adopted

| Variant | Result |
| --- | --- |
| Pauses of 16 ms | The receiver took 557 to 651 ms, but the transfer 6.49 to 6.77 s. Congestion control tolerates 8 ms as a burst, and probably took the rest for a queue. |
| A steady source requests an acknowledgement for every second burst | Simulated: 7 to 9% fewer requests, and the excess p90 rose from 1.52 to 1.73 and 1.79 s. Half of a return's bursts are sent in start-up, which a source that waits for requests hardly leaves. |
| A source acknowledges a request with its next burst | Simulated, two seeds: 7 and 9% fewer pure acknowledgements in the fleet, but live p99 rose by 2 to 6 ms, and the slowest return by 0.09 and 0.16 s. |
| Bursts of 48 ms behind a deep queue | No fewer bursts than with 32 ms, and more acknowledgements |
| Acknowledgement timers that wait for the pause's end | Not built: they send about 130 packets in a return, for 30 ms. |
| The firewall reads its socket only at its own timers | Not built: estimated at 1.5% of a full machine, all of it the testbed's. |

## Wrong guesses

- **Half the wake-ups, half the time.** A wake-up saved about 0.1 ms. The rest is spent on each packet, and in a flat profile.
- I expected the acknowledgements to come from the steady phase. They came from start-up, and from flows that an overflow had marked as congested for the rest of the return.
- I looked for idle time in the join. A simulated cone phone sends its requests 0.184 s after its first packet, with the link's first flight, and its excess is within about 0.1 s of the start, three round trips and the floor's bytes.

## What stands in the way

- **A return** still spends about 110 ms in AES-GCM, half of it in Conscrypt's set-up and copies for each packet, 100 ms in sending, which includes waking the peer on loopback, and 90 ms in `epoll` and `recvmsg`.
  No other method of the transport has more than 30 ms. About 600 of the remaining 1,100 sleeps in 4 s end for a timer or a result of the disk or the verification, and not for packets.
- **At 20 nodes on a core**, the transport has 13% of all samples, the event loop 9% and the firewall 5.5% (ded54f90, 100 machines). About 4 of those 28 points are system calls, and the rest is spread over hundreds of methods,
  each of which finds cold caches. Only fewer packets help. In the simulated `steady`, 21% of the small packets are pure acknowledgements, spread over about 20 kinds of control frames.
- **The median excess** is CPU time: in a profile of a real return, the protocol thread was busy for most of the 0.8 s after the first answer, nearly all of it in code that ran for the first time. Those runs were on the loaded host.
- **The slowest returns** in the simulated `steady` were three symmetric phones that began within half a second. They shared six public uplinks of 20 Mbit/s, and the slowest got 23 to 36 of its 50 Mbit/s for 1.4 s
  after its first link, while its first punches ran. A phone runs two punches at a time to spare its NAT's mappings. I changed nothing there.
