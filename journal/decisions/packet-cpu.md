# The CPU time of packets and wake-ups

A download is read in batches of up to 8 ms, and the emulated link sleeps for the same pauses. Pauses of 16 ms cost a transfer of 6.25 s 0.25 to 0.5 s.
