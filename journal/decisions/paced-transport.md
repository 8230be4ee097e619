# A paced transport in place of QUIC

Netty's QUIC has no Android build, does not pace, and could not run in the simulator. The last commit with it is
`696b24b~2`; release 0.1.0 (`1ca26f4`) is the build that was measured. Real figures are from a shared 32-core virtual
machine with a load of 12 to 50. Virtual figures are means of three seeds on the links of `CongestionTest`.

## The comparison

docs/transport.md has the table of shaped links. The paced transport has about equal or higher goodput wherever it is
alone on the link, drops far less at slow bottlenecks, and shares evenly with TCP behind a 100 ms queue. It loses in three
places: start-up overflows a satellite link's queue (8% dropped against 1%), live p99 is higher on the single-sender rows,
and the sender uses more CPU for its pacing timers (eight senders of 37 MB, process start included: 2.19 s against 1.76 s).
The receiver uses less (1.03 s against 1.38 s). I shipped it.

120 MB on loopback at an MTU of 1,500, C1, seconds in the first / third round, medians of three, before the last
changes to the loss response:

| | Wall | Sender CPU | Receiver CPU |
| --- | --- | --- | --- |
| QUIC, epoll | 1.87 / 0.67 | 0.86 / 0.55 | 0.83 / 0.52 |
| Paced, epoll | 0.65 / 0.52 | 0.79 / 0.53 | 0.58 / 0.31 |
| QUIC, NIO | 1.36 / 1.09 | 1.40 / 1.12 | 1.39 / 0.92 |
| Paced, NIO | 1.13 / 1.08 | 1.28 / 1.07 | 1.10 / 0.78 |

## What each part gains

Virtual time, one part removed at a time, before the compensation of random loss was added. Goodput is in Mbit/s.

| Part | Link | Without | With |
| --- | --- | --- | --- |
| Lower the rate on loss | 4 senders, 4 Mbit/s policer, 60 ms / 0.5 ms | 44% / 65% dropped | 25% / 27% |
| Cap a rate sample at the pacing rate | The same | 30% / 68% | 25% / 27% |
| Adaptive reordering window | 50 Mbit/s, 20 ms of jitter | 1.9 | 46.0 |
| `PROBE_PATH` | 10 Mbit/s whose round trip jumps to 645 ms | 1.1 | 8.5 |
| | 50 and 5 Mbit/s in turns | 22.6, live p50 129 ms | 24.4, 54 ms |
| | 8 senders, 0.5 Mbit/s, 8 s queue | Live p50 1.0 s | 1.8 s, which is its cost |
| Cruise gain of 104% or 99% | 3% loss | 44.1 | 44.5 |
| The uplink's rate limit | 8 receivers, 20 Mbit/s with a 2 s queue / 0.5 Mbit/s with 8 s | Live p50 101 / 1,970 ms | 72 / 188 ms |
| Ignoring a queue that the limit does not remove | 6 receivers, the uplink's delay jumps | 1.7 | 8.8 |

| Initial window, packets | 10 | 32 | 64 |
| --- | --- | --- | --- |
| 8 senders, 50 Mbit/s, 6 s | 46.6 | 47.2 | 47.0 |
| One sender, first second | 19.2 | 36.9 | 39.9 |
| 8 unlimited senders, 0.5 Mbit/s, 8 s queue: live p99 | 2.5 s | 5.2 s | 16.8 s |

I kept 64: a 60 KB post fits one window, and catch-up's requests bound the last row. Remembered rates were not built,
since eight initial windows already exceed the headline link's bandwidth-delay product.

Reading a download every 2 ms instead of at every packet cut the real receiver's CPU time from 1.41 to 0.93 s for 37 MB
(single runs).

## Wrong guesses and faults

- **Heavy random loss.** I accepted 5 of 38 Mbit/s at 20% loss as good enough. A simulated catch-up at 25% then decayed
  to 20 KB/s, because pacing at the delivery rate lowers that rate. Compensating gave 26.7, but raised a 50 Mbit/s
  policer's drops from 5.5% to 20%. Compensating half of the time gave 14.2 and 11%. Suspending it when the bandwidth
  stops growing without a queue gave 26.7 and 10%, and stayed.
- **Reordering** looked solved after one real run (46). Two of the next three gave 22 and 24, probably from spurious losses
  in start-up. With an undo of that reduction, three runs gave at least 44.9.
- **Mappings.** I first used 64 sockets and 4,096 probes, assuming that only carriers limit mappings. A cone NAT with
  1,024 mappings dropped three quarters of the probes. Hence one budget of 768, and sockets in stages.
- **Descriptors.** A Conscrypt engine holds a pipe until it is closed both ways or finalized. 500 fuzzing seeds exhausted
  the descriptors; 20 had not. After the fix, 500 seeds of each of the four fuzz tests pass.
- **NIO** discards a ClientHello that is flushed before the connect completes, so TCP worked only with epoll. The socket
  tests now run with both.
- **Start-up** to a finished handshake first rose from 242 to 279 ms. Conscrypt's certificate class loads the locale
  data. With the JDK's parser, and loading beside Netty, it is 248 against 250 ms. On one core it is still 387 against
  360 ms; the JDK's parser loads every security provider to find P-256. Medians of nine.
- **The emulated firewall** gave UDP and TCP different clock origins on one queue, so one TCP byte blocked a device's UDP.
  That caused violations in two real runs, which I first blamed on the initial window.
- **Separate TCP connections for links** did not help a simulated TCP-only phone with 2% loss (excess 144 to 142 s).
  They stay so that one link's stall does not delay the others; that gain is unmeasured.

## The simulator

Packets and frames stay objects, and a burst is one event. `steady` with 2,000 devices and 120 s took 45 s and 1.3 GB on
three threads, against 25 s and 0.7 GB for release 0.1.0. That includes the new protocol and checker. 20,000 devices were
not run.

## Departures from RFC 9001

Header protection costs a second cipher call for each packet and hides little while ids are constant. Key updates need no
signal, because the packet number selects the key. Failed decryptions are not counted, since the limit of 2^52 takes
years to reach. Conscrypt's TLS refuses Ed25519 certificates, so the device signs a P-256 key.

Another model read the code and found no fault in authentication, nonces, replay protection or bounds. Of its five
availability findings, these are fixed: TCP connections for each member, padded challenges, and one HELLO for each punch.
The rest are limits in docs/transport.md.
