# One vector, and the first request in the first flight

## Problem

Each of a return's 8.5 links listed nearly the same 3,600 heads, and the downlink was idle for the round trip of the comparison.

## Options

| Option | Outcome |
| --- | --- |
| Each link lists a slice of the key space | Not built. The number of links is unknown when the first opens, and no peer would be fully compared. |
| Presume that a current peer has everything, and never compare | Not built. A peer's own messages would stay hidden. It is used only for the round trip in which a peer waits. |
| Compare further peers with the log plus the offered heads | Chosen. Only the opening hashes change, and the result is exact: a part that matches holds exactly those heads. |
| Request the successors of the longest feeds with the opening | Chosen. It is an ordinary claim inside the initial window, so it needs no remembered rate. |

## Measurements

Real processes on four reserved cores: ten returns of 20 MB at 50 Mbit/s with 1,200 authors, three alternating runs.

| | Excess p50, s | Maximum, s | Heads sent | The nodes' CPU time, s |
| --- | --- | --- | --- | --- |
| Neither | 1.59, 1.54, 1.48 | 1.92, 1.68, 1.57 | 242,000 to 272,000 | 145, 141, 140 |
| One vector | 1.47, 1.38, 1.52 | 1.63, 1.48, 1.97 | 38,000 | 139, 134, 138 |
| Both | 1.42, 1.29, 1.45 | 1.66, 1.57, 1.80 | 38,000 | 130, 125, 138 |

The third run is the worst for both changes. Simulated, one run each, with 60 returns of 10 MB at 50 Mbit/s and 50 returns of
3 MB at 1.5 to 5 Mbit/s with 2% loss:

| | Fast: excess p50 / p90; `recent_ready_s` p50 | Weak: the same | Heads, fast; weak |
| --- | --- | --- | --- |
| Neither | 1.23 / 1.33; 1.04 | 6.98 / 13.4; 3.5 | 1,031,000; 1,541,000 |
| One vector | 1.23 / 1.32; 1.02 | 5.67 / 10.9; 3.2 | 225,000; 598,000 |
| Both | 1.16 / 1.24; 1.04 | 5.80 / 9.7; 3.5 | 226,000; 566,000 |

The simulator charges no CPU time here, which explains why it shows no gain from one vector on fast links.

## Mistakes

- The first request was sent as each channel opened, so it preceded the preview of the priority channel on the same lane:
  `recent_ready_s` rose from 1.02 / 1.17 s to 1.09 / 1.58 s (p50 / p99). It now follows the opening of all channels.
- I took the heads that remained on weak links for timeouts of the listing. Two, four and eight round trips gave 686,000, 566,000
  and 575,000. A trace showed the *sources* repeating their comparisons after 8 s, so that the phone uploaded 30 KB of outdated
  heads for each link and channel. No comparison is now repeated while either end fetches a backlog: the weak fleet sends 217,000 heads in place of 604,000, and its excess is
  4.8 / 10.8 s against 5.3 / 11.6 s (other changes lie between the two builds).
- Offers that were only presumed counted as a verified backlog, so a false head gave `behind` for a round trip. The random test
  of the sync state found it.
