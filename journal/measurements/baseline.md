# The baseline

Tag `baseline` is commit `4e51cdf` (full hash: `4e51cdf0f5b613b30227b30af6267d76bc42ceb2`). It is the first version in which the main job runs
end to end on real processes. Nothing in it is tuned. Later versions are measured against it.

All figures below are from real processes on a fresh clone, one run each, on a 32-core machine whose load average was
50 to 68 because other builds and simulations ran at the same time. They are upper bounds. The quiet comparison with
the final commit is in docs/performance.md.

| Command | Result |
| --- | --- |
| `./baltic demo` | 115,200 messages verified in 13.6 s, process start included; the 100 Mbit/s downlink needs 9.4 s. An earlier run at load 18 took 12.4 s. Live p50/p99 82/553 ms, 1.30 copies, 2.81 live IP bytes per payload byte, no violation. |
| `./baltic bench catch-up --messages 115200 --authors 1200` | 3.03 s (1.95 to 2.47 s a few commits earlier at lower load), 3.65 CPU s, 84 MiB |
| The same with `--warm` | 2.52 s |
| The same with 12,000 messages | 1.63 s (0.72 to 0.94 s at lower load) |
| `mvn verify` | 904 tests pass in 5 min 12 s |
| Acceptance checks (on `088ae47`, a few commits earlier) | 5 of 5 pass; the killed phone gets 2,000 messages in 1.2 s |

Ctrl-C during the demo left none of its 20 processes and no directory.

## How it was built so quickly

The ports (`Transport`, `MessageStore`, `ChannelLog`, `Authenticator`, `Overlay`) were fixed first, with their ordering
and threading contracts in the Javadoc. Seven parts were then written against them at the same time. The first run of
all parts together passed all five acceptance checks. Two choices in those ports mattered most:

- **The hash chain leaves out signatures.** The starting design hashed them in, which forces 64 bytes per message onto
  the wire and the disk: 6% of a 1 KiB payload, or about 0.37 s of a 6 s transfer (calculated). Without them, one
  signature authenticates a whole range, and a log stores only signatures that it has verified. The price is that a
  source can end a range only where it has a signature.
- **Frames cross the `Transport` port as objects.** The simulator passes them without serializing and shares payloads
  between 20,000 devices, while the codec has one implementation that also counts sizes.

One guess was wrong: the port offered the membership's channel leader as a tree root. The tree needed its own notion of
cost and health, elected its own root, and the method was removed.
