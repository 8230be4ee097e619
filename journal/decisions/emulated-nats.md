# Emulating random ports, TCP and sites; text payloads

**Problem.** Birthday punching needs hundreds of sockets with random external ports, and probes random ports of the peer's
address. The firewall had 32 sequential real ports for a device, and on loopback such probes would reach other programs.

| Option | Assessment |
| --- | --- |
| A real socket for each mapping, on a loopback address for each device | Not built. Shards on several machines share one address, and macOS has only one loopback address. |
| Network namespaces | Kept for the NAT scripts. They need privileges, and do not work with several nodes in a JVM. |
| Tunnel through one real socket, behind a virtual address | Chosen. It adds 8 bytes to a bundle, and a device needs 2 port numbers instead of up to 32. |

The virtual address encodes the real one, because a table of 20,000 devices would have to be read at each process start.
Both runners use one NAT table class. `node run --firewall` keeps real ports, since its peers have no emulation.

A workload of 12 devices with every addition gave these `catch_up_s` for 8.2 MB of text, in one run each. The real one ran at
a load of about 30 on 32 cores.

| Return | Simulated, s | Real processes, s |
| --- | --- | --- |
| Symmetric NAT with 128 mappings | 2.1 | 2.1 |
| Three phones on one site | 3.5 | 3.1 |
| UDP blocked | 3.3 | 3.2 |

The first real run was invalid, although it had no violation. The TCP handler and the datagram downlink gave one queue the
times of two clocks, so a device lost all UDP after its first TCP byte, and the nodes fell back to TCP.

The TCP models differ: the simulator's window shrinks at a loss, whereas the kernel's never sees the emulated link. Treat
real-process figures over TCP as optimistic.

## Text payloads

The format bounds zstd at 1.6 singly, 3.6 in blocks and 4 as a whole. Random sentences from a fixed list gave 1.56 to 1.61
singly at 1 KB, but 1.9 to 2.3 at the sizes of `field`, and 7 to 13 as a whole. A long message must not repeat itself, while
a block must. 160 recurring asset ids, each with two words and a new event id, give 1.28 (`field`: 1.57), 3.34 and 3.85. The
price is that the text has more ids than words.
